# cpp-sdk-garbles-refusal: a needless `100 Continue` made Microsoft's C++ SDK throw

## How it showed

An independent test of clients called `CreateIfNotExists` 20,000 times on a container that existed. The SDK threw "Failed to parse xml" 156 to 618 times, and pyarrow aborted its process with the same exception.

## Cause

The SDK sends `Expect: 100-continue` with every PUT, and misreads a final answer that arrives in the same read as the interim one. The front-end sent the interim answer even to a request with no body, so the refusal followed at once.

## Fix

A request whose length is zero gets no interim answer, as RFC 9110 allows. A request with a body is answered only after the body has been read or discarded, and the client sends that after it has read the interim answer. It costs nothing.

## Tests

`TestBodiesKeepTheConnectionInStep` failed before. The find's script passes with its stand-in for the SDK. The SDK itself was not run again.

## What is left

A refusal does not wait for a body of over 32 MiB, or for that of an account which is over its share of connections. The two answers can still arrive together then.
