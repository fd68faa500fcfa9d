# correct-signature-refused: three correct forms of signature got 403

## How it showed

The live tests of the two older .NET SDKs, and a reading of *Authorize with Shared Key*, found three. A request to `/ACCOUNT-secondary` is signed without the suffix. Put Page From URL has a bare `update` in its query, which is signed as a value with no name. And before version 2016-05-31 an empty `x-ms-` header is not signed.

## Cause

Strake built the string to sign from the request as it stood, in two orders of headers. JavaScript's SDK signs `-secondary` as it stands, so the first fault stayed hidden.

## Fix

Each way in which clients differ is one bit of a form. The plain form is tried first, as before. Only if it fails are the other bits worked out that can change this request's string, and every combination of those is tried. So the three also work together, and the present spellings still do.

Every further spelling lets one signature stand for two requests, so each was checked against [that kind of bug](signature-fields.md).

- `?update` and `?=update` now have the same string. The second, which no client sends, is refused.
- An unsigned empty header or a bare parameter could be put ahead of its signed namesake, and be obeyed in its place. So repeats are looked for before either is taken out.
- A request that was signed for the primary is also good at the secondary, as on Azure. The reverse is not so, and where the host names the account the path is left alone.

## A wrong guess

We expected Python's two tests of table statistics to pass as well, since the manual blamed their signature. That signature was right: it is for the primary's path. But the SDK (12.7.0) sends the request to `/ACCOUNT-secondary/ACCOUNT/`, which names a table, so they still fail. The manual now says that.

## Tests

`TestEveryCorrectSpellingOfASignatureIsAccepted`.

## Cost

A wrong signature on a request with all three features is tried in 16 forms for each key, where it was tried in two.

## Attempts to break it

An independent test signed requests by the reference's rules, and sent each once to real processes. A bare parameter was accepted when signed as a value or as a name. It got 403 when it was unsigned, exchanged for another, sent as `?=Foo`, or joined by a second. An unsigned empty header passed under 2015-12-11 and not under 2021-12-02, and one with a value got 403.
