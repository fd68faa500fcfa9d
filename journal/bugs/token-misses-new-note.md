# token-misses-new-note: a token that lacks a group ends no membership at a front-end that has yet to load the note

## How it showed

Someone who leaves a group can sign with its roles "until they send the account a token whose `groups` lacks it" (`docs/operations/access.md`).

In an independent test of the fix for [earlier-token-prevails](earlier-token-prevails.md), four members each took a user delegation key at one front-end. Each then sent another front-end a later token, which lacked the group and was admitted through a second one. Seven seconds afterwards all four signatures still got 200 at every front-end, in 2 runs of 2 at e58a640f.
The control sends the token to the first front-end, and all got 403 in its one run.

In one further run, a later token that had the group left no trace either. An earlier one then ended the membership, for 3 holders of 30.

## Cause

`reviewMemberships`, in `internal/frontend/auth/memberships.go`, compares a token with the front-end's copy of the accounts, which is loaded every 3 s. A new note withdraws no access, so nothing outdates that copy, and a token has no news for a copy that lacks the note. A request that is refused loads the accounts first, and is not affected.

## Fix

A token's first request at a front-end waits for a fresh copy of the accounts, for at most 250 ms. Every token with a `groups` claim is also reviewed again with the next copy after its use, until its news has been stored (`internal/frontend/auth/memberships_again.go`). So one that was in use before the key was taken counts within 3 s, and one that is shown while the accounts are out of reach counts once they are back.

## Tests

`TestATokenEndsAMembershipThatItsFrontEndHasYetToHearOf`, in `internal/frontend`.

## Cost

That first request takes one more read, and may wait 50 ms for it. Later ones take a shared lock. Neither was timed. A front-end keeps up to 4,096 tokens for the second review, in memory.

## Attempts to break it

**Broke:** In one run of an independent test on real processes at 2b0e7ce8, three tokens ended their memberships, also at the other site after a failover. One had been in use before the key was taken, one went to a front-end that was killed at once, and one had no groups and was refused by the queue service. A fourth, sent during the failover, showed [failover-forgets-token](failover-forgets-token.md).
