# half-rename: a directory's rename answered 201 with most of its files unmoved

## How it showed

With no fault, for a directory that took over 4 s. Microsoft's Python SDK returned from the rename without an error. The next rename, into the name that should have been free, overwrote the files that were left.

## Cause

After 4 s a rename or a recursive delete answered with success and a continuation, which that SDK does not follow for a rename.

## Fix

Both now walk to the end. Each batch that succeeds renews the request's time limit; one that fails ends it with 500.
The life of its writes is renewed every 3 s, and only if the client acknowledges an interim answer, `100 Continue`. So a walk ends within 10 s of a hang-up that was lost. It also stops if its key or policy is revoked.

Hadoop alone still gets continuations. It follows them, waits only 30 s for an answer, and cannot retry a rename, since it sends `If-None-Match: *`. It is known by `Azure Blob FS/` in its `User-Agent`.
Its requests have the life of any other.

## Tests

`TestALongRenameOrDeleteIsFinishedWhenItSucceeds`, `TestHadoopGetsContinuations` and `TestALongRequestIsProlongedOnlyWhileItsClientIsThere`.

## Cost

Such a request may take longer than ten seconds. A client whose own timeout is shorter retries or reports an error; its retry goes on from where the work stopped.
A link to the client that is cut for 6 s may end the request. For a walk of over 3 s a client or a proxy must pass over interim answers, as HTTP/1.1 demands. Over HTTP/1.0 a walk gets 500 after 9 s.

## Tried and failed

We thought of answering 500 after 4 s. The Python SDK retries three times, so it could not have renamed or deleted a directory that takes over 16 s.

## Attempts to break it

At first a walk's life was renewed by progress alone, and TCP's keep-alive probes were to notice a client that had gone. But a closed socket answers those for as long as its close is not delivered.
With only the close lost, the front-end still took the client to be there after 25 s, so a recursive delete could destroy what that client wrote long after it had given up. Only new bytes tell, hence the interim answers.

Renames of 20,000 files whose front-end was killed or stopped, or whose client hung up, were finished by a retry, and files written to the source afterwards stayed. Hadoop 3.4.2 renamed and deleted 40,000 files by continuations.
