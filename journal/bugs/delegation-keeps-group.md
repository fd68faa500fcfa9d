# delegation-keeps-group: someone who had left a group kept its roles for up to seven days

## How it showed

The manual admits it. In an independent test of the known issues, a member of a group took a user delegation key for six days with a token of 5 s, and left the group. They could still sign for blobs, and read them.

## Cause

The key carries its holder's groups, which are believed for its whole life. The cluster hears of a membership only in a token, and a signature comes with none.

## Fix

Before a key is handed out, its account notes the groups that it carries, with the time at which the token was issued. A later token of the same holder whose `groups` lacks one ends that membership, even if its own request is refused.
That is put in force as a revoked role is, and reaches a second site with the account's grants. A still later token that has the group brings it back. An earlier one changes nothing, and a key that is taken with it lacks the group too.

A token with no `groups` claim says nothing, since issuers leave the claim out for some applications, and for members of very many groups.

## Left

Someone who shows no later token keeps the group until their key expires. No server can do better. Take two members who get keys and never sign in again, of whom one leaves the group. The cluster receives the same requests from both, and must serve the other's for seven days.

Ending a group's roles with the token that showed it would end every honest signature of a group's member within about an hour, though the manual offers seven days. OpenID Connect has no general call that asks for present memberships.

Nothing is noted before format 8, at a secondary, or beyond 4,000 memberships of one account. A token that was sent [during a failover](failover-forgets-token.md) is no longer dropped.

Those three were weighed on paper, and not built. A key from before format 8 left no record of its holder. A secondary has no way to change its primary's row, and refusing such a token there would stop its reads just when the primary is lost. Refusing keys beyond 4,000 memberships would stop accounts that work today. None would stop someone who has left, since they need only send no later token.

## Tests

`TestADelegationKeyLosesAGroupThatALaterTokenLacks`, in `internal/frontend`. `TestADelegationKeyLosesAGroupThoughItsHolderShowsNoLaterToken` shows what is left.

## Cost

An account's row has one more field. It is written once for each new token of a member who has taken a key. Every front-end then reads the accounts anew.
The request that brings such news waits for that, and gets 503 if the accounts' range is out of reach.

## Attempts to break it

In an independent test on real processes at 50d49dc3, an ended membership stayed so at the secondary, and after a failover and back. A token at the new primary ended one that the old primary had noted, and the secondary gave out no key. That was one run. Other variants showed [recovery-revives-group](recovery-revives-group.md) and [earlier-token-prevails](earlier-token-prevails.md).
Someone with no note sent a token that lacked the group, and then took a key with an earlier token. That key had the group.
