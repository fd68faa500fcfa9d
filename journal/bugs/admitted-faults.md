# admitted-faults: what became of the faults that were admitted, suspected or seen once

These were in the documents and the journal, or were noted in passing by those who searched for bugs. Each has one of these outcomes:

- **Fixed:** its own file has the tests, and says if a part is left.
- **Open:** it has a test that is expected to fail.
- **Reproduced:** it happens as the row says, and has no test yet.
- **Refuted:** it does not happen, or does not last, as the row says.
- **Limit:** it is still so, and is stated where the row says. It was not reproduced for this list.
- **Not examined:** nobody looked into it for this list. A link leads to related work, which may or may not cover it.

## Lost data and wrong answers

| what | outcome |
| --- | --- |
| A step of most clocks, or of the leader's machine alone, set the time for good. | Fixed: [wrong-clock](wrong-clock.md) |
| Timeouts may be off by 3 s for 20 s after the time steps back. | Limit: [promises](../../docs/reference/faults.md#what-strake-chaos-does-not-show). It now follows only `strake clock accept`. |
| A directory's rename succeeded with most of it undone. | Fixed: [half-rename](half-rename.md) |
| A directory's rename or delete was refused with most of it done. | Fixed: [refused-halfway](refused-halfway.md) |
| A refused append replaced acknowledged bytes. | Fixed: [refused-append](refused-append.md) |
| Two renames of a file both succeeded; a name became a file and a directory; a rename dropped appends that were not flushed. | Fixed: [rename-race](rename-race.md) |
| A directory's rename or delete may miss a file that is written meanwhile. | Limit: [compatibility](../../docs/reference/data-lake.md). The file stays under its old name. |
| A delete that had got 500 destroyed later writes. | Fixed: [delete-after-500](delete-after-500.md) |
| A write appeared after its 500, and after a read that said 404. | Fixed: [late-visibility](late-visibility.md) |
| A suspended owner served stale reads. | Fixed: [suspended-owner](suspended-owner.md) |
| An abandoned write came back if it was pipelined. | Fixed: [pipelined-write](pipelined-write.md) |
| So did one behind the recommended proxy. | Fixed by recommending a balancer that forwards packets: [proxied-write](proxied-write.md) |
| So may one behind any proxy that ends TCP. | Limit, which [no server can remove](proxied-write.md#why-no-server-can-fix-it): [the guarantees](../../docs/guarantees.md) |
| So may one whose client gives up without closing, and for 10 s one whose hang-up is held up. | Limit: [promises](../../docs/reference/late-writes.md) |
| A prune damaged a backup that was kept; `--keep` kept a damaged one and removed the last sound one. | Fixed: [prune](prune.md) |
| A backup has no common instant across keys. | Limit: [backups](../../docs/operations/backups.md#what-a-backup-holds) |
| Queues showed half filled during a restore. | Fixed: [restore-again](restore-again.md) |
| A rebuild lost writes if the mirror was behind, or before the first snapshot after another rebuild. | Fixed: [mirror-behind](mirror-behind.md) |
| A rebuild may lose writes with an old disk besides missing racks. | Limit: [promises](../../docs/reference/coordinator-faults.md#losing-every-coordinators-disk) |
| A large cluster will usually need `--accept-data-loss` to rebuild. | Limit: [rebuild](../rebuild.md#what-is-left). It is asked for only if nodes in two racks cannot be read, and then the doubt is real. |
| Two old disks in two racks can cut acknowledged bytes from a seal. | Limit, beyond the promise: [the seal rule](../seal-rule.md) |
| So can a machine whose memory is rolled back along with its disk, if no other replica answers. | Limit: [the seal rule](../seal-rule.md) |
| Three old disks among five coordinators lose a commit. | Limit, beyond the promise: [coordinators](../coordinators.md). If all are old, [the mirror now tells](mirror-behind.md). |
| The commands that need `--accept-data-loss` lose data. | Limit: [operations](../../docs/operations/recover.md#recover-from-a-survivor) |
| `strake range reopen` could show a mixture, since a root's tables could be ahead of its log. | Fixed: [tables-ahead](tables-ahead.md) |
| Losing a rack and two more nodes often loses data in a large cluster. | Limit, beyond the promise: [placement](../repair-and-placement.md) |
| A cluster over nine tenths full stays at two copies until absent nodes are removed. | Limit: [operations](../../docs/operations/maintain.md#restart-a-node). A last copy does get that room, as `TestALastCopyFillsANodeOnlyIfNoOtherWillDo` shows. |
| A disk that is taken off the list is not drained first. | Fixed: [undrained-disk](undrained-disk.md) |
| A disk that was not mounted was replaced by its mount point. | Fixed: [empty-mount-point](empty-mount-point.md) |
| `strake up` dropped disks that had been listed by hand. | Fixed: [dropped-disks](dropped-disks.md) |
| The status was healthy while an empty, open extent lacked a replica. | Fixed: [swapped-disk](swapped-disk.md). That is the cause that was suspected; the seed was not replayed. |
| An empty replica that no record explains stayed on a node. | Refuted as a lasting fault: the routine inventory now removes one within ten minutes, as `TestAnEmptyReplicaThatNoRecordExplainsDoesNotStay` shows. The seed was not replayed, so how it arose is not known. |
| An inventory of a node that had gone, a copy onto a failed disk, an endless commit, and a directory that was not synced. | Fixed: [stream-small-things](stream-small-things.md) |
| Put Blob over another type, `If-Range`, an empty `versionid=`, a rename's properties, a flush that changed a version, a false "permanent", `True` in a filter, lone surrogates, and large integers. | Fixed: [small-answers](small-answers.md) |
| A signature for one file marks the directories above it. | Fixed: [small-answers](small-answers.md) |
| Deleted containers of one name were restored in another order, with new version IDs. | The order is fixed: [restored-container-order](restored-container-order.md) |
| After power cuts, a few replicas were logged as shorter than what was synced, though nothing was lost. They were probably garbage. | Refuted as a fault: a large file that is garbage is shrunk before it is removed, and a crash in between gives that message, as `TestGarbageThatACrashInterruptsIsShortAndNeverTrusted` shows. Those replicas themselves were not traced. |
| A node's folder that was started twice left the verdict mostly healthy, though nothing was lost. | Refuted as a loss: each replica is created in only one of the two, so the other is no worse than an old disk, as `TestANodeThatRunsTwiceCutsNoAcknowledgedAppend` shows. The verdict still does not name it. A coordinator's folder was not tried. |

## Hangs, outages and the 10 s

| what | outcome |
| --- | --- |
| Losing the first range while no coordinator leads stops every front-end. | Fixed: [first-range](first-range.md). What needs that range itself [gets 503 meanwhile](first-range.md#left), as the promises allow. |
| A root can outgrow one call. | Fixed: [large-root](large-root.md) |
| A large copy into another range needs a leader. | Open: [small-hangs](small-hangs.md) |
| A download broke off after a short stall of its front-end. | Fixed: [small-hangs](small-hangs.md) |
| It still may after a stall of over 35 s, if its blob goes or is moved meanwhile. | Open: [small-hangs](small-hangs.md#left) |
| A node whose rack had been changed was refused without a word. | Fixed: [changed-rack](changed-rack.md) |
| A node that had never started could not be removed. | Fixed: [revocation](revocation.md) |
| One hung disk kept its node from starting. | Fixed: [hung-disk-at-start](hung-disk-at-start.md) |
| Two stalls, of 25 and 63 s, with a hung disk on a busy machine whose disks may have been full. | Not reproduced, and so not explained. With [hung-read](hung-read.md) fixed, five disks hung in turn for 14 s on ext4, and five on XFS, at load averages of 58 to 90 on 32 cores. No write waited over 1.5 s. Those disks were not full. In two more runs five disks that were 77 to 93% full hung in turn for 20 s, by the fault file, and no write waited over 0.2 s. |
| On 200 small machines a hot depot took its range out of service. | Fixed: [crowded-owner](crowded-owner.md). The latest run of a hot depot on 200 machines had a gap of 3.9 s. Waits on links that are all nearly full are open, as [busy-links](busy-links.md). |
| 600 starved nodes once had a gap of 19.9 s. | Fixed: [many-nodes](many-nodes.md). That gap was probably [slow-open](slow-open.md), and later ones of 11 to 14 s came mostly of refusals by lot. The run on one machine was not repeated, and no deadline holds for [processes that get no processor](many-nodes.md#left). |
| On a starved machine, small requests were answered after more than 10 s. | Fixed: [late-answer](late-answer.md) |
| After several changes of leader, a narrow link may move nothing. | Fixed in part: [patient-leader](patient-leader.md) |
| With 2 Mbit/s between pairs of racks, requests waited over 10 s. | Fixed: [unreachable-owner](unreachable-owner.md). In one more run of 50 s, at a load average of 100, the longest gap through one front-end was 1.7 s. |
| A crowd of impatient clients came back slowly after a blackout. | Fixed in the front-ends: [handshake-collapse](handshake-collapse.md). A limit of clients that lack the processors for their own handshakes: [the same](handshake-collapse.md#limits). |
| A hot depot that was offered 20,000 requests/s, of which half were served, waited 80 s. | Refuted as a gap, in one run: that wait is the generator's own backlog. With 5,800 of 20,000 served it reported 57 s, while a write beside each depot, the hot one too, succeeded at least every 4.8 s. |
| A front-end that cannot reach an owner. | Fixed: [unreachable-owner](unreachable-owner.md). |
| A leader that loses 5% of its packets is slow to give way. | Refuted as a cause of long gaps, in one run: it may stay, but [splits and failovers took 0.6 s at most](patient-leader.md#what-did-no-harm). For slow links see [patient-leader](patient-leader.md), of which a part is open. |
| Only six racks are probed. | Refuted as a cause of long gaps, in two runs: a leader that was cut from the last four of ten racks, wholly or for large packets, gave way in 2 s. The longest gap was 0.2 s. Racks of several nodes were not tried. |
| A delay of over 1.6 s moves the lead round. | Open: [patient-leader](patient-leader.md#left), with `TestAFailoverEndsInTimeThoughADelayFollowsTheLeadRound`. It was seen with 0.9 s each way on the links of whoever led, but for Raft's. The lead moved every 3 to 7 s, live nodes were called down, and ranges stopped for up to 41 s, until the delay ended. With 0.45 s the fifth leader stayed, and a failover took 11.6 s. |
| A leader that the quorum needs may be able to send only small packets. | Fixed in part: [small-quorum](small-quorum.md) |
| Hadoop's continuation of a rename can get 500 without `If-None-Match: *`. | Refuted for Hadoop, which by its source sends that header with every continuation. A client with its `User-Agent` and without the header is taken to merge, which costs more lookups for each file. With listings of a second each it outlived its 9 s, and got a 500 that said the rename was partly done. |
| An owner that limps under load is excused. | Fixed in part: [excused-owner](excused-owner.md#limits) |
| A sick owner loses its range within 1 s, but requests wait for about 4 s. | Limit: those are sent to its own front-end, over its narrowed link, by a generator that ignores `/readyz`. |
| The model of credit misses a bound in seeds 12, 21, 26 and 39 of 40. | Open: [uneven-credit](uneven-credit.md) |
| Two ranges failed over during a repair of fragments. | Not examined: that run of the lab was void. |
| With over 32 racks, a cut between an owner and two of them may go uncondemned. | Refuted as a cause of long gaps: the owner stays, and requests [go round the cut](unreachable-owner.md). With 50 racks in virtual time the gap was 1.6 s. `TestAmongFortyEightRacksACutFromTwoStopsNoRange` |
| Without a leader, writes stop as spares run out. | Open: [no-leader](no-leader.md#left) |
| After a full stop, four of five coordinators must return, or three of three. | Limit: [operations](../../docs/reference/runbook.md#no-leader) |
| With two racks up, the keys of writes that were in flight cannot be read. | Open: [three-racks](three-racks.md#left) |
| Cold reads for thousands of clients take more than the budget of memory. | Fixed: [memory](memory.md). |
| Nothing starts while another program takes all the space that is freed. | Limit: [disks that lie](../disks-that-lie.md) |
| Four servers with full windows on one node may be refused. | Fixed: [full-windows](full-windows.md) |
| A failover gives 500 if a checkpoint comes between a write and the question. | Limit: [promises](../../docs/reference/late-writes.md) |
| A backup's snapshots held up other flushes. | Fixed: [upkeep-stall](upkeep-stall.md) |
| The restore of a blob of 50,000 blocks into a linked account had not ended after 13 minutes. | Not reproduced, in one run: with blocks of 128 bytes it took 82 s, nearly all of it loading, and the secondary had the right bytes. By reading, an owner stores such blocks one after another, and no timeout starts the blob again. |
| 149 racing requests for directories got 500. | Not reproduced as a fault, in one run: of 2,701 racing creates, renames and deletes, seven got the 500 that [says a conflict arose halfway](../../docs/reference/data-lake.md#what-is-not-atomic). None took over 10 s, and no name was left both a file and a directory. |
| Quotas lag by 10 to 20 s. | Limit: [operations](../../docs/operations/maintain.md#set-a-quota) |
| A blob is limited to a few hundred GiB. | Limit: [compatibility](../../docs/reference/api.md#blob) |
| `strake status --json` once printed nothing. | Not reproduced. By reading, it prints one line on standard error and fails if most coordinators are silent for 3 s, none leads for 12 s, or the managers do not answer in 10 s. None of its numbers can be one that JSON lacks. |
| A paused coordinator once ended without a word. | Not reproduced, and [still unexplained](../bugs-found.md). By reading, `strake up`, `strake chaos` and the harnesses signal only their own children, or the process that holds the lock on a pid file at that moment. None acts on an old process ID. |

## Security

| what | outcome |
| --- | --- |
| A web page could reach a `strake up` cluster. | Fixed: [rebound-host](rebound-host.md) |
| A node's certificate is the whole cluster; clients trust a removed one; the operator's key and the authority's cannot be replaced. | Limit: [SECURITY.md](../../SECURITY.md#what-it-does-not) |
| Data on disk is not encrypted; floods slow a port; the access log drops lines. | Limit: [SECURITY.md](../../SECURITY.md#what-it-does-not) |
| With `--no-tls` the cluster's ID is the only secret. | Limit: [SECURITY.md](../../SECURITY.md#weaker-modes) |
| Whoever has an account's key can switch soft delete off. | Limit: [operations](../../docs/operations/retention.md#keep-what-is-deleted) |
| Behind the recommended balancer, `sip` sees only the balancer's address. | Limit: [operations](../../docs/operations/deploy.md#azures-host-names) |

## Tests

| what | outcome |
| --- | --- |
| Tests that failed now and then, or had been made easier. | See [unsteady-tests](unsteady-tests.md). Those that it does not name were not examined. |
| [The table of mutations](../../docs/testing.md#mutations) did not list them all. | Fixed: it is now the output of one whole run, in which all were noticed. |
| The conformance suites' known failures. | Not examined. They were read once, and none is a wrong answer about data. |
