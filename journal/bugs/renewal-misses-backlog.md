# renewal-misses-backlog: a change from before a renewal made a container public again at the secondary

## How it showed

An independent test of the operator's tools made a container public while the secondary was down, and then recovered the primary with `--renew-access`. The secondary returned, heard of the renewal, and then got the earlier change. The container was public there in 3 runs of 3 on a slow link, and in 3 of 6 on a fast one.

## Cause

The secondary [dropped its rules once](renewal-misses-secondary.md), on the belief that a loss ends the replication of rows. It ends only that of later rows. The backlog still goes, and the account's own message overtakes it.

## Fix

Before it drops its rules, the secondary raises a register in each of the account's ranges. A range that has it applies that term's changes without their public access and stored policies, since all are from before the renewal. The register also guards each apply, so one that had read it just before it rose is refused at its commit, and sent again.

| Option | Why not |
| --- | --- |
| Refuse the term's changes once the renewal is known | It throws away acknowledged writes, of which the backlog may be the only copy that is left. |
| Send the renewal through the outboxes, behind the backlog | Nothing from after a loss is sent, and a backlog that is stuck would keep a container public for good. |
| Have the primary take the rules out as it sends | A message that had left before the renewal could still arrive after it. |

A secondary that followed a renewal under 0.9.0 follows it once more after the upgrade, which mends what the bug had left.

## Tests

`TestABacklogBringsBackNoRulesThatARenewalHasEnded`.

## Cost

Each apply names one more scope. After a renewal, each is sent twice within the secondary, for the rest of the backlog. An owner of 0.9.0 at the secondary still applies the rules, which then stay until that site is promoted or linked again.
