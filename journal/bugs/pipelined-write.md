# pipelined-write: an abandoned write came back if a read went ahead of it on its connection

## How it showed

A client sent a read and a write together into a cut link, closed, waited 10 s, and wrote a new value by another way. When the link healed its kernel sent both again,
and the old value replaced the new one: 20 times of 20. A write that was sent alone was refused.

## Cause

Each answer was taken for proof that the client was there, on the ground that the next request could not have been sent before it. A pipelined one was.

## Fix

An answer is proof only once the client's machine has acknowledged it, which a closed socket never does. A request that is not pipelined brings that acknowledgement with it.
Otherwise the write waits for one, as on a quiet connection. A proof of either kind is good for a second.

To ask only whether the write's bytes had arrived before the answer would not do: they may be in a later segment, which is on its way while the answer is.

## Tests

`TestAPipelinedWriteThatComesLateNeedsItsClientToBeThere`, in `internal/frontend/httpd`, with two real kernels.

## Cost

A connection that writes makes one more system call a second. One that pipelines waits a round trip once a second, and gets 503 if it has stopped reading its answers.

## Tried and failed

Nothing.

## Attempts to break it

It held over TLS, with three reads ahead of each write: none of 20 came back.
