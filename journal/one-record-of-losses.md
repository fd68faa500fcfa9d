# One record of losses

## The problem

The least version rose before every loss that could take rows back, and accounts, links and restores all went by it. A forced seal of a blob's bytes takes no row back, so it raised nothing, and links and restores never heard of it.
Commands also looked at the number once, at their start, and not again when they were resumed. Independent tests of 0.9.0 found four bugs that came of this:
[failover-to-forgetful-site](bugs/failover-to-forgetful-site.md), [sealed-secondary-takes-over](bugs/sealed-secondary-takes-over.md), [restore-across-blob-seal](bugs/restore-across-blob-seal.md) and [sealed-primary-stalls-link](bugs/sealed-primary-stalls-link.md).

## Options for the record

| option | why not, or why |
| --- | --- |
| A second number, for losses of any kind | It needs a field in the manager's settings, in its orders, in each range and in each link. 0.9.0 would drop those, so it would wait for format 10, and format 9 would need another rule. |
| A step of one in the least version's low bits, which accounts round away | It needs no field. But a leader of 0.9.0 does not round, so after a step back its decisions would never match, and the accounts would stay closed. |
| Raise the least version, and close the accounts as for a log | It is the least code. It would renew access that no loss can have harmed, against the manual. |
| **Raise the least version, and store a decision that keeps the accounts open** | A rebuild that loses nothing does just that already, so every release that is in service understands both records. |

So the least version now means only that a loss has been accepted, and the decision says whether rows may have gone back. The two are stored in one change. If the decision came first, a raise that failed would leave it to cover the next loss of a log.

## Where it is checked

Every change of a link is stored only if the accounts' version is as it was read, and that version counts on from the least version. So one rule in the function that changes links is exact:
a site starts a link, gives way or takes over only if it has had no loss since the link was made. A promotion with `--accept-data-loss` notes the losses that it has accepted, so it asks again about a later one.

Two sites cannot be checked in one step. If the secondary has its loss after the primary has given way, it does not take over, and the old primary, which has all the data, is promoted instead.

## Losses that nobody has accepted

A sealed extent can lose all its copies, and no command is asked about that. An open one waits for its forced seal, and a failover could come first.

| option | why not, or why |
| --- | --- |
| The leader raises the least version when it finds such an extent | Three disks that are unmounted for a minute would end every link for good. |
| Refuse while the cluster has any lost extent | A restore is the remedy for lost extents, and one account's loss would block the failover of every other. |
| **Ask the leader which extents are lost, and look for rows that refer to them** | It is exact, and costs one call while there are none. |

The Last Sync Time does not go by this. It is shown until the loss is accepted, while the verdict of that site says `extents-lost`.

## The cost

A forced seal of bytes now counts towards the 255 losses between two rebuilds, and needs every range's owner to be reachable or fenced. Tag indexes are built again after it, as after any other loss.
While a cluster has lost extents, a failover or a promotion reads the account's rows once, and a restore reads those that it has loaded up to three times.
