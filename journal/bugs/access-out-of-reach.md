# access-out-of-reach: three ways in which withdrawn access goes on where the withdrawal cannot be delivered

A review of the admitted limits listed these. None was run again. Each was judged from the code, and stays as it is.

## A range that is cut off during a rotation

The old key goes on working in that range, through a front-end that has not heard of the new one. `strake account rotate` fails and says so, and the leader [finishes the revocation](../revocation.md) once the range is served.

A range that has heard nothing cannot tell this from a cut with no rotation, in which it must go on serving. Only a lease on the keys could stop it. That was [the earlier design](../revocation.md#the-problem): it stopped the whole cluster when the accounts' range was lost, and a paused machine outlived it. No promise is broken, since the command does not succeed.

## A secondary that is cut off when its primary unlinks

It goes on serving reads under the keys that it has, [until it is told](unlinked-secondary.md). `unlink` and the status say that it has not been.

To the secondary this looks exactly like the loss of its primary, which is when it is needed. If it stopped serving after some time without news, it would stop in every real disaster. Its own operator can end it at once with `site unlink --discard`.

## A `cluster.json` that cannot be written at a renewal

The file keeps the old keys, and a restore from it gives them to the new cluster's own account. The command warns, and [goes on](renewed-key-restored.md).

Refusing the renewal would leave the leaked key working in the live cluster, to protect a restore that may never come. It would also not reach the other copies of that file, or the nodes' files, which seed a new cluster with the same keys. A backup could carry the fingerprints of former keys, but one from before the renewal cannot know of it, and that is the one that a disaster restores. So a restore can only trust the keys that its operator gives it.
