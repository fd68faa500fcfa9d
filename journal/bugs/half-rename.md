# half-rename: a directory's rename answered 201 with most of its files unmoved

## How it showed

With no fault, for a directory that took over 4 s. Microsoft's Python SDK returned from the rename without an error. The next rename, into the name that should have been free, overwrote the files that were left.

## Cause

After 4 s a rename or a recursive delete answered with success and a continuation, which that SDK does not follow for a rename.

## Fix

Both now walk to the end. Each batch that succeeds renews the request's time limit and the life of its writes; one that fails ends it with 500.
The client's machine is probed each second meanwhile, so that a walk does not go on for minutes after a hang-up that was lost. It also stops if its key or policy is revoked.

Hadoop alone still gets continuations. It follows them, waits only 30 s for an answer, and cannot retry a rename, since it sends `If-None-Match: *`. It is known by `Azure Blob FS/` in its `User-Agent`.

## Tests

`TestALongRenameOrDeleteIsFinishedWhenItSucceeds`, `TestHadoopGetsContinuations` and `TestAWatchedClientThatCannotBeReachedHasLeft`.

## Cost

Such a request may take longer than ten seconds. A client whose own timeout is shorter, as the Python SDK's 60 s may be, retries or reports an error; its retry goes on from where the work stopped.
A link to the client that is cut for 5 s ends the request.

## Tried and failed

We thought of answering 500 after 4 s. The Python SDK retries three times, so it could not have renamed or deleted a directory that takes over 16 s.
