# renewal-strikes-later-account: a renewal replaced the keys of an account that 0.8.0 had created after it

## How it showed

An independent test of upgrades renewed access at format 8, went back to 0.8.0, created an account with a public container, and upgraded again. The leader replaced both keys of that account and made the container private, in 3 runs of 3.

## Cause

A renewal's decision stands until the next loss, for the sake of accounts that a node's file seeds later. It goes for every row with no confirmation, and 0.8.0 gives none to the accounts and issuers that it adds.

## Fix

Once no row is closed, the leader or the command stores the row `$later-rows`. At format 8 that confirms every account with keys of its own, and the issuers. Accounts that only the nodes' files name stay under the decision. Finalize copies the confirmation to the rows, so the rule ends with format 8.

| Option | Why not |
| --- | --- |
| Confirm all accounts at the end of a renewal | A node that was down could seed a lost account with its replaced key. |
| Have the leader confirm each such row as it finds it | Under a leader of 0.8.0 the account would stay closed at the upgraded front-ends. |
| Refuse 0.8.0 after a renewal | The way back is promised until finalize. |

## Tests

`TestARenewalSparesWhatTheLastReleaseAddsAfterIt`.

## Cost

One row. An account that 0.8.0's command creates while others are still closed cannot be told from those, and is renewed with them. So is one that a leader of 0.9.0 meets first.
