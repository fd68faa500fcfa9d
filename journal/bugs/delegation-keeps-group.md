# delegation-keeps-group: someone who had left a group kept its roles for up to seven days

## How it showed

The manual admits it. In an independent test of the known issues, a member of a group took a user delegation key for six days with a token of 5 s, and left the group. They could still sign for blobs, and read them.

## Cause

The key carries its holder's groups, which are believed for its whole life. The cluster hears of a membership only in a token, and a signature comes with none.

## The first fix, since replaced

Before a key is handed out, its account notes the groups that it carries, with the time at which the token was issued. A later token of the same holder whose `groups` lacks one ends that membership, even if its own request is refused.
That is put in force as a revoked role is, and reaches a second site with the account's grants. A still later token that has the group brings it back. An earlier one changes nothing, and a key that is taken with it lacks the group too.

A token with no `groups` claim says nothing, since issuers leave the claim out for some applications, and for members of very many groups.

## What that left

Someone who shows no later token keeps the group until their key expires. No server can do better. Take two members who get keys and never sign in again, of whom one leaves the group. The cluster receives the same requests from both, and must serve the other's for seven days.

Ending a group's roles with the token that showed it would end every honest signature of a group's member within about an hour, though the manual offers seven days. OpenID Connect has no general call that asks for present memberships.

Nothing is noted before format 8, at a secondary, or beyond 4,000 memberships of one account. A token that was sent [during a failover](failover-forgets-token.md) is no longer dropped.

Those three were weighed on paper, and not built. A key from before format 8 left no record of its holder. A secondary has no way to change its primary's row, and refusing such a token there would stop its reads just when the primary is lost. Refusing keys beyond 4,000 memberships would stop accounts that work today. None would stop someone who has left, since they need only send no later token.

## Attempts to break the first fix

In an independent test on real processes at 50d49dc3, an ended membership stayed so at the secondary, and after a failover and back. A token at the new primary ended one that the old primary had noted, and the secondary gave out no key. That was one run. Other variants showed [recovery-revives-group](recovery-revives-group.md) and [earlier-token-prevails](earlier-token-prevails.md).
Someone with no note sent a token that lacked the group, and then took a key with an earlier token. That key had the group.

## The fix: a group lasts as long as its token

The first fix could not stop someone who simply sent no later token, and four more bugs came of its notes. We had declined to end a group with its token, because the manual offered seven days. That was the wrong way round: the default should be what the cluster can know, and the seven days an operator's choice.

A key now says, in its `SignedTid`, by how many seconds it outlives the token that showed its groups. The key's value covers that field. A group's grant holds for a signature only if its `DelegateFor`, which is zero by default, is no less. The notes, the review of every token and the wait of a token's first request are deleted.

| Option | Why not |
| --- | --- |
| Give the long key, and let its groups lapse with the token | Signatures that had been handed to others would stop in an hour, with no error to the program that made them. A refusal reaches that program at once. |
| Decide only when the key is made | A key names groups and not grants, so one grant's allowance would extend all of that group's. Shortening an allowance would not reach the keys that exist. |
| Count the allowance from the request | A key's `Start` is the client's choice, so the time of the request would have to be signed too. The token's expiry is the fact that matters. |
| Derive keys anew at format 9 | It would also end the keys that have no group. A key of 0.8.0 is known by its missing mark, and loses only its further subjects. |

A key lists only the groups that hold when it is made. Otherwise a node of 0.8.0, which skips the mark, would honour the others during an upgrade.
Until finalize, a key of 0.8.0 keeps its groups unless that release has noted that its holder left. Ending them earlier would refuse, at one front-end, a key that another had just given out. Only nodes of 0.8.0 write such notes meanwhile.

### Tests

`TestAGroupLastsAsLongAsTheTokenThatShowedIt`, `TestAKeyThatOutlivesItsTokenHasOnlyItsHoldersOwnRoles`, `TestAnOperatorCanLetOneGrantOutlastTheToken` and `TestTheGroupsInAKeyOfTheLastReleaseEndWithFormat9`.

### Cost

A member who asks for a key that outlives their token gets 403, where Azure gives one. No request with a token writes the account's row or waits for it any more.

## Attempts to break it

An independent test ran each of these once, on real processes, with signatures from Python's SDK.

- A key that outlived its token was refused. `--delegate-for 1d` allowed 20 hours and not 30. Shortening the allowance, granting again without it, and revoking the grant each ended the long key at the next request, at every front-end. An allowance for one container did not reach another.
- A signature whose mark in `sktid` had been changed or removed got 403. A `tid` that looked like such a list gave no role.
- Keys of 0.8.0 were taken through an upgrade of two linked sites. A member who had left got 403 at every stage. A member's key worked at each site until that was finalized, and a holder's own grant throughout. A short key of the new build worked at nodes of 0.8.0.

Nothing failed. We suspected that a finalized primary, which drops its notes of who has left, would take them from a secondary of format 8. It did not: that takes nothing from a later format.
