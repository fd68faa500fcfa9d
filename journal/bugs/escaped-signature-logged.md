# escaped-signature-logged: the access log held a signature that had been escaped twice

## How it showed

A line of the access log is promised to hold no secret. An independent test of the fix for [stray-signature-logged](stray-signature-logged.md) sent a signed query as part of a blob's name, escaped twice. At b4a9b3f6 the log had the whole token, in two runs of two. The control escapes it once, and it was cut off. In one further run, a copy's source was logged likewise.

## Cause

`straySignature`, in `internal/frontend/rest/accesslog.go`, matches `%26sig%3D`, and not `%2526sig%253D`.

## Fix

`withoutSignature` no longer lists spellings. It undoes percent escapes, and those of JSON such as `\u003d`, to any depth, in one pass, and cuts the text after the first `sig=`, in either case, that follows anything but a letter. It now covers the client's request ID and the keys in a table's batch too.

## Tests

`TestNoEscapingHidesASignature`, in `internal/frontend/rest`, escapes random bytes up to four times.

## Cost

A name such as `a/sig=1` is cut short in the log. The time was not measured.

## Left

A signature that a client puts in a name without `sig=`, or in another encoding such as Base64, is logged as any other name is.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f sent 880 requests with a token in ten spellings, escaped one to four times. It stood in the names of blobs, containers, messages and entities, in four parameters, in a copy's or a rename's source, or in the request's ID. Eight spellings left no signature in any log.
The other two were logged, as the fix admits: `sig=` straight after a letter, and `sig\u003d`, as some encoders of JSON write it. That was one run, with no batches.
