# forgotten-nodes: `cluster.json` lost nodes, and a rebuild then went back in time

## How it showed

Nodes that were added while `strake node remove` ran were dropped from `cluster.json` when it ended. A later rebuild asked only the nodes that were
left in it, took an old mirror from one of them, and expressed no doubt: 200 of 300 acknowledged blobs were gone. An old copy of the operator's directory did the same.
Removing such a node revoked nothing, `certs renew` passed over it, and `node add` gave its name to another machine.

## Cause

Each command wrote back the description that it had loaded at its start, with no lock. The rebuild, and the others, took that file for the only list of nodes.

## Fix

The [first fix](#the-first-fix) left two cases, and gave a proof that one had no fix. That proof assumed that a cluster must replace two racks without their knowledge. Consensus protocols forbid that, and format 7 does too.

- A new node gets no extent and no mirror until members in three racks have synced a node list that names it, or in two if the cluster has only three. With fewer left it waits for `strake node write-off`.
- After a forced recovery the manager reads each node's list before it replaces it, and records the nodes that it had forgotten. A takeover then waits for them as for any other. That ends the second owner on nodes that joined later.
- A coordinator has one valid key: that of the replacement which no other names. Two that knew nothing of each other are both void until a third names both. Generations and their clock are only read.

These were the choices.

- **Asking, or waiting for heartbeats.** Nodes could have reported the digest of their list. That takes about four heartbeats and the list's interval of 1 s for each batch of nodes, and a new cluster has several batches.
  So the manager asks one member in each rack to fetch and sync the list now. A first `strake up` of 5 racks of 2 took 1.2 to 1.4 s, as it did at 38e9842 (six runs each, on a busy machine).
- **The first nodes.** Letting all in until the first extent exists was simpler, but leaves the bug for nodes that go down before then. So the rule asks for as many racks as have members, up to two, from the start.
- **A member that cannot store the list,** as on a full disk, counts as not up. Otherwise one such node would keep a cluster of three racks from growing.
  So does one that is half a second behind two other racks. At first it had 3 s, and `TestLogsLeaveANodeThatStaysBusyOnceThereIsAnother` failed: the node that was added to relieve a crawling disk waited for that disk.
- **Refusing every key but the valid one** would lock a new coordinator out of any node that had missed its replacement, and that coordinator may be the only one to tell it. So a certificate names the keys that it replaces.
- **A deadlock that I nearly built.** After a full stop nobody joins until the mirror has been checked. That check may wait for the removal of dead nodes, which needs three racks. So a node that is ready to join counts for a removal then.
- **The calls by which nodes introduce themselves** were to go. They stay, since nodes that joined at format 6 have no such guarantee.

The cost is that a cluster with one rack left, or two of four or more, does not repair itself onto new nodes until an operator acts.

`TestARebuildDoubtsAMirrorThatOnlyNodesInNoListHavePassed` now passes, and `TestTwoReplacementsThatKnewNothingOfEachOtherAreVoidUntilAThirdNamesBoth` replaces the two expected failures about clocks.
Those of `joining_test.go`, in `internal/stream/manager`, are new.

### Two racks of many

At first two racks sufficed whenever no third was up. A node that joined then was known to just those. If both were cut off with it, a forced recovery among three other racks missed it, and let takeovers go on while an old owner could have a log in three racks.
`TestNoNodeJoinsThatARecoveryCouldMiss` showed that with five racks, in virtual time. A rebuild could miss the node too, if one of the two was unread and the other had an old disk.

Two racks now suffice only where they are a majority. A larger cluster gives its third rack the whole 3 s of the call: `TestALargerClusterWaitsForASlowThirdRack`. The other way was to have every recovery wait for two absent racks, but a rebuild is promised to do without two.

In a cluster of three, [the rebuild asks](rebuild-misses-node.md) in that case. It did not if the unread node's rack had another node that answered. Only a rack that has been read in full now counts: `TestARackWithAnUnreadNodeDoesNotCountAsRead`.
So after a full stop of three racks, one lost node makes a rebuild ask for `--accept-data-loss`, as one lost rack did.

A disk that returns after it was written off for a join can still [lead a rebuild back in time](written-off-disk.md), if the new nodes are down and the directory is old. The operator has then declared, with `--accept-data-loss`, that it would never be used again.

## The first fix

The sections from here on describe format 6.

- Every change to the description locks the directory, reads the file again, and merges the roster (`local.Update`). The lock is held only for that.
- Every extent node keeps a *census* of the extent nodes, on each of its disks. A heartbeat's answer says when it has changed. A rebuild asks every node
  that any census names, and counts those that do not answer as unread, so it says when it may lack the latest state. It does not miss those that have been shut out.
- `node remove` and `coordinator replace` fail before they change anything, unless the description or the node's folder has the key to revoke. `coordinator replace` also fails if no node answers.
- A replacement's certificate has a *generation*: the time at which it was issued, or one more than the last if that is higher. The roster revokes every certificate of that seat with a lower one.
  So a replacement also revokes the key of an earlier one of which nothing that answers knows. When rosters meet, each seat takes the addresses of its highest generation.
- `node add` avoids the names that the managers know, or without a leader the censuses, and those that have a folder. `certs renew` fails for a node that has joined and is not described.

## Tests

- `internal/local`: those of `update_test.go`
- `internal/stream/manager`: those of `census_test.go`
- `test/operations`: `TestAnOldDescriptionReusesNoNameAndRevokesWhatItRemoves`, `TestNoCoordinatorIsReplacedWhileNoNodeAnswers` and `TestAReplacementRevokesThePresentKeyThoughNothingThatAnswersKnowsIt`

## Cost

A new file on each disk, two procedures, and a field in the heartbeat's answer. When a node joins, moves or is shut out, every node fetches and writes the census, at most once
a second. A node whose certificate the operator no longer has cannot be removed. Some node must run for a coordinator to be replaced.
A replacement's entry in the roster has two more fields, and is made without TLS too.

## Tried and failed

A rebuild was made to have doubts whenever any rack is unread. The [case that is left](#a-rebuild-that-knows-of-too-few-nodes) then did not show, but `TestRebuildWithARackMissingAndAnOldDisk` failed:
it asked for `--accept-data-loss` in the very case in which P22 says that it does not, and loses nothing. Operators would learn to give that flag always.

These were worked out, and not built. If a node could join only once most racks had stored the census, no cluster could replace two lost racks of three.
If `coordinator replace` needed most nodes, it would be refused just when a recovery needs it. Revoking all of a seat's keys but the new one needs no clock, but two replacements that know nothing of each other would then revoke each other's.
Taking the nodes from the metadata that the rebuild finds would not do: an old mirror knows only the old nodes.

## Attempts to break it

- A rebuild from an old description still went back in time, with no doubt, if the listed nodes that answered had been down since before the others were added.
  Their censuses are as old as their mirror; so is one on a disk that is full. Now an extent node also tells the coordinators who it is, and a rebuild asks those callers too.
  At first it called them in turn, so a rebuild in a coordinator's first 10 s still went back with no doubt. Now it calls them all every 2 s, and a coordinator listens for 3 s before it names its callers.
  That costs two procedures, those small calls, and up to 3 s for a rebuild or a recovery that follows a start at once. `TestARebuildFindsRunningNodesThatNoListHas`
- Coordinators from old copies replaced the censuses with their own: see [mirror-behind](mirror-behind.md#attempts-to-break-it).
- `coordinator replace` from an old directory, while no coordinator answered, revoked a key that was revoked already, and left the lost machine's valid. It also
  made a second roster of the same version. Now it asks every node for the roster if most coordinators are down, for which `TellRoster` has gained an answer.
  `TestAnOldDescriptionReplacesNoCoordinatorWithoutRevokingItsPresentKey`
- **Broke:** two replacements that knew nothing of each other left rosters whose seats never merged, or went back to the first's. The others then did not know the new coordinator, and after a restart none led, since they
  waited for the lost one. Seats now merge by generation: `TestEachSeatIsWhereItsLastReplacementPutIt`, `TestASeatHasAGenerationWithoutTLSToo`, and the end of `TestAReplacementRevokesThePresentKeyThoughNothingThatAnswersKnowsIt`.
- A renewal keeps the generation, and a clock that was ahead locks no seat out, since the next replacement that hears of it passes it: `TestAReplacementRevokesTheSeatsEarlierCertificatesAndNoOthers`.
  By reading alone: a replacement that is interrupted and run again revokes the certificate of its first run too, and neither a rebuild nor a recovery issues one.
- The merge held in 500 random histories of replacements, removals and meetings between four copies: `TestRostersAgreeOnEachSeatsLastReplacementInWhateverOrderTheyMeet`. Its clock only goes forward.
  **Broke, and left:** two replacements can have one generation, as is told below.
- The label's checksum covers the two new fields only where they are present. Real disks of format 5 were refused for their format, and left as they were. `TestALabelOfAnotherFormatIsRefusedAndNotReplaced` fixes what it covers.

**Held:** At b710d358 an independent test on real processes added a node with three racks of five up, and it joined. With two of six up the next waited, the status said `join-waiting`, and it joined once a third rack was back.
After a full stop of three racks of two nodes, with one node left down, a rebuild asked for `--accept-data-loss`. No blob was lost in either case, which ran once each. A forced recovery was not tried.

## What the first fix left

Both cases have [since been fixed](#fix).

### A replacement by a clock that has gone back

Of two replacements of a seat that know nothing of each other, the operator's clock says which is the later. If it has gone back by more than the time between them, the lost machine's key stays valid, against S8.
The new certificate is refused instead, once a machine that knew of the first is back. The new coordinator then ends, saying so, and replacing it again revokes both.
Nothing else orders the two. `TestAReplacementRevokesAForgottenOneWhoseClockWasAhead`, in `internal/local`, is expected to fail.

If the clock is still behind a replacement that both know of, each takes one more than that. Both certificates are then valid, nothing says so, and nodes may differ on the seat's addresses. One more replacement, made with every node up, revokes both.
`TestTwoReplacementsAreOrderedThoughAnEarlierOnesClockWasAhead` is expected to fail. Adding the time to the last generation would order the two. That was not built, since the clock could then never order that seat's replacements again.

### A rebuild that knows of too few nodes

A rebuild from an old copy of the operator's directory may go back in time with no doubt, against P21 and P22. Every listed node that answers has missed the addition of others, and those that answer are in all the listed racks but one.
The added nodes are down, or can call no coordinator that runs. `TestARebuildDoubtsAMirrorThatOnlyNodesInNoListHavePassed` is expected to fail.

No fix is possible. Take a cluster of three racks, whose nodes A and B stop, and these two histories:

1. Nothing is written after that. Node C and the coordinators' disks are lost, and A and B start again.
2. Two nodes are added in their place, and writes go on. Then those two, C and the coordinators' disks are lost, and A and B start again. The directory is put back from before the addition.

A and B were down while the two differed. So their disks, the directory and the empty coordinators are the same in both, byte for byte, and nothing else runs. The command must do the same in both.
In the first, P22 demands that it go on unasked, and in the second that it ask. Nor can the second be forbidden: A and B might have been gone for good, and a cluster must be able to replace two lost racks.

## Limits

`node add` may give out a name again: with an old description and nothing running, one that has no folder; and at any time, that of a front-end which has no other role, and is neither described nor has a folder.
No promise covers names. A front-end stores nothing, and two extent nodes of one name are no worse than an old disk: `TestANodeThatRunsTwiceCutsNoAcknowledgedAppend`.
