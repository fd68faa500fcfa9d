# Sign-in with tokens, and the audit trail

## The problem

Applications that sign in with tokens had to go back to the account's key. The access log said only that some key or signature had been shown, and a batch was one line.

## Where roles and issuers are kept

Roles lie in the account's row, which every front-end already copies. Taking one away raises the same minimum version as replacing a key, so it needed no new protocol, and holds at a front-end that is paused.
The issuers are one more record among the accounts. Sharing their version lets a grant and the removal of its issuer exclude each other.

Removing an issuer first revokes its grants. Otherwise a later issuer of that name would inherit them. That left a gap: a paused front-end verified a token by the old issuer's keys, and then found the new issuer's grants by the name.
The first fix verified the token again, and a test showed that it missed user delegation signatures. Now each issuer has a generation, which both kinds of credential are checked against, and from which delegation keys derive.

## Issuers' keys

| option | against |
| --- | --- |
| Each front-end keeps them in memory, as `go-oidc` does | One that restarts during the issuer's outage refuses every token. |
| The leader fetches them | A token of a new key would wait for the next round, and coordinators would need to reach the issuer. |
| **Any front-end fetches them, and stores a change in the cluster** | Each front-end can be made to fetch once a second. |

So only `go-jose` was used, for tokens and key sets. Signatures have [since](bugs/unneeded-part-spoils-token.md) gone to `golang-jwt`. A fetch is made after the rows have been read, and stored only if they are unchanged, so a slow fetch cannot bring a withdrawn key back.

## User delegation keys

A key is an HMAC of the fields that its signatures repeat, so nothing is stored for it. A signature names its signer but not the signer's groups, and roles that come through groups must be looked up at each use.
Storing each key's groups would have put a row in the first range for every key. The groups that have roles are instead appended to `SignedTid`, which the SDKs pass on unread.

## Cost

A front-end remembers the tokens that it has verified, and each one's assignments. `BenchmarkCredentials` took 0.86 µs for a token with fifty groups and 1.84 µs for a shared key, in one run on a busy machine.

## The last use of a key

Front-ends store it once a minute, and when `strake account keys` asks. It lies in rows of its own, since a change to an account's row makes every front-end read all the accounts again.
A front-end that is killed forgets up to a minute of uses.

## Finding every operation

The Table API routes by code and has no table to compare the list of roles with. So the test sends every method, with every word that appears in the routing code, to every kind of address.
Whatever is not refused as no operation must be listed. That found `comp=peek`, an accidental synonym of `peekonly=true`.

## Microsoft's tests

The first run of the Python Tables tests that sign in used `DefaultAzureCredential`, which their own helper makes. It tried a managed identity, and so probably called the cloud's metadata address. It got no token.
The plugin now replaces that class in all of Microsoft's Python suites.

## Checked against Azure's table

The test's table of roles was first written from memory. It was later compared, row by row, with the permissions in Microsoft's "Authorize with Microsoft Entra ID", and no row had to change.
That page gives Get Account Information an action that the data roles' published definitions lack, and Strake lets any reader of blobs make the call. It has no rows for the Data Lake API, which follows the Blob API here.

`--jwks-file` was given 23 variants of one key set, as editors and people spoil it. Twelve were read correctly, and the other eleven, which are not valid key sets, were refused with the cause.

## The cost of the access log

A line takes about 310 bytes, and too little CPU to measure. In four short runs of `depots` at 100,000 requests/s on one machine, the servers used 212 and 211 µs a request without the log, and 211 and 210 µs with all of it.
