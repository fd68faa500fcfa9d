# rebuild-wants-removed-node: a rebuild asked for a removed node that had been a coordinator too

## How it showed

An independent test of recoveries replaced a coordinator that also stored, removed its storage, and waited for a healthy verdict. The coordinators then lost their disks while one of four racks was down. The rebuild was refused, and said to bring back the removed node or accept data loss. That was so in 2 runs of 2 at 3f30d1d7. In the control the coordinator has no other role, and the rebuild succeeded in 1 run of 1.

## Cause

`survey` (`internal/stream/mirror/survey.go`) left out only the nodes that are shut out by name. The new coordinator keeps the name, so the earlier machine never is. [replaced-coordinator-stays-down](replaced-coordinator-stays-down.md) mended only the status.

## Fix

Such a node retires once it has been emptied and the mirror is whole without it. It ceases to be a member, and the node list says so once that is durable. Its removal ends after the members have been asked to store that list.
If the name is put back in service, it joins like a new node. A count of those turns, in its record and in the list, tells a rebuild which of two lists is the later.

## Tests

`TestARebuildWantsAReplacedCoordinatorOnlyWhileItMayStore` and `TestAnOldNodeListDoesNotRetireANodeThatHasComeBack`, in `internal/stream/manager`, failed without the fix. The script that showed the bug passes.

## Cost

A type of record and a field in the node list, from format 8 on.

## Tried and failed

To list the name as shut out was rejected on paper. If the new coordinator were later given the extent role, a rebuild could pass over it without a warning.

A first version retired the node in the background, and the script still failed, since it stopped the coordinators as soon as the removal had ended. A second waited for the node to count as down, and so missed one that had only just died.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes replaced a coordinator that stored, and killed the leader 0.5 s after starting its removal, under writes. A rebuild with one rack down succeeded, and so did a later dry run with another down. The new coordinator was then given the extent role, was undrained and took replicas, and a second rebuild with a rack down succeeded too. All 348 blobs of the one run were read back.
