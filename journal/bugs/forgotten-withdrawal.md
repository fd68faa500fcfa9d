# forgotten-withdrawal: a forced recovery brings withdrawn access back if no front-end remembers it

## How it showed

It is what the fixes of [key-comes-back](key-comes-back.md) and [rules-come-back](rules-come-back.md) have left. A test in process shows it for a queue's policy.

## Cause

Once the rows have gone back, only the front-ends' `access.json` records a withdrawal. Rules wait for each listed front-end, but not for one that has been removed, and one that has lost its file has nothing to tell. A front-end is not listed if that entry was lost along with the note. Keys and grants wait for nobody, so they admit until a front-end that remembers has loaded the accounts.

## Fix

It is open. Waiting for all front-ends was built for rules. The same wait for keys was rejected on paper, since one dead machine would then keep every client out after a disaster.

When no record of the withdrawal is left, the cluster is as it would be had there been none. Only ending all keys and rules would close that case, also after a recovery that has lost nothing.

## Tests

`TestAWithdrawalOutlivesEveryFrontEndThatKnewOfIt`, in `internal/object/withdrawal`, is expected to fail.

## Cost

Nothing has been changed.
