# rebuild-closes-later-upgrade: a second try at an upgrade closed every account, under a healthy verdict

## How it showed

An independent test of upgrades ran one node on the new release, took it back, and rebuilt the coordinators with 0.8.0, which lost nothing. Each front-end that was then upgraded answered 503, while `strake status --wait` succeeded, in 3 runs of 3.

## Cause

The first try had [presumed the accounts confirmed](../closed-accounts.md#the-upgrade), which is done only once. A rebuild by 0.8.0 raises the least version and stores no decision, so it looks like a loss. The status took the closed accounts from the leader, and one of 0.8.0 knows of none.

## Fix

A node that starts at format 8 and finds the accounts closed asks all the others for their release. If each answers that it runs 0.8.0, the upgrade is beginning anew, and the node presumes again. Those nodes have been admitting clients since the loss, so this opens nothing that was shut. A node that is silent proves nothing, and is asked again. Coordinators that only follow are left out, since after a rebuild they refused the node's question, and the first build waited for them for ever.

Under a leader of 0.8.0, the status now reads the rows itself. So whatever still closes the accounts stops an upgrade at its first node.

The first idea was to presume again if the front-end's `access.json` shows that it has run since the loss. But 0.8.0 records that only in a cluster that has withdrawn some access. Worse, after a real loss amid an upgrade, upgrading the next front-end would have opened the accounts with no choice made.

## Tests

`TestAnUpgradeThatBeginsAgainAfterARebuildClosesNoAccount`, and `TestOnlyALossAfterAnUpgradeHasBegunClosesTheAccounts` for the status.

## Cost

If several nodes are upgraded at once, or one is down, the accounts are closed until `strake account reopen`, as the status says. A sole upgraded node that restarts after a real loss opens the accounts without asking.
