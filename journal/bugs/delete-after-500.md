# delete-after-500: a delete of a table or a container that had failed destroyed later writes

## How it showed

One front-end could not reach the owner of a part of the name, or the name had 7,000 ranges. The delete got 500. Writes that were
sent after that answer were acknowledged and read back, and were gone some seconds or minutes later.

## Cause

The delete's first step, a mark in the catalog, could not be taken back. Ranges that it had not reached went on taking writes from
front-ends with the name cached, until somebody met the mark and finished the delete. It visited the ranges one at a time.

## Fix

A delete first closes the name and raises the floor in all of its ranges, 64 at a time. Only then does its own request commit it.
One that fails before that is answered 503, and the next request that needs the name calls it off. See [deleting names](../deleting-names.md).
A container of 7,000 ranges was deleted in 0.8 s, on one machine.

## Tests

- `TestADeleteThatFailsDestroysNoLaterWrite` and the rest of `internal/object/catalog/closure_test.go`.
- `TestADeleteOfAContainerThatFailsDestroysNoLaterWrite`, in `test/faults`.
- The check `names` of `strake chaos` no longer excuses such a delete, and its load has several clients write and delete at once.

## Cost

- A delete logs two writes in each range and three in the catalog, where it logged one and two.
- It does not take effect while any of the name's ranges is out of reach. Requests for the name may wait for up to 6 s behind each attempt.
- A name whose ranges cannot all be visited in 5 s takes several attempts, with no other request for it in between.
- The catalog has a new kind of row and a new command, and its answers have a new field.

## Tried and failed

Nothing.

## Attempts to break it

Its reproductions pass. A commit that waits in a stuck log, two deletes at once and a delete that is called off were followed through the code, and lose nothing.
While the catalog's log is stuck a closure cannot be called off, so reads of that name may get 503 too. A queue's delete is one write in the queue's own range, and has no such steps.
Floors did not hold [after a forced recovery](forgotten-names.md).
