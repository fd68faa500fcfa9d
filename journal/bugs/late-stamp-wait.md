# late-stamp-wait: a read of a row was answered after 10.5 s

## How it showed

An independent stress test paused the catalog's owner, then the row's owner, and one replica of that owner's log for longer. Get Entity got 503 after 10.5 s, where 10 s are promised.

## Cause

Once the owner had answered, the router waited for the replicas' stamps for as long again as the latest answer had taken. That wait ignored the request's deadline.

## Fix

The wait ends at the request's deadline, and the read is then refused. It also lasts at most 250 ms after the latest answer, since the owner can confirm the read instead.

## Tests

`TestTheWaitForAStampEndsAtTheRequestsDeadline` and `TestASlowOwnerDoesNotLengthenTheWaitForAStamp`, in `internal/partition/router`.

## Cost

A read is sent twice if a stamp trails the other answers by over 250 ms.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c ran only the case that first showed the bug. All three reads succeeded within 9 s.
