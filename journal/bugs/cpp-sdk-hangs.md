# cpp-sdk-hangs: microsoft's SDK for C++ hangs on a long rename or delete, and then sends it again

## How it showed

An independent test of clients deleted a directory of 60,000 files with version 12.16.0 of that SDK. The call returned after 70 and 78 s with 404, in 2 runs of 2, and renames did the same. A directory of 100 files got 200.

## Cause

A long request may go on writing only while its client [is known to be there](../life-of-a-write.md). The front-end shows that by sending new bytes for the client's kernel to acknowledge, and after the start of the status line those are an interim `100 Continue`. The SDK takes the first status line for the answer, and reads the rest as a body until it times out.

## Left

No fix has been built. These were judged by reading.

| Option | What is wrong with it |
| --- | --- |
| Send that SDK no interim answer, and go on without the proof | A delete that its client has given up on could take files that were written long afterwards. |
| Send it none, and end the request when its life does | It would get 500 for every large directory. |
| Send the nine bytes that begin the status line one by one | That proves its presence nine times at most, which is about half a minute. |
| Pad the status line with spaces or zeros | It is not HTTP, so a proxy may refuse it. It would have to be tried with the SDK itself, which is the next thing to do. |

## Tests

`TestTheSDKForCPPGetsNoInterimAnswerThatItHasNotAskedFor` is marked as expected to fail.
