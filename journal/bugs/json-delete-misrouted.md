# json-delete-misrouted: a delete by JavaScript's Blob SDK removed the blob and then threw

## How it showed

Version 12.35.0 of that SDK sends `Accept: application/json` with Delete Blob. At a path-style address, `delete()` removed the blob and threw "Unexpected status code: 200", and `deleteIfExists()` threw for a missing blob. Version 12.32.0 asks for XML, and worked.

## Cause

A path-style address has one host for the Blob API and the Data Lake API, and the plain delete of a file looks the same in both. Strake told them apart by `Accept`, which only says what a client can read. That guess had already caused [delete-takes-other-blob](delete-takes-other-blob.md), whose fix added a second guess.

## Fix

A delete belongs to the Data Lake API by its host, by `recursive`, `paginated` or `continuation`, or by naming a Data Lake SDK as its sender. The last rule was [added afterwards](#attempts-to-break-it). Both guesses from `Accept` are deleted. The current Data Lake SDKs do this for a file:

| SDK | It sends | It takes for success | How that is known |
| --- | --- | --- | --- |
| Go, 1.7.1 | `recursive=false` | 200 and 202 | its source |
| JavaScript, 12.31.0 | `paginated=false` | 200 | its source, and a run against a cluster |
| Python, 12.27.0 | none of them | 200 and 202. `BlobNotFound` raises `ResourceNotFoundError`, as `PathNotFound` does. | its source, and a run against a cluster |
| Java, 12.28.0 | none from `delete`, and `recursive` from `deleteIfExists` | 200 and 202 | its bytecode |

## Options

| option | why not |
| --- | --- |
| Answer 202 to every delete that accepts JSON. | The Blob SDK also needs `BlobNotFound`, and a prefix must not get `DirectoryNotEmpty`. |
| Go by `User-Agent` alone. | JavaScript's current Data Lake SDK sends the Blob SDK's name, and applications may replace that header. |
| Let Delete Blob take `/a` for the Data Lake path `a`, as reads do. | A delete of the blob `/a` that was sent twice would take both. |

A wrong guess was that the Blob API refuses `b\c` for `b/c`, as the old test implied. It reads a backslash as a slash in every request, so only the misrouted delete had refused that.

## Tests

`TestADeleteIsTheDataLakesByItsHostOrItsParameters` and `TestADeleteThatNamesADataLakeSDKIsThatAPIs`, in `internal/frontend/rest`. `TestDeleteBlobIsAnsweredAsSuchWhateverItAccepts` and `TestADataLakeSDKsPlainDeleteIsAnsweredInItsOwnTerms`, in `internal/frontend/datalake`.

## Cost

At a path-style address, a plain delete from a client that does not name a Data Lake SDK is a Delete Blob. It needs the name without a leading slash, and if it is given a directory's name it takes the mark instead of getting 409. The files beneath stay.

## Attempts to break it

**Broke.** The first fix went only by the host and the parameters, and had been checked only with each SDK's newest release. An independent test had several releases create and delete a file `a`, a file `/a`, and a directory that was not empty, on real clusters.

| SDK | 0.8.0 | The first fix |
| --- | --- | --- |
| Python 12.12.0 | It was right. | Each delete was applied, and then threw. The directory lost its mark. |
| Python 12.27.0, which accepts `*/*` | The directory lost its mark. | The same happened. |
| JavaScript 12.12.0 | It was right. | The delete of `a` was applied, and then threw. `/a` got 404, and the directory lost its mark. |
| Java 12.14.0 | It was right. | The first delete threw. |
| Java 12.28.0 | It was right. | `/a` got 404 and stayed, and the directory lost its mark. |

The older releases take only 200 for success, so the fix had moved the bug from one SDK to three. Their requests differ from those of JavaScript's Blob SDK in nothing but `User-Agent`, so no rule without that header can serve both.

| option | why not |
| --- | --- |
| Refuse Delete Blob for the mark of a directory that is not empty. | Tools that empty a container delete the mark first, and the status would still be wrong. |
| Go by `x-ms-version`, since only older releases need 200. | Blob clients may name any version, and it would not help Java's `/a`. |
| Give the Data Lake API a port of its own. | No program that runs today would use it. |

So a delete also belongs to the Data Lake API if a product in its `User-Agent` is one of those SDKs. That is what the client says it is, and not a guess from something else. A client that hides its name falls back to Delete Blob, which takes only the name that it gave.
One that asks for XML stays with the Blob API, because Java lets a Blob client borrow a Data Lake client's pipeline. The name of the .NET SDK follows Microsoft's convention, and was not run.

With that rule all of those were right, as were JavaScript's 12.15.0, 12.16.0 and 12.22.0, which send `paginated`.

JavaScript's Data Lake SDKs from 12.22.0 to 12.31.0 then seemed to delete a directory that was not empty. They had got 409, and had not thrown. On top of the Blob SDK 12.35.0 they throw for no refusal, and 12.31.0 was seen to send none of an operation's headers, not even its conditions. On top of 12.32.0, version 12.22.0 is right. No server can mend that.
