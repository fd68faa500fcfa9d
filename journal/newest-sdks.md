# Running the newest SDKs too

## The problem

`make conformance` pinned every client. JavaScript's Blob SDK then began to send another `Accept` header, and [its deletes failed](bugs/json-delete-misrouted.md) while the suites, three releases behind, still passed. Users install the newest release.

## Options

| option | verdict |
| --- | --- |
| Drop the pins. | A failure could then come from our change or from theirs, and the manual's counts could not be repeated. |
| Raise the pins now and then. | That is what had not happened. |
| Run the pins, and then whatever is newer. | This was chosen. |

The second pass asks each registry for a version, and installs exactly that. Asking for "latest" would not do, since the cache is keyed by what was asked for, and would have kept its first answer for ever.
It runs only for a language that has something newer. Both passes share the lists of known failures, in which a test that a release lacks is ignored.

## What the first run found

The newer releases were Python's Blob 12.32.1, Data Lake 12.27.0 and Queue 12.19.0, and JavaScript's Blob 12.35.0 and Queue 12.32.0. Go's was as pinned. Six tests failed that were not listed, all of them new.

- Five want session credentials, which a client may now ask for in place of its token. Strake has none, and the SDK falls back to the token. But it remembers a 400 only if its code is `FeatureNotEnabled`. After Strake's `InvalidQueryParameterValue` it asked again, and logged a stack trace, before every download. Create Session now gets that code.
- One looked by its name like a fault in signatures with a backslash. Its signature is accepted, and it then reads an access control list, which Strake does not have.

Python's Blob SDK now asks for listings in Arrow's format. It takes XML in answer, and those tests pass.

The JavaScript suite had never deleted a blob, so the newest release alone would not have shown the fault that led here. It now does, alone and in a batch.
