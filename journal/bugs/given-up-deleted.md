# given-up-deleted: a replica that a forced seal had given up was deleted unasked after a second recovery

## How it showed

The runbook says that a copy which is longer than a forced length is kept and reported. [moved-log](moved-log.md#limits) admitted this limit, by reading.

One coordinator stopped, a blob was written, and its extent was sealed. One holder then had an old disk, one an empty disk, and the third was down during a forced recovery and a forced seal. It returned, and its longer copy was kept. It was down again during a second recovery from a copy of the same survivor. When it returned, the blob's last bytes were deleted within seconds.

It was found by an independent test of backups and recoveries, and showed in 3 runs of 4 of its script. The last two waited for a second short replica, and both showed it.
In the control the coordinators only restart the second time. That passed 1 run of 1.

## Cause

Only the extent's record says that its length was forced (`internal/stream/manager/salvage.go`), and the second recovery forgets it. The extent is then sealed at the length of its short replicas, and `checkHeld` in `reconcile.go` has the longer one cut or deleted.

## Fix

An extent that is still open on record after two recoveries may have had its seal forced in between. Unless a replica that never restarted vouches for its length, its new seal is marked as a forced one is.
So a longer copy is kept and reported, and the extent is neither collected nor coded before that copy's node returns.

## Tests

`TestALongerCopyIsKeptThroughASecondRecovery`, in `internal/stream/manager`, fails in both its cases without the fix. The script passed 1 run of 1.

## Cost

Such an extent is never coded, and every node gives a new inventory when it is sealed. After two recoveries that lost nothing, an unacknowledged tail on a node that was down may be reported as `writes-forgotten` until it is dropped.

## Limits

Two ways with a late disk remain, as [moved-log](moved-log.md#limits) says. In one the operator has taken the disk off the list, and so has said that it is gone.
The other could be closed by giving no copy to a node with a failed disk. In a small cluster that would leave live data at two copies for the sake of bytes that were given up, so it was not done.
Nor can the node keep the longer of the two by itself. It does not know which lengths were forced, and would otherwise give up a sound replica for a damaged one.

Neither way breaks a promise. An operator has given those bytes up with `--accept-data-loss`, no command serves them again, and the deletion follows the record of that seal or of a drop.
[The runbook](../../docs/reference/runbook.md#seal-waiting) offers to keep them only within these limits.

## Attempts to break it

An independent test of recoveries added a rebuild after the second recovery, while the node with the longer copy was still down. In one run the bytes were there 45 s after its return, and `writes-forgotten` was reported.
