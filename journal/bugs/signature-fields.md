# signature-fields: line feeds in a signed value turned a narrow signature into a wide one

## How it showed

An application signed one blob for reading, for an hour, and let its user choose the blob's name, the download's file name or a table's key.
The user put the lines of another signature into that value, and then listed, read, overwrote and deleted in another container until the year 9999.

## Cause

The string to sign is the fields joined by line feeds, and any field could hold more. So one string could be divided into fields in many ways.
A shared key's string has the same fault, with colons and commas too: `prefix=a,b` is signed as `prefix=a&prefix=b` is, and only the first counts.

## Fix

`internal/frontend/auth/ambiguity.go` accepts one division of a string, and refuses the rest with 403.

- No field of a signature may hold a line feed, but for the path of a blob or a directory. Permissions are letters in lower case.
- That path could still swallow the fields behind it, and so shed a policy, an address and a protocol. The real version, or the real resource, is then left on a
  line of its own. So no later line of a name may look like a version or start with a slash, and only one field may look like a version.
- Versions before 2015-02-21 are refused. They do not name their service: a table's signature with one line feed in a key is, byte for byte, a container's.
- Under a shared key, no parameter's name may hold a colon or a line feed, no value a line feed and then a colon, and no parameter or `x-ms-` header
  may be repeated if only the first would count.

## Tests

`TestASignatureCannotBeDividedInOtherPlaces`, `TestASharedKeysSignatureFitsOneRequest` and `TestOddValuesThatHaveOneReadingKeepTheirSignatures`, in `internal/frontend/auth`.

## Cost

Signatures of versions from before 2015 no longer work. Neither do the rare honest requests that have the forms above; a container's signature still reaches a blob of any name.

## Tried and failed

Nothing.

## Left

A server sees only the signed string. If an application signs a line feed where none can be, the string may be exactly that of an honest signature, and no server can tell.
A line feed in a policy's name, an address or a protocol gives that of a blob whose name is the signed one, a line feed and more. In a header or a parameter under a shared key, it gives that of a
request with one more header or parameter. SECURITY.md says which values may be a user's, and that requests signed with a shared key are not for handing out.
