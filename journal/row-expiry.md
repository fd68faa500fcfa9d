# Expiry of rows

## The problem

Azure's tables have no time to live. Two billion tracking rows need one, and a client's own job must read every row through a front-end.

## Options

- **Drop old rows in compactions.** That writes no tombstones, but a row would vanish outside any command, so reads and conditional writes would each have to hide it. Removing a rule would bring rows back.
- **Give each row an expiry when it is written.** A rule would then miss the rows that exist, and could not be made longer.
- **Chosen: the leader sweeps, as it does for blobs.** Owners filter by `Timestamp` and return only keys. Deletes go in batches, each on the condition of its ETag. A change of the rule raises the tables' minimum version, so a stalled leader deletes nothing by the old one. Writes pay nothing.

An entity has a calendar time and no run time. Storing the offset in each, as blobs do, would cost every row bytes and make a restore rewrite them all. So the rule keeps the offset at which it was set, and a row goes only once run time, the calendar and
most clocks all find it old. A step of the calendar can then delay a delete, but not hasten it.

## Measured

On three nodes that shared eight cores, one run each deleted 57,000 rows a second with 100 rows to a partition key, and 9,700 with one. Two billion rows that live for 90 days need 260.
What a pass over a large table costs its other requests has not been measured. A pass now [takes several ranges at once, and outlasts its leader](bugs/expiry-deletes-eight.md).
