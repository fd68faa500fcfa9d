# earlier-token-prevails: an earlier token changed a membership after a later one had been seen

## How it showed

By the fix of [delegation-keeps-group](delegation-keeps-group.md), an earlier token changes nothing.

In an independent test of ended access, a key's holder left a group, joined it and left again. The account saw the first and third tokens, and then the second. The signature went from 403 to 200. Another holder left and joined again, and the token from between came last. That member's signature got 403.
Both showed in 2 runs of 2 at 50d49dc3. The control sends the tokens in order, and passed its one run.

## Cause

`Membership.merge` in `internal/object/account/memberships.go` moves `AsOf` only when `Left` or `Until` changes. A token that agrees with the note leaves no trace, so one from between the two counts as the latest.

## Fix

Every later token moves the note's time on. If that is all its news, the request waits at most 250 ms for the write, and is served even if that fails. The token's next request then tries again.

## Tests

`TestATokenChangesNoMembershipOnceALaterOneHasBeenSeen` and `TestAMembersNewTokenWorksWhileTheAccountsAreOutOfReach`, in `internal/frontend`.

## Cost

The account's row is written once for each new token of a holder whose groups it has noted.

A token that is used only while the accounts' range is out of reach [is noted afterwards](token-misses-new-note.md#fix).

## Attempts to break it

**Broke:** an independent test on real processes at e58a640f had 30 holders each send seven tokens in a random order, to random front-ends and services. After 7 of the 210 tokens, a member's signature got 403. Each of the three holders had sent their latest token just after taking the key, which is [token-misses-new-note](token-misses-new-note.md).
Replaying the earlier tokens after a failover, and after one back, changed no answer. That was one run.
