# cpp-sdk-hangs: microsoft's SDK for C++ hangs on a long rename or delete, and then sends it again

## How it showed

An independent test of clients deleted a directory of 60,000 files with version 12.16.0 of that SDK. The call returned after 70 and 78 s with 404, in 2 runs of 2, and renames did the same. A directory of 100 files got 200.

## Cause

A long request may go on writing only while its client [is known to be there](../life-of-a-write.md). The front-end shows that by sending new bytes for the client's kernel to acknowledge, and after the start of the status line those are an interim `100 Continue`. The SDK takes the first status line for the answer, and reads the rest as a body until it times out.

## Fix

That SDK, which is known by its `User-Agent`, is sent [blanks ahead of the status code](../../internal/frontend/httpd/presence.go) in place of interim answers. RFC 9112 lets a recipient pass over those.
Its parser takes the text between the first two spaces for a number, so it passes over tabs and fails on spaces. Proxies are the other way round, so a request with `X-Forwarded-For` gets spaces.

| What follows `HTTP/1.1 ` | the SDK, by its source | nginx 1.22, as tried | HAProxy 2.6, as tried |
| --- | --- | --- | --- |
| an interim answer | hangs | [passes it on, and then hangs](nginx-hangs-after-interim.md) | passes it on |
| tabs | reads it | logs an error, and passes on the raw bytes | writes a plain line |
| spaces | throws | writes a plain line | writes a plain line |

| other option | What is wrong with it |
| --- | --- |
| Send that SDK no interim answer, and go on without the proof | A delete that its client has given up on could take files that were written long afterwards. |
| Send it none, and end the request when its life does | It would get 500 for every large directory. |
| Send the nine bytes that begin the status line one by one | That proves its presence nine times at most, which is about half a minute. |
| Send TCP's urgent data, which a reader never sees | A firewall that clears the flag would turn it into bytes of the answer. |

## Tests

`TestEachClientIsAskedForItsPresenceInAWayThatItCanRead`, and two more cases of `TestALongRequestIsProlongedOnlyWhileItsClientIsThere`. The find's script passes with version 12.16.0 of the SDK itself.

## Limits

Behind a proxy the SDK sees nothing until the answer, so after 60 s it hangs up and tries again, as it would with any slow server. On Windows it has another transport, which gets interim answers as before and has not been tried.
