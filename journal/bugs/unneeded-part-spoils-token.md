# unneeded-part-spoils-token: a part that Strake does not need spoiled a token or a key

## How it showed

Two public reports about other programs were tried on 0.8.0. A token whose `groups` held objects, as RFC 9068 recommends, got 401 although its subject had a grant of its own. The message said that it lacked a signature, a subject or an expiry. And an issuer could not be added if the certificate beside its key had a negative serial number, which Go refuses.

## Cause

Both were decoded whole, into the library's types. Any member of another type failed the lot, `jti` and `iat` too.

## Fix

Only what is needed is decoded. A claim that limits a token (`iss`, `aud`, `nbf` and `exp`) must still have its type. One that can only add to its rights (`sub`, `oid`, `tid` and `groups`) counts as absent if it has another. A group may be an object with a `value`.
A key is cut down to the nine members that a verifier uses before the library sees it.

We thought of reading a number in `groups` as its digits. But groups and subjects share one name space, and issuers that number their groups tend to number their users too.

### The token's own header

go-jose also parses `x5c`, `jwk` and `nonce` in the header of the token itself, and refused the token if that failed. The header is signed, so it cannot be cut down. We first left this, in the wrong belief that it would take a verifier of our own.

| option | verdict |
| --- | --- |
| Let Go accept negative serial numbers, with `GODEBUG`. | That mends one kind of certificate, and loosens TLS too. |
| Give go-jose a header that is cut down, and an `OpaqueVerifier` that puts the real one back. | go-jose exports nothing that checks a signature of given bytes, so that verifier would need another library anyway. |
| Use the parser of `golang-jwt`. | It ignores `crit`, accepts a repeated claim, and matches names in any case. |
| Decode both parts with go-jose's JSON package, and check the signature with a signing method of `golang-jwt`. | This was chosen. The program already had that library, through etcd. |

Reading the two libraries side by side showed one check that only go-jose makes: that a key's curve is the algorithm's. `isSignedBy` makes it.
Any `crit`, and `b64` set to false, are refused. go-jose allowed `crit` to name `b64`, whose only use RFC 7797 forbids in a token.

## Tests

`TestAClaimOfAnotherTypeSpoilsATokenOnlyIfItLimitsIt` and `TestAKeyIsKeptWhateverItsCertificateIs`. `TestAHeaderSpoilsATokenOnlyByWhatAVerifierNeeds` has the header and what must still be refused, and `TestEveryAlgorithmIsVerifiedByItsOwnKeyAlone` crosses the ten algorithms with their keys.

## Attempts to break it

An independent test sent tokens to real processes, once each. A group counted as a string, in a list, and as an object's `value`. It did not count in a nested list, as a number or under `Groups`. A number in `oid` was passed over, and text in `nbf` got 401.

The change to `golang-jwt` **held** in another independent test, in which Python's `cryptography` signed the tokens for a real cluster, once each. All 25 sound ones were accepted: the ten algorithms, with and without `kid`, and headers with a malformed `x5c`, `jwk` or `nonce`.
All 39 others were refused. They had `none` or `HS256`, another's key with or without a `jwk` that offered it, the wrong curve, `crit`, a repeated claim, a claim in the header or in capitals, a missing or extra part, or a changed payload. That commit changed no existing test.
