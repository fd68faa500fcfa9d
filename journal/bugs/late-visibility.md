# late-visibility: a write appeared after its 500, and after a read that said 404

## How it showed

With one rack of three frozen, an insert got 500, a read 20 s later got 404, and the row appeared when the rack woke.

## Cause

Reads went by what was durable, and a log never gave up a record that it had taken.

## Fix

A read does not overtake a write that is past its deadline and not yet durable. It runs again on the latest state, and its answer waits for the log.
That holds for reads of the write's partition key, and for scans of its range. Other reads go on.

While only two racks are up that wait would not end. So once a read is waiting and the log has been stuck for 5 s, the owner seals the log after its last durable record, and closes the range.
The next owner serves reads without those writes, which can then never appear. It does so only if the stream manager answers.
If the manager has sealed an extent first, with a doubtful tail, it notes where the writer ended it, and no replay goes further.

## Tests

`TestWhichReadsWaitForAPendingWrite`, `TestAWriteThatAReadHasDeniedNeverAppears` and `TestAReadAfterA500IsFinalThoughOnlyTwoRacksAreUp`. The simulation checks it of every failed write, as *final reads*.
`TestTwoRacksServeReadsAndRefuseWrites` is unchanged, and now needs the writes to be given up.

## Cost

When a log is stuck, those reads wait or get 503 for up to about 5 s, or until there is a leader, and the range then changes owners once. Each command compares the keys that it touches with that of its request.
The stream manager's record of an extent has an optional last field.

## Tried and failed

The owner's seal alone. With a node frozen and not killed the manager seals first, the write stayed in the log as a doubtful tail, and the range did not open again until the third rack returned.

## Attempts to break it

It held. The model now has the writer's seal that follows the manager's, and finds no flaw. In the simulation, 180 runs on three racks lost a rack for long enough that writes were given up,
while owners, leaders and links failed. A rebuild of the coordinators after a denial did not bring the write back.

With three racks and one disk that takes 8 s or a minute to sync, a range's reads stop for as long as that lasts. They did so for just as long without this fix.
