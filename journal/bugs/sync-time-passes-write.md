# sync-time-passes-write: the Last Sync Time could pass a write that was dated before it

## How it showed

It was found by reading, while the time was being [defined by the writes' timestamps](../last-sync-time.md), and was not seen on a real cluster. The tests below show it.

## Cause

The leader read the calendar, and waited for the outbox entries that existed afterwards. Three kinds of write were dated before that reading, and had no such entry:

- one that had taken its timestamp, and had yet to commit;
- one in a range whose owner was behind the leader's reading, as behind a slow link;
- one whose event the leader did not wait for, since it had not yet read that the account has events.

## Fix

Each range stores its time as a closed timestamp, and retries the writes that have taken an earlier one (`partition.Tx.CloseTimestamp`). The leader proposes no time above the least closed timestamp. It reads the account again after the closed timestamps, and starts afresh if that has gained events.

## Tests

`TestNoWriteIsDatedBeforeAClosedTimestamp`, in `internal/partition/server`, and `TestNoWriteThatIsDatedBeforeTheLastSyncTimeIsMissing`, in `internal/object/site`.
`TestAWriteThatTheSecondaryLacksIsDatedAfterItsLastSyncTime`, in `test/sites`, checks the new promise on real processes.

## Cost

See [the decision](../last-sync-time.md#the-cost).

## Attempts to break it

An independent test ran two sites as real processes, with a change feed and four writers. It restarted or paused twelve nodes, and split and merged ranges. Three times a second it listed the secondary, and looked for every write that was dated before the highest Last Sync Time so far.

| one run each | writes | listings | times that the Last Sync Time rose | missing |
| --- | --- | --- | --- | --- |
| six steps of both calendars, of up to twelve minutes either way | 4,766 | 284 | 7 | 0 |
| nodes of 0.8.0 and of this build at the primary, and 0.8.0 at the secondary | 3,183 | 179 | 5 | 0 |
| 0.8.0 at the primary, and this build at the secondary | 3,081 | 180 | 12 | 0 |

The time rose seldom, since each new leader starts afresh, so this is modest evidence. Two things did break: [the command's fractions of a second](sync-time-has-fractions.md), and [a write after a forced recovery](../last-sync-time.md#after-an-accepted-loss).

The three tests of void times and of gaps were deleted with the promise that they checked. Their replacement checks the new promise over 1,800 random rounds, and that the time keeps up.
