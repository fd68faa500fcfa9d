# signature-fields: line feeds in a signed value turned a narrow signature into a wide one

## How it showed

An application signed one blob for reading, for an hour, and let its user choose the blob's name, the download's file name or a table's key.
The user put the lines of another signature into that value, and then listed, read, overwrote and deleted in another container until the year 9999.

## Cause

The string to sign is the fields joined by line feeds, and any field could hold more. So one string could be divided into fields in many ways.
A shared key's string has the same fault, with colons and commas too: `prefix=a,b` is signed as `prefix=a&prefix=b` is, and only the first counts.

## Fix

`internal/frontend/auth/ambiguity.go` accepts one division of a string, and refuses the rest with 403.

- No field of a signature may hold a line feed, nor may the name that it is for. Permissions are letters in lower case.
- A name could still supply the extra lines of a later version, and leave the real version behind them. So in a blob's or a directory's signature only one field may look like a version.
- Versions before 2015-02-21 are refused. They do not name their service: a table's signature with one line feed in a key is, byte for byte, a container's.
- Under a shared key, no parameter's name may hold a colon or a line feed, no value a line feed and then a colon, and no parameter or `x-ms-` header
  may be repeated if only the first would count.

## Tests

`TestASignatureCannotBeDividedInOtherPlaces`, `TestASharedKeysSignatureFitsOneRequest` and `TestOddValuesThatHaveOneReadingKeepTheirSignatures`, in `internal/frontend/auth`.

## Cost

Signatures of versions from before 2015 no longer work. Neither do the rare honest requests that have the forms above. A blob whose name holds a line feed, which Azure's rules for names forbid,
can have no signature of its own; a container's still reaches it.

## Tried and failed

Nothing.

## Attempts to break it

It broke while a name could hold line feeds. With a line feed in a signed address or protocol, the string was that of a signature for the blob `name\npolicy`, with no policy and no address.
Every such name has both readings, so none is accepted now. Shifts between versions, between kinds of signature, and from a signature to a shared key's string were worked through, and none is accepted.

## Left

Under a shared key, if an application signs a line feed in a header or a parameter, the string may be exactly that of an honest request with one more header or parameter. A server sees only that
string, and could refuse it only by refusing the honest request. SECURITY.md says that such requests are not for handing out. `TestASignedValueDoesNotBecomeAnotherParameter` shows it.
