# nginx-hangs-after-interim: behind nginx, the request after a long one got no answer

## How it showed

It was found while trying what proxies make of [a padded status line](cpp-sdk-hangs.md), with nginx 1.22 in front of a stand-in for the front-end. The answer that followed an unasked `100 Continue` arrived, and the next request on that connection got none.

## Cause

That nginx takes the interim answer for the final one, and passes on all that follows as a body without a length. The client finds the real answer in it, and goes on using the connection, while nginx waits for the body's end.

## Fix

The front-end closes a connection after an answer that it has preceded with an interim one, or padded. That costs a request of over 3 s a new connection.

## Test

`TestEachClientIsAskedForItsPresenceInAWayThatItCanRead` reads each such answer up to the connection's end.
