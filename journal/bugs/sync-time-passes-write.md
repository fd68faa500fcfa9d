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
