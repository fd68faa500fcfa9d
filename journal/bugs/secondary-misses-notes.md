# secondary-misses-notes: a recovery at a secondary brought back a deleted public container

## How it showed

After a recovery, "stored access policies and public access are withdrawn again" (`docs/reference/recovery.md`).

In an independent test on real processes, a public container was deleted while the secondary's storage nodes were down, and 1,260 public containers were then created. The secondary caught up, and refused anonymous reads. A recovery there gave up those writes. Anonymous reads then got 200 at every front-end, also after a promotion, in 2 runs of 2 at 2b0e7ce8. No front-end had been removed or had lost a file. The control creates 900 containers, and got 403 in its one run.

## Cause

`Shared`, in `internal/object/withdrawal`, sends the secondary the latest notes but not the horizon. The secondary so never hears of the notes that were dropped while the link was down, and has too few to set a horizon of its own.

## Fix

The primary sends its marks and its horizon too. The secondary takes each only as far as the Last Sync Time, since its notes may be ahead of its rows, and has its ranges log it before it accepts that time (`Follow`, in `internal/object/withdrawal/horizon.go`). It makes no marks of its own, and logs none once it has diverged.

## Tests

`TestASecondaryKeepsRulesWithdrawnWhoseNoteItHasMissed`, in `internal/object/withdrawal`, fails if the horizon is not sent. The script that first showed the bug passed its one run.

## Cost

The secondary reads the account's notes with each of its primary's updates, if that has any. A secondary that was over 1,000 changes behind logs the horizon just after it has caught up. A recovery that takes it back to before that moment withdraws all its rules.

## Limits

By reading, a note's rank can be ahead of the Last Sync Time that covers its change, as after the primary's calendar has been set back. If the secondary has missed that note, the horizon covers it only once that time has caught up.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. The Last Sync Time kept advancing after bursts of 1,600 and 600 new public containers, one in each direction of a link, and both planned failovers worked. No other recovery at a secondary was tried.
