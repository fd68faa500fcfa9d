# json-delete-misrouted: a delete by JavaScript's Blob SDK removed the blob and then threw

## How it showed

Version 12.35.0 of that SDK sends `Accept: application/json` with Delete Blob. At a path-style address, `delete()` removed the blob and threw "Unexpected status code: 200", and `deleteIfExists()` threw for a missing blob. Version 12.32.0 asks for XML, and worked.

## Cause

A path-style address has one host for the Blob API and the Data Lake API, and the plain delete of a file looks the same in both. Strake told them apart by `Accept`, which only says what a client can read. That guess had already caused [delete-takes-other-blob](delete-takes-other-blob.md), whose fix added a second guess.

## Fix

A delete belongs to the Data Lake API only by its host, or by `recursive`, `paginated` or `continuation`. Both guesses are deleted. The Data Lake SDKs do this for a file:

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
| Go by `User-Agent`. | It is the same kind of guess, and applications replace that header. |
| Let Delete Blob take `/a` for the Data Lake path `a`, as reads do. | A delete of the blob `/a` that was sent twice would take both. |

A wrong guess was that the Blob API refuses `b\c` for `b/c`, as the old test implied. It reads a backslash as a slash in every request, so only the misrouted delete had refused that.

## Tests

`TestADeleteIsTheDataLakesOnlyByItsHostOrItsParameters`, in `internal/frontend/rest`, and `TestDeleteBlobIsAnsweredAsSuchWhateverItAccepts`, in `internal/frontend/datalake`.

## Cost

At a path-style address, Python's and Java's delete of a file is a Delete Blob. It needs the name without a leading slash, and if it is given a directory's name it takes the mark instead of getting 409. The files beneath stay.
