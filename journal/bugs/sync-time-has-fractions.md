# sync-time-has-fractions: a missing blob could seem older than the Last Sync Time

## How it showed

The manual promises that the secondary has every write whose `Last-Modified` is before the Last Sync Time. A second reader noticed that the test of that promise cut the time to whole seconds before it compared, which the manual tells no user to do.

## Cause

`Last-Modified` has whole seconds, and `strake site status --json` gave fractions. A blob that was written at 10.9 s is dated 10 s, which is before a Last Sync Time of 10.5 s. The service statistics and the command's text already had whole seconds.

## Options

Telling users to round leaves the trap. Rounding the stored time would also slow the secondary's recognition of repeats, which goes by it. So the command rounds it down.

## Tests

`TestTheCommandsLinkAndFailOverRealClustersOverHTTPS` fails without the fix, and `TestAWriteThatTheSecondaryLacksIsDatedAfterItsLastSyncTime` no longer rounds. Both are in `test/sites`.

## Cost

The time that the command gives is up to a second older.
