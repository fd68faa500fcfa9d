# three-racks: with three racks, one cut link stopped writes, and a lost rack stopped reads of its busy ranges

## How it showed

With the link between two of three racks cut, their ranges took no write, though the third rack could have served them.
With one of three lost, a range that had an append in flight stayed `opening`, and answered no read. So did one whose third rack took a minute over each sync.

## Cause

When most owners were read-only the manager took that for an outage, and moved nothing. And a new owner served nothing until a doubtful tail was on three racks.

## Fix

A node whose own probes reach fewer than three racks, though the nodes beyond are reporting, is *hemmed in*. It is given no ranges, loses those that are stuck if some server is better off,
and does not count towards an outage. Overload alone hems nobody in, so the rule against storms stands.

If a doubtful tail is not secured in half a second, the range answers reads that meet none of the keys that it writes or discards. A scan is served as far as the first such key. Their answers are the same whether the tail is kept or lost.
The others get 503, as do writes and questions about writes in doubt. The range stays `opening`, so no upkeep and no order acts on the tail.

## Tests

`TestWhichKeysAreDoubtful`, `TestOneCutLinkAmongThreeRacksStopsNoRange`, `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` and `TestAThirdRackWhoseDiskCrawlsStopsNoReadOfOtherKeys`.

## Cost

While the link is cut, the third rack owns every range that is written to. Each get and scan loads one more pointer.

## Tried and failed

A read of a doubtful key can only show the tail or hide it, and both have been built. [Showing it](#left) gave a read that was later taken back.
To hide it, `SealRule` was made to seal at the length that a replica had heard to be acknowledged. The model then lost an acknowledged write within 134 states: the writer hears of the third sync, and the seal comes before any replica does.
Only a second round of syncs before every answer would close that gap. It would about double the wait of each write, and has not been built.

## Attempts to break it

Nothing broke. With real processes and 2 Mbit/s between two of three racks, the longest gap through one front-end was 4.9 s in two runs, and none of 37,000 inserts failed or was lost.
A narrow link seems sound once its load has left it, so a range may go back there for a while, and the verdict may be healthy for a moment.

No test failed when a get of a doubtful key was let through, since the read went on to a scan. `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` now makes a get alone too.

## Left

A doubtful key cannot be read until there is a third rack, so its failover may last far longer than 10 s. `TestWithTwoRacksUpTheKeysOfADoubtfulTailAreReadInTime` shows that, and is expected to fail.

The write may have been acknowledged, since only the absent rack could say that it never had it, so hiding it may lose it.
It may also be on fewer than three racks, so showing it breaks the rule that what replay exposes is on three first. If the tail is on only one replica, the loss of that disk could then take back what was read.
If it is on two, that would take the loss of both, and only the rule forbids showing it. So no answer keeps both promises, though one could be given by weakening the second.

That was tried in `test/model`, with the check of three copies switched off: a tail on two replicas was shown at once. The search found a read that is later taken back within 5,000 states.
In the model one replica may have an old disk while another is absent, so two copies are not enough, and the rule stays.

Two more ways were weighed once the manager did the fencing:

- **Seal at the shorter of the two replicas,** since a write that one lacks was never acknowledged. That was tried. The bug's test still showed it, because its second replica has restarted and so proves nothing.
  And `TestARolledBackMachineShortensNoSealWhereAnotherAnswers` failed. It would not help the usual case either, in which both have the tail.
- **Record the tail with the coordinators.** Their quorum is in the same two racks, so that adds disks and no rack. It was not built.

So no fix is possible while a write is acknowledged after one round of syncs. The two racks that are left hold the same bytes whether or not the third had the write. [A second round](#tried-and-failed) has not been tried.
