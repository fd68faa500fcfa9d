# handshake-collapse: after a restart, a crowd's TLS handshakes kept a front-end from ever serving it

## How it showed

A front-end with one processor served 12,000 clients at about 1,400 requests a second. After a restart it served none for the 60 s that were watched, with its processor busy throughout.

## Cause

Handshakes were made oldest first, behind a full accept queue, and nothing asked whether the client was still there. Those that waited also filled the room for anonymous
connections, so the front-end closed connections for which it had just paid.

## Fix

Only 32 handshakes at once ask for a processor. The rest wait, and the newest goes first. The oldest are dropped before any work: after 2 s, or after 0.1 s while they take half of the room
for anonymous connections. So that room does not fill with them, and the accept queue stays empty. A client that has hung up gets no handshake.

The same crowd was then served in full within 10 s of the restart, and a patient client among it waited 2 s. So were 9,500 clients that wait 30 s and retry every 3 s.

## Tests

`TestUnderABacklogHandshakesGoToClientsThatAreStillWaiting` and `TestNoHandshakeIsMadeForAClientThatHasHungUp`. Both failed without the fix.

## Cost

In a burst of more connections than half of that room (1,024 on a large node), some that would have waited get a TLS error, and must try again. One more system call for each handshake.

## Tried and failed

The run with 12,000 patient clients was undecided. With a limit of 20,000 descriptors a node now [keeps half from clients](descriptors.md), and so did not carry them all even before the restart.
