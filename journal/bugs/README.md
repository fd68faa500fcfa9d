# Bugs

Each file says how its bug showed, its cause, the fix and its tests, what the fix cost, and how it was then checked independently. Some end with a limit that is left.
What is open is among [the known issues](../../docs/known-issues.md). The tables are by subsystem, and within each the earlier searches come first.

[admitted-faults](admitted-faults.md) goes through everything else that was admitted, suspected or seen once, and [unsteady-tests](unsteady-tests.md) through the tests that failed now and then.
What the fixes cost together is recorded [from ee19a51](../first-fix-costs.md) and [from 4ec3250f](../fix-costs.md).

## Extents, disks and repair

| bug | what happened | state |
| --- | --- | --- |
| [unreadable-journal](unreadable-journal.md) | A journal segment that could not be opened at one start was deleted. | fixed |
| [descriptors](descriptors.md) | A moment without file descriptors failed every disk until an operator acted. | fixed |
| [empty-mount-point](empty-mount-point.md) | A disk that was not mounted was replaced by its mount point. | fixed |
| [hung-read](hung-read.md) | One hung disk stopped rows and queues for as long as it hung. | fixed |
| [dropped-disks](dropped-disks.md) | `strake up` dropped disks that had been listed by hand. | fixed |
| [hung-disk-at-start](hung-disk-at-start.md) | One disk that hung kept its node from starting. | fixed |
| [stream-small-things](stream-small-things.md) | Replicas that were wrongly counted as good, and a commit that never ended. | fixed |
| [swapped-disk](swapped-disk.md) | A replica counted as good though its disk had gone while it was being made. | fixed |
| [coding-fills-cluster](coding-fills-cluster.md) | Erasure coding filled disks that were two thirds full. | fixed |
| [compaction-fills-disks](compaction-fills-disks.md) | A compaction that kept failing filled every disk. | fixed |
| [overlap-blocks-repair](overlap-blocks-repair.md) | Repair and coding each waited for the other after a rack was lost. | fixed |
| [hung-target-stalls-repair](hung-target-stalls-repair.md) | A repair waited for a disk that was known to have failed. | fixed |
| [no-inodes-unnoticed](no-inodes-unnoticed.md) | A disk without free inodes failed every write, and the verdict never named it. | fixed |
| [verify-reads-cached-journal](verify-reads-cached-journal.md) | A verification read the page cache, and passed a damaged journal. | fixed |
| [copy-of-open-extent](copy-of-open-extent.md) | Copies of coded blobs could not be read while no coordinator led. | fixed |
| [data-dir-stays-a-disk](data-dir-stays-a-disk.md) | A data directory that was taken off the list of disks went on taking data. | fixed |
| [three-racks-lose-coded](three-racks-lose-coded.md) | The manual claimed that coded blobs survive the loss of three racks. | a false claim, withdrawn |
| [forgotten-damage](forgotten-damage.md) | Damage that had been found was forgotten when its node and the leader restarted. | fixed |
| [ignored-log-disk](ignored-log-disk.md) | A running node ignored a change of `log_disk` among the disks that it had. | fixed |
| [swap-drops-mirror](swap-drops-mirror.md) | Disks that were let go of together took the whole mirror with them. | fixed |
| [undone-disk-swap](undone-disk-swap.md) | After a swap of disks was undone, the verdict let a disk go that still had replicas. | fixed |
| [undrained-disk](undrained-disk.md) | The extents of a removed disk fell to two copies until they were repaired. | fixed |
| [failed-data-dir-stays](failed-data-dir-stays.md) | A data directory that took no writes could not be taken off the list of disks. | fixed |
| [emptying-fills-node](emptying-fills-node.md) | Emptying a disk filled its node, and stopped all writes. | fixed |
| [fresh-damage-forgotten](fresh-damage-forgotten.md) | Damage that a verification had just reported was forgotten in a restart. | fixed |
| [hung-data-dir-blocks-disks](hung-data-dir-blocks-disks.md) | A running node whose data directory hung took no new disk. | fixed |
| [log-disk-counts-as-room](log-disk-counts-as-room.md) | Emptying a disk filled a node that had a log disk, and writes got 503. | fixed |
| [stale-copy-drops-disk](stale-copy-drops-disk.md) | A disk was let go unemptied when an old copy of it was listed in its place. | fixed |
| [moves-leave-tiny-extents](moves-leave-tiny-extents.md) | Each move of a range left a tiny extent, which nothing ever joined with others. | fixed |
| [repair-stops-all-moves](repair-stops-all-moves.md) | Replacing one hard disk filled the SSDs. | open |
| [repair-insists-on-hard-disks](repair-insists-on-hard-disks.md) | Extents stayed at two copies beside an empty SSD. | open |
| [one-hard-disk-slows-repair](one-hard-disk-slows-repair.md) | A rack was repaired through one hard disk. | open |
| [full-hard-disks-stop-coding](full-hard-disks-stop-coding.md) | Nothing was coded when room was needed most. | open |
| [hard-disks-full-unreported](hard-disks-full-unreported.md) | The alert never fired in a larger cluster. | open |

## Ranges and failover

| bug | what happened | state |
| --- | --- | --- |
| [flush-stall](flush-stall.md) | A range refused writes for 15 s, waiting for a flush that nobody had started. | fixed |
| [late-visibility](late-visibility.md) | A write appeared after its 500, and after a read that said 404. | fixed |
| [slow-open](slow-open.md) | An open that took over 5 s was thrown away and begun again. | fixed |
| [unreachable-owner](unreachable-owner.md) | A front-end that could not reach an owner failed its range without end. | fixed |
| [three-racks](three-racks.md) | With three racks, one cut link stopped writes, and a lost rack stopped reads of its busy ranges. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [excused-owner](excused-owner.md) | An owner with a bad link was excused without limit when its load rose. | fixed, up to four faulty owners in a row |
| [upkeep-stall](upkeep-stall.md) | A backup, or two long compactions, stalled a busy range. | fixed |
| [first-range](first-range.md) | Losing the first range while no coordinator leads stops every front-end. | fixed |
| [large-root](large-root.md) | A root could grow too large to be committed. | fixed |
| [needless-move](needless-move.md) | On narrow links, a range moves again just after it has failed over. | fixed |
| [open-too-soon](open-too-soon.md) | A range was said to be open a moment before it served. | fixed |
| [tables-ahead](tables-ahead.md) | A root's tables could be ahead of its position in the log. | fixed |
| [long-log-loses-rows](long-log-loses-rows.md) | Rows that were logged after the first 2 GiB of an extent became unreadable. | fixed |
| [many-accounts-stop-range](many-accounts-stop-range.md) | A range with thousands of accounts took half a minute to open. | fixed |
| [busy-owner-limps](busy-owner-limps.md) | A sound owner whose link one key fills is called `limping`. | fixed |
| [lone-tail-stalls-failover](lone-tail-stalls-failover.md) | A range can stay closed for as long as its old owner's link loses large packets. | fixed |
| [narrow-owner-keeps-tail](narrow-owner-keeps-tail.md) | A range stayed closed for over 20 s after it had left an owner whose link was very narrow. | fixed |
| [narrow-owner-stays](narrow-owner-stays.md) | A range can take no write for over 10 s before it leaves an owner whose link is very narrow. | fixed |
| [resting-range-stays](resting-range-stays.md) | A range that had just been moved stayed with an owner that served a tenth of its load. | fixed |
| [pile-moves-stall](pile-moves-stall.md) | Ranges that had piled up on one node of a small cluster could wait for over 10 s to leave it. | fixed |
| [sweep-wakes-in-vain](sweep-wakes-in-vain.md) | With several loops, a request to a silent owner could sleep through its deadline. | fixed |
| [diluted-flush](diluted-flush.md) | Compactions and repairs took part of a flush's third of a full link. | fixed |

## Coordinators and recovery

| bug | what happened | state |
| --- | --- | --- |
| [empty-cluster](empty-cluster.md) | Coordinators on empty directories founded a second cluster, which took over the real disks. | fixed |
| [rebuild-advice](rebuild-advice.md) | A rebuild told the operator to empty disks that held the only copies. | fixed |
| [forgotten-nodes](forgotten-nodes.md) | `cluster.json` lost nodes, and a rebuild then went back in time. | fixed |
| [mirror-behind](mirror-behind.md) | Three ways in which a rebuild lost acknowledged writes. | fixed |
| [blocked-log](blocked-log.md) | A leader whose log blocked kept the lead, and nothing failed over. | fixed |
| [lost-coordinators](lost-coordinators.md) | Some nodes never found new coordinators, and a recovery used an epoch twice. | fixed |
| [sick-leader](sick-leader.md) | A leader that lost jumbo frames, or had a slow disk, kept the lead. | fixed |
| [etcd-exit](etcd-exit.md) | A coordinator's process ended if etcd could not make a file, or met a damaged page. | fixed |
| [forgotten-names](forgotten-names.md) | After a forced recovery or a forced seal, writes were acknowledged into a container that did not exist. | fixed |
| [restart-needs-dns](restart-needs-dns.md) | A node that restarted while DNS was down could not rejoin. | open |
| [moved-log](moved-log.md) | After a recovery, a forced seal emptied a log that had whole copies on other nodes. | fixed |
| [no-leader](no-leader.md) | With no leader, the collector ended a range's last blob extent, and spares were missing, stale or all on one dead node. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [starved-leader-blames-owners](starved-leader-blames-owners.md) | Under leaders with starved links, sound owners are failed over, and writes wait for over 40 s, in the simulation. | **open** |
| [patient-leader](patient-leader.md) | After several changes of leader, a slow one kept the lead, and a split took over 10 s. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [small-quorum](small-quorum.md) | Nobody led while the quorum needed a leader that lost large packets, nor for 99 s after that ended. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [rebuild-misses-node](rebuild-misses-node.md) | A rebuild lost writes without asking for `--accept-data-loss`. | fixed |
| [rebuild-waits-in-silence](rebuild-waits-in-silence.md) | A rebuild waited for five minutes without a word. | fixed |
| [forgotten-order](forgotten-order.md) | A rebuild forgot an order that had just been confirmed. | fixed |
| [given-up-deleted](given-up-deleted.md) | A replica that a forced seal had given up was deleted unasked after a second recovery. | fixed |
| [rebuild-old-disk](rebuild-old-disk.md) | A rebuild could lose writes unasked when a rack was missing and another disk was old. | fixed |
| [recovery-keeps-hollow-blobs](recovery-keeps-hollow-blobs.md) | A forced recovery kept blobs whose bytes it had forgotten, and the writes after them. | fixed |
| [recovery-old-owner](recovery-old-owner.md) | An old owner acknowledged writes after a forced recovery, and they were lost. | fixed |
| [recovery-unlinks-copy](recovery-unlinks-copy.md) | A copy that had survived a forced recovery lost its bytes when its source was deleted. | fixed |
| [slow-rejoin](slow-rejoin.md) | A coordinator never rejoined if its state took over a minute to copy. | fixed |
| [stale-front-end](stale-front-end.md) | A front-end that ran through two separate recoveries kept calling a lost leader. | fixed |
| [written-off-disk](written-off-disk.md) | A rebuild that read only nodes which had been written off went back in time, and asked nothing. | fixed |
| [outdated-leader-closes-ranges](outdated-leader-closes-ranges.md) | Coordinators that come back from old copies stop ranges that were serving. | fixed |
| [rebuild-wants-removed-node](rebuild-wants-removed-node.md) | A rebuild asked for a removed node that had been a coordinator too. | fixed |
| [restarted-coordinator-takes-lead](restarted-coordinator-takes-lead.md) | With one node down, each restart of a follower deposed the leader. | fixed |
| [rebuild-trusts-emptied-ssd](rebuild-trusts-emptied-ssd.md) | A rebuild took a node with an emptied SSD for one that it had read in full. | fixed |

## Clocks, pauses, timers and expiry

| bug | what happened | state |
| --- | --- | --- |
| [wrong-clock](wrong-clock.md) | One machine's clock, or all clocks for three seconds, set the time for good. | fixed |
| [stale-expiry](stale-expiry.md) | An expiry rule went on deleting after its removal. | fixed |
| [suspended-owner](suspended-owner.md) | An owner whose machine was suspended served stale reads as it woke. | fixed |
| [lapsed-lease](lapsed-lease.md) | A read showed a lease as over, and its holder's write appeared afterwards. | fixed |
| [proxied-write](proxied-write.md) | Behind the recommended HAProxy, an abandoned write overwrote a later one. | fixed; the rest is an assumption |
| [pipelined-write](pipelined-write.md) | An abandoned write came back if a read went ahead of it on its connection. | fixed |
| [suspended-write](suspended-write.md) | A front-end that woke from a suspension sent an old write as a young one. | fixed, under one assumption |
| [longer-rule-expires-rows](longer-rule-expires-rows.md) | Lengthening a rule after a step of the calendar deleted new rows. | fixed |
| [rows-expire-early](rows-expire-early.md) | A calendar that was put right made a rule delete rows early. | fixed |
| [restore-expires-rows](restore-expires-rows.md) | A restore after a step of the calendar deleted rows early. | fixed |
| [early-timer](early-timer.md) | A message came back 0.4 s early. | fixed |
| [early-clock-accept](early-clock-accept.md) | `strake clock accept` returned before the servers had the new calendar. | fixed |
| [merge-ends-timers](merge-ends-timers.md) | A merge just after an outage ended leases and messages early. | fixed |
| [overdue-write](overdue-write.md) | An owner that had been paused with its clocks took one overdue write for each partition key. | fixed |
| [rule-deletes-fresh-appends](rule-deletes-fresh-appends.md) | An expiry rule deleted a file with appends that had just been acknowledged. | fixed |
| [rules-delete-nothing](rules-delete-nothing.md) | At format 8, expiry rules deleted no blobs. | fixed |
| [unseen-pause](unseen-pause.md) | A pause of every machine went unseen, though their wall clocks showed it. | fixed |
| [lagging-owner-ends-timeout](lagging-owner-ends-timeout.md) | Behind a link that was slow one way, a hidden message was delivered again early. | fixed |
| [expiry-deletes-eight](expiry-deletes-eight.md) | An expiry rule deleted eight blobs at a time in the whole cluster, and a new leader began again. | fixed |
| [removed-rule-returns](removed-rule-returns.md) | A recovery brought back a removed rule, which deleted blobs. | fixed |
| [old-release-frees-held-rule](old-release-frees-held-rule.md) | A command of 0.9.0 put a held rule in force again. | fixed before its release |
| [stalled-notice-stays](stalled-notice-stays.md) | The status called a rule stalled after its container had gone. | fixed before its release |
| [kept-blobs-never-cooled](kept-blobs-never-cooled.md) | A blob that a rule could not delete was never cooled either. | fixed |
| [cooling-stops-expiry](cooling-stops-expiry.md) | A rule stopped deleting just when the cluster was full. | fixed |

## Overload, memory, quotas and space

| bug | what happened | state |
| --- | --- | --- |
| [memory](memory.md) | Requests for large answers, or thousands for small ones, took a node past its budget. | fixed |
| [full-cluster](full-cluster.md) | Deleting blobs freed nothing, and with a log disk a full cluster was called healthy. | **a part is open** |
| [handshake-collapse](handshake-collapse.md) | After a restart, a crowd's TLS handshakes kept a front-end from ever serving it. | fixed |
| [batch-crowd](batch-crowd.md) | Requests that each held some memory, and needed more, refused or waited for each other. | fixed |
| [busy-code](busy-code.md) | Two refusals were sent as 503 under codes that no document names. | fixed |
| [crowded-owner](crowded-owner.md) | A crowd that wrote through many front-ends kept one range out of service. | fixed |
| [full-windows](full-windows.md) | A node refused the logs of many busy servers, and some then stopped for over 10 s. | fixed |
| [kept-garbage](kept-garbage.md) | A range that had changed hands freed no blob extent for 35 s. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [late-answer](late-answer.md) | A front-end that was short of processors or memory answered small requests after more than 10 s. | fixed |
| [late-quota](late-quota.md) | A quota did not take hold, or lost its hold, while ranges changed hands. | fixed |
| [many-nodes](many-nodes.md) | On 600 starved nodes, a small request was refused at every try for over 10 s. | fixed |
| [uneven-credit](uneven-credit.md) | With hundreds of front-ends, an account gets less than its share of a saturated owner. | fixed |
| [jitter-holds-requests](jitter-holds-requests.md) | Jitter holds requests for over a second at an owner that has room, in a model. | open |
| [slow-syncs-starve-range](slow-syncs-starve-range.md) | A range served a few percent of its load once syncs took 0.1 s. | fixed |
| [starved-upload](starved-upload.md) | In a crowd, an upload was refused for minutes while later ones were served. | fixed |
| [narrowed-split](narrowed-split.md) | A surge's writes wait for over 10 s if its owner's link narrows during the split. | fixed |
| [format6-overload](format6-overload.md) | At format 6, an overloaded range serves little and keeps failing over. | fixed |
| [late-stamp-wait](late-stamp-wait.md) | A read of a row was answered after 10.5 s. | fixed |
| [late-small-download](late-small-download.md) | A read of a few hundred bytes was answered after up to 31 s. | fixed |
| [searches-starve-neighbour](searches-starve-neighbour.md) | One account's searches by tags stopped another account for up to 16 s. | fixed |
| [lone-role-memory](lone-role-memory.md) | A node that was only a front-end took several times its budget. | fixed |
| [coded-reads-memory](coded-reads-memory.md) | Reads of coded blobs took a node past twice its budget. | fixed |
| [fan-out-memory](fan-out-memory.md) | Searches by tags took a node past its memory budget. | fixed |
| [crowd-starves-uploads](crowd-starves-uploads.md) | A crowd of uploads to one blob held up uploads to other ranges. | fixed |
| [slow-crowd-refuses-small](slow-crowd-refuses-small.md) | Thousands of slow uploads make a small front-end refuse their account's other requests. | fixed |
| [flood-passes-budget](flood-passes-budget.md) | A flood of large rows takes a small node far past its memory budget. | **open** |
| [collector-memory](collector-memory.md) | The scan of a large range of small blobs took memory outside the node's budget. | fixed |
| [deputy-lacks-map](deputy-lacks-map.md) | No quota held without a leader, if the accounts' range had just moved. | fixed |
| [busy-links](busy-links.md) | Writes wait for over 10 s when all links are nearly full. | **a part is open** |
| [deputy-misjudges-room](deputy-misjudges-room.md) | While no coordinator leads, the largest account can take the last of the space. | fixed |
| [outage-fills-account](outage-fills-account.md) | An outage gave a nearly empty account 403 for its writes. | fixed |
| [slow-downloads-fill-kernel](slow-downloads-fill-kernel.md) | Thousands of slow downloads used up the kernel's memory for TCP, and delayed small uploads. | fixed |
| [commands-pass-fair-queue](commands-pass-fair-queue.md) | One account's costly queries made another's write time out. | fixed |
| [full-disk-stops-leaderless-writes](full-disk-stops-leaderless-writes.md) | While no coordinator leads, one account can fill a disk and stop the others' writes. | not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [crawling-uploads-block-others](crawling-uploads-block-others.md) | Two hundred uploads that began together and then crawled shut out all others of over 256 KiB. | fixed |
| [stalled-small-body](stalled-small-body.md) | An upload of 8 to 16 KiB whose body stalled for over 7 s got 503. | fixed |
| [collector-moves-four](collector-moves-four.md) | A server moved four blobs at a time, so garbage came 37 times as fast as it went. | fixed |
| [cold-flush](cold-flush.md) | A flush that waited for filters which were not cached stopped a server's writes for over 10 s. | fixed |
| [cold-writes](cold-writes.md) | Writes that waited for tables shrank their range's credit, and others then waited for over 20 s. | fixed, unless each waits for over half a second |
| [row-deletes-wedge-full-cluster](row-deletes-wedge-full-cluster.md) | Deleting rows took the last byte of a full cluster. | open |
| [emptied-account-stays-over-quota](emptied-account-stays-over-quota.md) | An account that had deleted everything stayed over its quota. | open |
| [deleted-table-stays-charged](deleted-table-stays-charged.md) | A deleted table counted against its quota for five minutes. | open |
| [rows-delay-blob-collection](rows-delay-blob-collection.md) | Overwritten blobs filled the disks beside a large table. | open |
| [rewrite-wants-four-copies](rewrite-wants-four-copies.md) | Encryption was refused in spite of the documented room. | open |
| [slow-downloads-block-small-reads](slow-downloads-block-small-reads.md) | Slow downloads got every small read refused. | open |
| [scans-pass-budget](scans-pass-budget.md) | Scans took a node to twice its memory budget. | open |
| [waiting-rows-keep-buffers](waiting-rows-keep-buffers.md) | Waiting writes kept buffers that no pool counted. | fixed |
| [shedding-starves-larger-requests](shedding-starves-larger-requests.md) | Larger requests were refused for as long as a crowd lasted. | fixed |
| [crowd-completes-no-upload](crowd-completes-no-upload.md) | No upload of a crowd ended. | fixed for fast clients |
| [paced-crowd-passes-gate](paced-crowd-passes-gate.md) | A crowd of uploads at 1 MB/s each advances together, and many get 503 halfway. | open |
| [crowd-overflows-accept-queue](crowd-overflows-accept-queue.md) | Requests waited for 30 s in the kernel. | fixed |
| [impatient-crowd-collapses](impatient-crowd-collapses.md) | Clients that give up and dial again leave a front-end no time to serve them. | open |

## Blobs

| bug | what happened | state |
| --- | --- | --- |
| [self-copy](self-copy.md) | A copy of a blob onto itself undid an acknowledged write. | fixed |
| [late-protection](late-protection.md) | Soft delete was confirmed before it was in force. | fixed |
| [batch-path](batch-path.md) | In a container with its account's name, a batch deleted another blob. | fixed |
| [small-answers](small-answers.md) | Requests that succeeded, and did something other than what they said. | fixed |
| [small-hangs](small-hangs.md) | Four requests that waited too long, or failed when they need not. | a part is not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [empty-etag](empty-etag.md) | A write with an empty `If-Match` or `x-ms-if-tags` was unconditional. | fixed |
| [skipped-checks](skipped-checks.md) | A date in another zone, a delete of uncommitted blocks and a copy of tags each passed a check that should have stopped them. | fixed |
| [twin-blocks](twin-blocks.md) | Two blocks could have one ID, and a commit then took one for the other. | fixed |
| [untrue-listings](untrue-listings.md) | A listing with an odd prefix ended early, and a search by tags could list a container. | fixed |
| [listing-misses-prefix](listing-misses-prefix.md) | A paged listing missed a prefix that was never empty. | fixed |
| [listing-misses-version](listing-misses-version.md) | A paged listing missed a version that existed throughout. | fixed |
| [overwrite-ignores-tier](overwrite-ignores-tier.md) | An upload replaced an archived blob, or not, according to its size. | fixed |
| [copy-under-finite-lease](copy-under-finite-lease.md) | A copy succeeded under a finite lease. | fixed |
| [write-back-changes-retention](write-back-changes-retention.md) | Writing back the service's properties lengthened soft delete. | fixed |
| [not-modified-headers](not-modified-headers.md) | A 304 lacked the blob's `Cache-Control`. | fixed |
| [snapshots-refuse-delete](snapshots-refuse-delete.md) | A blob with 2,200 snapshots could not be deleted with them. | fixed |
| [archive-to-archive](archive-to-archive.md) | An archived blob could be copied into the Archive tier. | fixed |
| [empty-lease-id](empty-lease-id.md) | A write with an empty lease ID replaced the work of the lease's successor. | fixed |
| [refused-delete-takes-snapshots](refused-delete-takes-snapshots.md) | An SDK reported a blob's delete as refused, with two fifths of its snapshots gone. | fixed |
| [second-page](second-page.md) | Python's SDK got 400 for the second page of a listing. | fixed |
| [half-deleted-snapshots](half-deleted-snapshots.md) | A crash left a blob with only some of its snapshots. | fixed |
| [json-delete-misrouted](json-delete-misrouted.md) | At a path-style address, a delete by JavaScript's Blob SDK removed the blob and then threw. | fixed |
| [prefix-missed-across-ranges](prefix-missed-across-ranges.md) | A listing or a look-up could miss a prefix whose blobs were replaced while it was searched. | fixed |
| [listing-never-ends](listing-never-ends.md) | A listing by the older .NET SDKs never ended. | fixed |
| [dotnet-batches](dotnet-batches.md) | The current .NET SDK's blob batches got 400, and version 11 could not read a refusal in one. | fixed |
| [trigger-cannot-start](trigger-cannot-start.md) | A blob trigger of Azure Functions could not start. | fixed |
| [staged-blob-has-no-lease](staged-blob-has-no-lease.md) | A blob that had only uncommitted blocks could not be leased. | fixed |
| [large-blob-refused](large-blob-refused.md) | A block blob ended at about 800 GiB, or 87 GiB beside a crowd, and only its commit said so. | fixed |
| [cleared-copy-loses-pages](cleared-copy-loses-pages.md) | Two versions of a copied page blob shared their pages, and deleting one destroyed the other. | fixed |
| [long-commit-overwrites](long-commit-overwrites.md) | A large commit, copy or rename that had been given up on overwrote a much later write. | fixed |
| [whole-read-gets-416](whole-read-gets-416.md) | A read with no range got 416. | fixed |
| [short-block](short-block.md) | An uncommitted block that a restore by 0.8.0 had shortened commits short. | open |
| [cpp-sdk-garbles-refusal](cpp-sdk-garbles-refusal.md) | A needless `100 Continue` made Microsoft's C++ SDK throw. | fixed |
| [long-block-list-gets-413](long-block-list-gets-413.md) | A block list of over 8 MiB got 413, and not Azure's error. | fixed |
| [snapshots-never-deleted](snapshots-never-deleted.md) | A blob with thousands of long snapshots could not be deleted. | fixed |
| [listing-starved-by-upload](listing-starved-by-upload.md) | A very large blob's blocks could not be listed while more arrived. | fixed |
| [leased-create-gets-500](leased-create-gets-500.md) | A Data Lake create that a lease refused got 500, and left directories. | fixed |
| [steps-forgotten](steps-forgotten.md) | Some requests were refused for a blob of very many pieces, and an import of one timed out. | fixed |
| [refused-rename-stops-copy](refused-rename-stops-copy.md) | A rename that gets 404 has a long copy to that name refused. | fixed |
| [retention-shows-extra-day](retention-shows-extra-day.md) | A blob that had just been deleted could show one more day of retention. | fixed |

## Tables, queues and the catalog

| bug | what happened | state |
| --- | --- | --- |
| [delete-after-500](delete-after-500.md) | A delete of a table or a container that had failed destroyed later writes. | fixed |
| [empty-message-id](empty-message-id.md) | A delete of a message with an empty ID cleared its queue. | fixed |
| [half-read-xml](half-read-xml.md) | A message whose text was unescaped XML was stored empty, and other documents were read in part. | fixed |
| [unquoted-filter-value](unquoted-filter-value.md) | A filter with an unquoted value got 200 and the wrong rows. | fixed |
| [cleared-queues-fill-range](cleared-queues-fill-range.md) | Clearing many queues made a small range call itself full. | fixed |
| [short-receive](short-receive.md) | A receive returned one of ten visible messages. | fixed |
| [reused-ids](reused-ids.md) | Message IDs repeated after a command that accepts a loss. | fixed |
| [table-answers-differ](table-answers-differ.md) | A filter with a bare key got an empty page, and two refusals had other codes than Azure's. | fixed |
| [starved-by-deletes](starved-by-deletes.md) | A stream of deletes of one container made writes to another fail with 503. | fixed |

## Data Lake and renames

| bug | what happened | state |
| --- | --- | --- |
| [refused-append](refused-append.md) | A Data Lake append replaced bytes that had been acknowledged, even if it was refused. | fixed |
| [half-rename](half-rename.md) | A directory's rename answered 201 with most of its files unmoved. | fixed |
| [cpp-sdk-hangs](cpp-sdk-hangs.md) | Microsoft's SDK for C++ hangs on a long rename or delete, and then sends it again. | fixed |
| [nginx-hangs-after-interim](nginx-hangs-after-interim.md) | Behind nginx, the request after a long one got no answer. | fixed |
| [rename-race](rename-race.md) | A rename did not exclude other requests, and a name could become both a file and a directory. | fixed |
| [empty-segment](empty-segment.md) | A Data Lake path with two slashes in a row was created, and its directory did not list it. | fixed |
| [false-empty](false-empty.md) | A delete of a directory that a rename was filling succeeded, and left its files. | fixed |
| [foreign-continuation](foreign-continuation.md) | A recursive delete or a rename took a listing's continuation, and skipped files. | fixed |
| [ignored-options](ignored-options.md) | A listing of deleted paths showed the live ones, and some conditions were not tested. | fixed |
| [refused-halfway](refused-halfway.md) | A directory's rename or delete was reported as refused, with most of its files gone. | fixed |
| [unmarked-directory](unmarked-directory.md) | Setting a directory's metadata made it a file, and its delete or rename then left its files. | fixed |
| [stuck-rename](stuck-rename.md) | A file with many uncommitted blocks left its directory half renamed for good. | fixed |
| [versioned-flushes](versioned-flushes.md) | With versioning, what a file stored grew with the square of its flushes. | fixed |
| [delete-overtakes-rename](delete-overtakes-rename.md) | A recursive delete destroyed the files of a rename that had begun. | fixed |
| [paused-delete-takes-successor](paused-delete-takes-successor.md) | A recursive delete resumed, and deleted the directory that had taken its name. | fixed |
| [delete-takes-other-blob](delete-takes-other-blob.md) | Deleting the missing blob `/a` deleted `a`. | fixed |
| [second-rename-wins-too](second-rename-wins-too.md) | Two renames of one directory both succeeded, each with some of its files. | fixed |
| [begun-rename-overtaken](begun-rename-overtaken.md) | A second rename took the source of one that had begun. | fixed |
| [walk-misses-file](walk-misses-file.md) | A directory's rename or delete succeeded, and left a file behind. | fixed |
| [lake-listing-misses-directory](lake-listing-misses-directory.md) | A paged Data Lake listing missed a directory that had just been marked. | fixed |
| [refused-with-effects](refused-with-effects.md) | A Data Lake create that was refused raised events. | fixed |
| [unlisted-names](unlisted-names.md) | A Data Lake listing lacked one name, and gave a false one for another. | fixed |
| [written-file-moved](written-file-moved.md) | A rename that was finished later moved a file that had been written since. | fixed |
| [append-never-flushed](append-never-flushed.md) | Appends past a file's limit were acknowledged, and could never be flushed. | fixed |
| [claim-blocks-quota-delete](claim-blocks-quota-delete.md) | An account over its quota could not delete a directory that held an unfinished rename. | fixed |
| [late-write-moved](late-write-moved.md) | A file that was written just after a rename's 500 was moved with the rest. | fixed |
| [merge-over-quota](merge-over-quota.md) | A rename in an account over its quota got 500, and replaced a file once the quota was raised. | fixed |
| [orphan-snapshot-conflict](orphan-snapshot-conflict.md) | A rename was refused because of a file that did not exist. | fixed |
| [paused-delete-takes-appends](paused-delete-takes-appends.md) | A delete that had lost its lock took a file that had been appended to since. | fixed |
| [python-rename-refused](python-rename-refused.md) | Every rename from Python's Data Lake SDK got 400. | fixed |
| [rename-again](rename-again.md) | A file that a client had deleted came back after an outage of over a day. | fixed |
| [rename-both-names](rename-both-names.md) | A file lost both its names when a client deleted one of them during a rename. | fixed |
| [rename-chain-doubles-file](rename-chain-doubles-file.md) | A file kept two names when the new name of an interrupted rename was renamed. | fixed |
| [rename-given-up](rename-given-up.md) | A rename that had begun was never finished. | fixed |
| [rename-undoes-undelete](rename-undoes-undelete.md) | A rename that was finished later deleted a file that had been undeleted since. | fixed |
| [retaining-flush-refused](retaining-flush-refused.md) | A flush that kept later appends got 409 well before 50,000 appends. | fixed |
| [second-pass-replaces-file](second-pass-replaces-file.md) | A directory's rename replaced a file that it had moved itself. | fixed |
| [slow-lookup](slow-lookup.md) | A directory with no mark could not be found behind very many deleted files. | fixed |
| [alias-takes-plain-blob](alias-takes-plain-blob.md) | Requests for `/a` took an empty blob `a` that only the Blob API had written. | fixed |
| [suspended-rename-cancels-merge](suspended-rename-cancels-merge.md) | A suspended rename went on, and cancelled an interrupted merge into its source. | fixed |
| [rename-keeps-creation](rename-keeps-creation.md) | A file that is renamed onto another gets that one's creation time. | fixed |
| [merge-refuses-held-file](merge-refuses-held-file.md) | With versioning, a directory's rename is refused if it would replace a file that has a legal hold. | fixed |
| [first-lookup-refused](first-lookup-refused.md) | The first look-ups of a directory behind millions of deleted files get 503. | not fixed: [a limit](../../docs/guarantees.md#where-the-promises-end) |
| [retaining-flush-drops-append](retaining-flush-drops-append.md) | Past a file's limit, a flush dropped an append that it was to retain. | fixed |
| [file-loses-alias](file-loses-alias.md) | A Data Lake path no longer answered to `/NAME` after an import, or with an MD5. | fixed |
| [old-blob-has-alias](old-blob-has-alias.md) | Requests for `/a` could take a plain blob `a` from before format 8. | fixed |
| [exclusive-retry-refused](exclusive-retry-refused.md) | The retry of an interrupted rename with `If-None-Match: *` got 409, and the rename was then finished. | fixed |
| [create-only-retry-refused](create-only-retry-refused.md) | The retry of a file's rename got 403 if its signature could not replace files, though the rename had begun. | fixed |
| [expiry-strands-rename](expiry-strands-rename.md) | A rule's deletes stopped a rename for good. | fixed |
| [cooling-strands-rename](cooling-strands-rename.md) | A rule's change of tier stopped a rename for good. | fixed |
| [long-rename-enters-new-directory](long-rename-enters-new-directory.md) | A long rename lands in the successor of a directory that had no mark. | fixed |
| [expiry-strands-suspended-rename](expiry-strands-suspended-rename.md) | A rule deleted the mark that a suspended rename was merging into, and a file stayed behind for good. | fixed |

## Events and the change feed

| bug | what happened | state |
| --- | --- | --- |
| [feed-last-hour-unread](feed-last-hour-unread.md) | The JavaScript reader got none of a quiet account's last changes. | fixed |
| [unsubscribe-keeps-backlog](unsubscribe-keeps-backlog.md) | A new subscription got the events of a removed one. | fixed |
| [feed-off-false-refusal](feed-off-false-refusal.md) | A delete was refused because of a feed that was off. | fixed |
| [feed-keep-strands-reader](feed-keep-strands-reader.md) | A reader that had read the whole change feed got no later change. | fixed |
| [feed-reader-stranded](feed-reader-stranded.md) | A reader that stays away for longer than the feed is kept gets nothing, and no error. | fixed |
| [feed-misses-history](feed-misses-history.md) | Snapshots were deleted and undeleted with no record in the change feed. | fixed |
| [finished-rename-events](finished-rename-events.md) | The events of a rename that was finished later called it a copy and a delete. | fixed |
| [feed-repeats-change](feed-repeats-change.md) | The change feed had a change twice after a failure of over an hour, or after a restore. | fixed |
| [withdrawn-webhook-served](withdrawn-webhook-served.md) | A withdrawn webhook got the events of a closed account. | fixed |

## Keys, tokens and access

| bug | what happened | state |
| --- | --- | --- |
| [signature-fields](signature-fields.md) | Line feeds in a signed value turned a narrow signature into a wide one. | fixed; the rest is an assumption |
| [revocation](revocation.md) | A dead node could not be removed, and what had been revoked went on working. | fixed |
| [deleted-account](deleted-account.md) | A deleted account took writes, and its name was then lost. | fixed |
| [rebound-host](rebound-host.md) | A web page could read and write a `strake up` cluster. | fixed |
| [row-bound](row-bound.md) | A table's signature that bounded only row keys granted the whole table. | fixed |
| [unknown-account](unknown-account.md) | A public blob got 403 from a front-end that had just started, or in a new account. | fixed |
| [fresh-signature](fresh-signature.md) | A signature that started in the present second got 403. | fixed |
| [key-comes-back](key-comes-back.md) | A replaced key worked again after a forced recovery. | fixed |
| [replaced-issuer-key](replaced-issuer-key.md) | A replaced key of an issuer went on admitting requests. | fixed |
| [webhook-secret-logged](webhook-secret-logged.md) | A webhook's password was in every coordinator's log. | fixed |
| [delegation-keeps-group](delegation-keeps-group.md) | Someone who had left a group kept its roles for up to seven days. | fixed |
| [accounts-outgrow-reply](accounts-outgrow-reply.md) | No account could be read once all their rows passed 32 MiB. | fixed |
| [token-rename-refused](token-rename-refused.md) | A rename that a role allowed got 403. | fixed |
| [log-hides-the-key](log-hides-the-key.md) | The access log did not say which key had been refused. | fixed |
| [account-probe](account-probe.md) | The time of a refusal told a stranger whether an account exists. | claim withdrawn |
| [ignored-key-edit](ignored-key-edit.md) | Replacing a key in `node.toml` left the old one working. | fixed |
| [key-edit-not-undone](key-edit-not-undone.md) | One start of one node with a wrong key locked out an account's clients for good. | fixed |
| [recovery-orphans-grants](recovery-orphans-grants.md) | A forced recovery removed an issuer, and left its grants to the next of that name. | fixed |
| [recovery-replaces-sound-key](recovery-replaces-sound-key.md) | A forced recovery ended a configured key that nobody had replaced. | fixed |
| [stand-in-key-outlives-removal](stand-in-key-outlives-removal.md) | A key on a removed node's disk went on working after `node remove --rotate-keys`. | fixed |
| [unlisted-account](unlisted-account.md) | `strake account list` left out accounts that only `node.toml` named. | fixed |
| [many-configured-accounts](many-configured-accounts.md) | A front-end with 1,000 accounts in its file served nothing for 37 s after a start. | fixed |
| [old-file-revives-key](old-file-revives-key.md) | One start of a front-end with an old `node.toml` brought a replaced key back for the whole cluster. | fixed |
| [rules-come-back](rules-come-back.md) | A forced recovery brought back stored access policies and public access that had been withdrawn. | fixed |
| [recovery-revives-group](recovery-revives-group.md) | A forced recovery gave a delegation key back a group that its holder had left. | fixed |
| [earlier-token-prevails](earlier-token-prevails.md) | An earlier token changed a membership after a later one had been seen. | fixed |
| [added-key-ignored](added-key-ignored.md) | A second key that was added to every `node.toml` admitted nobody. | fixed |
| [stray-signature-logged](stray-signature-logged.md) | The access log held a signature that a client had joined on by mistake. | fixed |
| [escaped-signature-logged](escaped-signature-logged.md) | The access log held a signature that had been escaped twice. | fixed |
| [token-misses-new-note](token-misses-new-note.md) | A token that lacks a group does not take it from a delegation key that is under 3 s old. | fixed |
| [hung-label-keeps-old-keys](hung-label-keeps-old-keys.md) | A node whose `data_dir` hung went on accepting the keys of removed nodes. | fixed |
| [forgotten-withdrawal](forgotten-withdrawal.md) | A forced recovery brought withdrawn access back if no front-end remembered it. | fixed |
| [removed-node-holds-key](removed-node-holds-key.md) | No key admits anybody if an edit of `node.toml` is undone after a node's removal. | fixed |
| [moved-key-refused](moved-key-refused.md) | A configured key that changes its place in `node.toml` can be refused until every front-end has restarted. | fixed |
| [one-lost-write-ends-all-rules](one-lost-write-ends-all-rules.md) | A recovery that loses one change to an account's rules can remove all its public access and stored policies. | fixed |
| [correct-signature-refused](correct-signature-refused.md) | Three correct forms of a shared key's signature got 403. | fixed |
| [no-challenge](no-challenge.md) | A request without credentials got 403, where Azure asks for a token. | fixed |
| [unneeded-part-spoils-token](unneeded-part-spoils-token.md) | A part that Strake does not need spoiled a token or an issuer's key. | fixed |
| [forgotten-key-stops-nodes](forgotten-key-stops-nodes.md) | After a loss had taken a rotation, no node of `strake up` would start. | fixed |
| [access-out-of-reach](access-out-of-reach.md) | A range or a secondary that is cut off, or a file that cannot be written, keeps access that has been withdrawn. | no fix is possible |
| [rebuild-closes-later-upgrade](rebuild-closes-later-upgrade.md) | A second try at an upgrade closed every account, under a healthy verdict. | fixed |
| [renewal-strikes-later-account](renewal-strikes-later-account.md) | A renewal replaced the keys of an account that 0.8.0 had created after it. | fixed |
| [lost-key-blocks-reads](lost-key-blocks-reads.md) | One unknown key in a file stopped all reads after a recovery. | fixed |
| [unlisted-holder-admits-old-key](unlisted-holder-admits-old-key.md) | A replaced key could return while a front-end that had the later one was down. | fixed |
| [key-beside-data](key-beside-data.md) | The package kept the master key among the data, and a key inside a data directory was accepted. | fixed |
| [slow-apply-revives-key](slow-apply-revives-key.md) | A slow `strake apply` brought back a key that had been replaced meanwhile. | fixed |
| [chart-secret-shadows-key](chart-secret-shadows-key.md) | In the chart, a Secret with a file called `key1` gave the first account another account's key. | fixed |
| [rotation-revives-old-key](rotation-revives-old-key.md) | A rotation took a replaced master key for a new one. | fixed |
| [refused-rotation-drops-key](refused-rotation-drops-key.md) | A refused rotation dropped the master key in use, and later nobody could lead. | fixed |
| [replacement-gets-master-key](replacement-gets-master-key.md) | `coordinator replace` copied the master key beside the data, though it was kept elsewhere. | fixed |
| [mistyped-secret-is-token](mistyped-secret-is-token.md) | `File:admin-token` became the admin token. | fixed |
| [apply-drops-other-case](apply-drops-other-case.md) | `[[Accounts]]` in a declared file dropped the accounts above it. | fixed |
| [rebuild-ends-rotation](rebuild-ends-rotation.md) | After a rebuild, no master key could be replaced, and a restarted coordinator could lack the key. No release had this. | fixed |
| [pasted-space-misnamed](pasted-space-misnamed.md) | An error named a character that was not in the file. | fixed |
| [key-command-with-agent](key-command-with-agent.md) | A key command that had succeeded stopped the coordinator. | fixed |

## Import, and copies from outside

| bug | what happened | state |
| --- | --- | --- |
| [running-pass-after-final](running-pass-after-final.md) | A slow pass of an import outlived the final one, and undid clients' writes. | fixed |
| [import-undoes-writes](import-undoes-writes.md) | A later pass of an import undid clients' writes. | fixed |
| [restore-misleads-import](restore-misleads-import.md) | After a restore, an import deleted clients' rows. | fixed |
| [import-azurite-snapshots](import-azurite-snapshots.md) | An import copied one snapshot of five, and said that both sides agreed. | fixed |
| [import-stale-blocks](import-stale-blocks.md) | A pass of an import left old blocks for a client to commit. | fixed |
| [import-mixes-blocks](import-mixes-blocks.md) | Two passes of an import mixed two states of a blob. | fixed |
| [outside-copy-drops-blocks](outside-copy-drops-blocks.md) | A copy from outside had no blocks, so a client that added one wiped the blob. | fixed |
| [import-blocklist-without-etag](import-blocklist-without-etag.md) | An import copied no blob that had been put whole, from a source that followed Azure's reference. | fixed |
| [import-leftover-blocks](import-leftover-blocks.md) | A blob that was rewritten during its copy was skipped for a week. | fixed |
| [import-snapshot-of-other-type](import-snapshot-of-other-type.md) | A blob with a snapshot of another type was skipped. | fixed |
| [import-mixed-block-ids](import-mixed-block-ids.md) | A blob whose block IDs had different lengths was skipped. | fixed |
| [import-fragmented-pages](import-fragmented-pages.md) | A page blob of very many ranges was skipped. | fixed |
| [moved-queue-reordered](moved-queue-reordered.md) | A moved queue lost its order. | fixed |
| [outside-copy-goes-on](outside-copy-goes-on.md) | A copy from outside fetched for 37 s after its key had been replaced. | fixed |
| [import-hollow-blobs](import-hollow-blobs.md) | An import took a blob that the source could not yet show for an empty one. | fixed |
| [import-long-append-blob](import-long-append-blob.md) | An append blob of over 195 GiB could not be imported. | fixed |
| [import-revives-snapshot](import-revives-snapshot.md) | An import brought back a snapshot that a client had deleted, on a blob that a pass had named. | fixed |
| [offered-blob-loses-changes](offered-blob-loses-changes.md) | An import undid a client's tags and tier on a blob that a pass had named. | fixed |
| [overwrite-ignores-prefix](overwrite-ignores-prefix.md) | A pass with a prefix and `--overwrite` failed, and advised `--overwrite`. | fixed |
| [slow-source-never-copied](slow-source-never-copied.md) | Copy Blob from an outside host that took 5 s to answer always got 503. | fixed |
| [listed-self-copy](listed-self-copy.md) | A copy of a blob onto itself through a listed host undid acknowledged writes. | fixed |
| [overwrite-takes-appends](overwrite-takes-appends.md) | An import replaced a half-copied blob that a client had appended to. | fixed |
| [import-misses-tier](import-misses-tier.md) | A final import overlooked a tier that a client had set. | fixed |
| [import-lone-snapshot](import-lone-snapshot.md) | An import neither copied nor named a snapshot whose blob was gone. | fixed |
| [stale-pass-under-final](stale-pass-under-final.md) | A slow pass put outdated entities back while a final pass was checking. | fixed |
| [import-misorders-snapshots](import-misorders-snapshots.md) | An import made an undeleted snapshot the latest. | fixed |
| [partial-final-freezes-access](partial-final-freezes-access.md) | A container stayed public after the source had made it private. | fixed |
| [overlapping-moves](overlapping-moves.md) | Two passes that moved one queue shuffled its messages. | fixed |
| [self-copy-undoes-delete](self-copy-undoes-delete.md) | A copy of a blob onto itself through a listed host brought back a deleted blob. | fixed |
| [self-copy-passes-undelete](self-copy-passes-undelete.md) | A copy of a blob onto itself undid a delete that followed an undelete. | fixed |
| [imported-blob-has-alias](imported-blob-has-alias.md) | Requests for `/a` took an empty blob `a` that an import had copied. | fixed |
| [import-drops-clients-blocks](import-drops-clients-blocks.md) | An import took a container with only a client's uncommitted blocks for empty. | fixed |
| [import-blames-release](import-blames-release.md) | An import needs `--overwrite` to delete a blob that had a legal hold. | fixed |
| [import-keeps-archived-snapshot](import-keeps-archived-snapshot.md) | `import --overwrite` could not undo the archiving of a snapshot. | fixed |
| [import-drops-ended-policy](import-drops-ended-policy.md) | An import left out an immutability policy that had ended. | fixed |
| [self-copy-undoes-tags](self-copy-undoes-tags.md) | A copy of a blob onto itself through a listed host can undo a write that set its earlier tags again. | fixed |
| [import-locks-policy](import-locks-policy.md) | An import locked a policy that was unlocked at the source. | fixed |
| [import-keeps-ended-policy](import-keeps-ended-policy.md) | A final import overlooked an ended policy that the source had deleted. | fixed |
| [import-loses-appended-alias](import-loses-appended-alias.md) | An imported blob that the Data Lake API had only added to lost its other name. | fixed |
| [alias-stalls-import](alias-stalls-import.md) | A final import never succeeded once the source had deleted `/a` beside the Data Lake path `a`. | fixed |
| [alias-blocks-import](alias-blocks-import.md) | An import never copied the blob `/a` beside the Data Lake path `a`. | fixed |
| [small-blocks-fail-import](small-blocks-fail-import.md) | A final import failed on a blob of very many small blocks. | fixed |
| [copy-lowers-metadata](copy-lowers-metadata.md) | A copy from outside put the names of metadata in lower case. | fixed |
| [cooling-blocks-import](cooling-blocks-import.md) | A rule kept an import from catching up. | fixed |
| [final-import-across-loss](final-import-across-loss.md) | An import finished though the cluster had lost a blob's bytes during its check. | fixed |
| [imported-version-sorts-first](imported-version-sorts-first.md) | The previous version of an imported blob sorted before older ones. | fixed |

## Backups and restores

| bug | what happened | state |
| --- | --- | --- |
| [restored-key](restored-key.md) | A restore brought back a key that had been replaced. | fixed |
| [restore-again](restore-again.md) | A restore that was run again emptied a queue. | fixed |
| [restore-after-delete](restore-after-delete.md) | A queue that was restored just after its delete had no messages. | fixed |
| [failed-fetch](failed-fetch.md) | A broken download was taken for a damaged backup. | fixed |
| [prune](prune.md) | Prunes harmed backups that were kept, or being restored. | fixed |
| [missing-account](missing-account.md) | A complete backup lacked an account that only `node.toml` named. | fixed |
| [foreign-backup](foreign-backup.md) | A restore gave another cluster's bytes, or took another cluster's backup. | fixed |
| [restore-size](restore-size.md) | A restore can need many times the room of its source. | fixed |
| [half-restored](half-restored.md) | A backup held a part of a table that was being restored. | fixed |
| [last-sound-backup](last-sound-backup.md) | A prune removed a cluster's last backup that could be restored. | fixed |
| [renamed-away](renamed-away.md) | A file that was renamed during a backup was in it under neither name. | fixed |
| [orphaned-restore](orphaned-restore.md) | A restore succeeded into an account that had been deleted meanwhile. | fixed |
| [reused-message-id](reused-message-id.md) | A restored queue gave new messages the IDs of earlier ones. | fixed |
| [restore-makes-holes](restore-makes-holes.md) | A restored blob had zeros in place of its blocks. | fixed |
| [link-wipes-restore](link-wipes-restore.md) | A resumed restore overwrote a table that a link had put in the place of its own. | fixed |
| [half-seeded-backup](half-seeded-backup.md) | A backup of a secondary that was being filled passed for whole. | fixed |
| [backup-loses-events](backup-loses-events.md) | Events that were waiting were in no part of a backup. | fixed |
| [restored-half-rename](restored-half-rename.md) | A restored directory stayed divided between two names. | fixed |
| [restored-events](restored-events.md) | A restore had changes without events, and events without changes. | fixed |
| [keys-in-backups](keys-in-backups.md) | An upgraded cluster's backups held the accounts' keys. | fixed |
| [many-names-never-restore](many-names-never-restore.md) | A backup of 160,000 tables could not be restored. | fixed |
| [linked-restore-refused](linked-restore-refused.md) | A large blob could not be restored into a linked account. | fixed |
| [backup-skips-name](backup-skips-name.md) | A backup lacked a container that was live or soft-deleted at every instant. | fixed |
| [backup-shuts-nodes-out](backup-shuts-nodes-out.md) | One backup by root shut the nodes' user out of the place. | fixed |
| [root-shuts-group-place](root-shuts-group-place.md) | A backup by root shuts the nodes out of a place that they reach through its group. | open |
| [deleted-containers-misordered](deleted-containers-misordered.md) | A restore still changed the order of the soft-deleted containers of one name. | fixed |
| [link-dooms-restore](link-dooms-restore.md) | A whole restore could never end once an account with only queues had been linked. | fixed |
| [long-manifest-unreadable](long-manifest-unreadable.md) | A manifest with a list of over 4,194,304 items was written, and could not be read. | fixed |
| [lost-blob-spoils-backups](lost-blob-spoils-backups.md) | After a forced seal had given up one blob, backups verified and could not be restored. | fixed |
| [rebooted-backup-ends-timers](rebooted-backup-ends-timers.md) | A backup from just after an outage was restored with shorter timers. | fixed |
| [rebuild-dooms-restore](rebuild-dooms-restore.md) | A restore that was interrupted while it published could not be finished after a rebuild. | fixed |
| [restore-across-recovery](restore-across-recovery.md) | A restore that was resumed after a forced recovery reported success with an empty container. | fixed |
| [restore-blames-link](restore-blames-link.md) | A restore failed, and blamed a link that was making progress. | fixed |
| [restore-drops-successor](restore-drops-successor.md) | A restore left out a sound blob that had replaced a damaged page blob. | fixed |
| [restored-container-order](restored-container-order.md) | A restore shuffled the soft-deleted containers of one name. | fixed |
| [resumed-restore-revives-key](resumed-restore-revives-key.md) | A restore that was resumed after a rebuild brought a replaced key back. | fixed |
| [verify-ignores-lost-bytes](verify-ignores-lost-bytes.md) | `backup verify` called a backup sound, though its restore would fail. | fixed |
| [restored-copy-half-renamed](restored-copy-half-renamed.md) | A container that was restored under another name kept a directory half renamed. | fixed |
| [restored-rename-keeps-both](restored-rename-keeps-both.md) | A rename that was finished after a restore left files under both names. | fixed |
| [restored-loss-unnamed](restored-loss-unnamed.md) | A backup of a restored cluster passed for whole, though a blob had lost its bytes. | fixed |
| [backup-spans-finalize](backup-spans-finalize.md) | A backup that was made during `upgrade finalize` lacked the records of renames. | fixed |
| [prune-drops-lost-bytes](prune-drops-lost-bytes.md) | `prune --keep` removed the last backup that had a blob's lost bytes. | fixed |
| [rename-restored-in-parts](rename-restored-in-parts.md) | A rename between two containers stayed unfinished if they were restored one after the other. | fixed |
| [older-copy-keeps-both](older-copy-keeps-both.md) | A file that a rename copied before format 8 could keep both its names after a restore. | fixed |
| [backup-spreads-outage](backup-spreads-outage.md) | A backup held up renames and events for minutes while no coordinator led, or a range was down. | fixed |
| [restored-halves-revive-file](restored-halves-revive-file.md) | A rename that was restored in parts brought back a deleted file after a step of the calendar. | fixed |
| [lost-pages-fail-listing](lost-pages-fail-listing.md) | Get Page Ranges got 500 for a restored blob with lost pages. | fixed |
| [renewed-key-restored](renewed-key-restored.md) | A restore brought back the keys that a renewal of access had ended. | fixed |
| [paused-choice-opens-later-loss](paused-choice-opens-later-loss.md) | A paused command's choice about access counted for a later loss. | fixed |
| [stalled-renewal-drops-policy](stalled-renewal-drops-policy.md) | A paused renewal took away public access that had been set afterwards. | fixed |
| [renewal-passes-slow-node](renewal-passes-slow-node.md) | A slow node of 0.8.0 was taken for one that was gone. | fixed |
| [renewal-not-made](renewal-not-made.md) | A command said that access had been renewed, and the old keys worked. | fixed |
| [refused-renewal-erases-keys](refused-renewal-erases-keys.md) | A rebuild that was refused overwrote the keys in `cluster.json`. | fixed |
| [lost-bytes-refuse-upload](lost-bytes-refuse-upload.md) | An upload in blocks could not replace a restored blob that had lost bytes. | fixed |
| [restore-pays-for-each-name](restore-pays-for-each-name.md) | A restore read its backup again, and made a durable write, for each table and container. | fixed |
| [plain-backups](plain-backups.md) | An encrypted cluster's backups were in the clear by default. | fixed |
| [restore-across-blob-seal](restore-across-blob-seal.md) | A restore reported success over blobs whose bytes a forced seal had given up. | fixed |
| [slow-disks-stop-restore](slow-disks-stop-restore.md) | Small blobs could not be restored, or replicated, to slow disks. | fixed |

## A second site

| bug | what happened | state |
| --- | --- | --- |
| [half-arrived-zeros](half-arrived-zeros.md) | A secondary served a restored blob with zeros for what had not arrived. | fixed |
| [half-seeded-zeros](half-seeded-zeros.md) | A secondary that was unlinked during its seed served a blob as zeros. | fixed |
| [failover-skips-backlog](failover-skips-backlog.md) | The Last Sync Time passed changes that were still waiting. | fixed |
| [backlog-wedges-link](backlog-wedges-link.md) | A backlog of small rows stopped replication for good. | fixed |
| [copy-wedges-link](copy-wedges-link.md) | One large copy stopped replication for good. | fixed |
| [ended-rule-deletes-rows](ended-rule-deletes-rows.md) | A rule that was ended at the secondary went on deleting rows. | fixed |
| [discard-wipes-original](discard-wipes-original.md) | `site link --discard` deleted the only copy of an account. | fixed |
| [discard-wipes-new-write](discard-wipes-new-write.md) | `site link --discard` deleted a first write at a site that was never linked. | fixed |
| [site-timers](site-timers.md) | After a promotion, messages, leases and retention ended early. | fixed |
| [promoted-hold](promoted-hold.md) | After a promotion, a container was deleted with a blob under a legal hold. | fixed |
| [restored-queue-lost-at-secondary](restored-queue-lost-at-secondary.md) | A restored queue lost its messages at the secondary. | fixed |
| [unlinked-promotion](unlinked-promotion.md) | Both sites took writes after an interrupted promotion was unlinked. | fixed |
| [old-primary-never-freezes](old-primary-never-freezes.md) | An old primary with no leader took writes after it was told that it was superseded. | fixed |
| [stranded-promotion](stranded-promotion.md) | A site whose promotion was interrupted served stale reads for good. | fixed |
| [failover-to-nobody](failover-to-nobody.md) | A failover succeeded and left no primary. | fixed |
| [restore-tears-secondary](restore-tears-secondary.md) | A secondary served a part of a restored table. | fixed |
| [half-seeded-unlink](half-seeded-unlink.md) | `site unlink` put half of an account in service. | fixed |
| [relink-keeps-old-seed](relink-keeps-old-seed.md) | A link built on the half-finished seed of a lost primary. | fixed |
| [copy-reads-secondary](copy-reads-secondary.md) | A copy took stale bytes from an account that refused reads. | fixed |
| [secondary-search-misses](secondary-search-misses.md) | A search by tags at a secondary missed blobs. | fixed |
| [secondary-hides-messages](secondary-hides-messages.md) | A peek at the secondary missed a live message. | fixed |
| [old-primary-read](old-primary-read.md) | An old primary answered anonymous reads after a planned failover. | fixed |
| [revoke-at-secondary](revoke-at-secondary.md) | A revocation at the secondary succeeded, and was undone. | fixed |
| [removed-issuer-grants-return](removed-issuer-grants-return.md) | A new issuer at the secondary inherited the grants of a removed one. | fixed |
| [key-trails-sync](key-trails-sync.md) | A key that was replaced in the configuration came back at the secondary. | fixed |
| [unlinked-secondary](unlinked-secondary.md) | An unlinked secondary served the account to keys that had been replaced. | fixed |
| [removed-node-gets-new-keys](removed-node-gets-new-keys.md) | The other site sent new keys to a removed node's address. | fixed |
| [link-secret-outlives-removal](link-secret-outlives-removal.md) | A removed node's copy of the link's secret stayed valid. | fixed |
| [rotate-keys-stops-at-secondary](rotate-keys-stops-at-secondary.md) | `node remove --rotate-keys` stopped at an account that was a secondary. | fixed |
| [block-list-too-large](block-list-too-large.md) | A linked account refused a legal block list. | fixed |
| [secondary-peek-refused](secondary-peek-refused.md) | A peek at a secondary got 503 while the link was cut. | fixed |
| [delegation-lost-in-failover](delegation-lost-in-failover.md) | A valid user delegation signature got 403 after a planned failover. | fixed |
| [promoted-message-ids](promoted-message-ids.md) | Message IDs repeated after a promotion. | fixed |
| [other-site-not-audited](other-site-not-audited.md) | The other site's log lacked a failover and a wipe. | fixed |
| [configured-twin](configured-twin.md) | A secondary stopped following once its account was added to `node.toml`. | fixed |
| [delegation-key-comes-back](delegation-key-comes-back.md) | A user delegation key that had been ended worked again after two failovers. | fixed |
| [deleted-account-never-parts](deleted-account-never-parts.md) | A secondary went on serving an account that had been unlinked and deleted. | fixed |
| [detached-promotion-untold](detached-promotion-untold.md) | Two promoted sites both went on taking writes. | fixed |
| [discard-wipes-last-primary](discard-wipes-last-primary.md) | `site link --discard` wiped the site that had ended the link before the other was promoted. | fixed |
| [diverged-site](diverged-site.md) | A rebuild that lost nothing stopped replication for good. | fixed |
| [failover-revives-lease](failover-revives-lease.md) | A planned failover just after an outage brought back a lease that had ended. | fixed |
| [lost-blob-wedges-seed](lost-blob-wedges-seed.md) | After a forced seal had given up one blob, the secondary was wiped and could not be filled again. | fixed |
| [mended-issuer-lacks-grants](mended-issuer-lacks-grants.md) | A secondary lacked its primary's grants after a mistyped issuer had been put right. | fixed |
| [promotion-loses](promotion-loses.md) | A promotion lost the events of writes from before the Last Sync Time. | fixed |
| [recovered-secondary-sync](recovered-secondary-sync.md) | A secondary that had forgotten writes kept its Last Sync Time, and was promoted with no warning. | fixed |
| [rename-across-link](rename-across-link.md) | A promotion could keep the delete of a rename that began before the link, and lose its copy. | fixed |
| [restored-queue-loses-puts](restored-queue-loses-puts.md) | After a failover, a restored queue lost new messages. | fixed |
| [secondary-key-comes-back](secondary-key-comes-back.md) | A replaced key worked again at a secondary after a forced recovery. | fixed |
| [undone-step-stalls-link](undone-step-stalls-link.md) | Replication stayed stopped after a wrong step of the primary's calendar had been undone. | fixed |
| [link-takes-old-file](link-takes-old-file.md) | A link took a replaced key from one front-end's old file. | fixed |
| [discarded-note-ends-access](discarded-note-ends-access.md) | A change in a discarded copy made a public container private. | fixed |
| [rebooted-secondary-ends-timers](rebooted-secondary-ends-timers.md) | A lease ended early at a secondary that was promoted soon after a reboot. | fixed |
| [stopped-link-healthy](stopped-link-healthy.md) | The verdict named no cause though a link had stopped for good. | fixed |
| [linked-copy-times-out](linked-copy-times-out.md) | In a linked account, a copy over a blob of 50,000 blocks got 500. | fixed |
| [later-link-exposes-primary](later-link-exposes-primary.md) | `--discard` wiped the last primary once that had been linked with a third site. | fixed |
| [deleted-container-wedges-seed](deleted-container-wedges-seed.md) | A seed waited for a lost blob whose container had been deleted. | fixed |
| [sync-time-stays-ahead](sync-time-stays-ahead.md) | The Last Sync Time covered a missing write after both calendars had been set back. | fixed |
| [later-promotion-exposes-primary](later-promotion-exposes-primary.md) | `site link --discard` wipes the last primary if that has since been promoted over a third site. | fixed |
| [both-rebooted-end-timers](both-rebooted-end-timers.md) | Leases can end early at a secondary that is promoted just after both sites have rebooted. | fixed |
| [link-takes-earlier-key](link-takes-earlier-key.md) | A link can take a key that was replaced before the upgrade from one front-end's old file. | fixed |
| [secondary-misses-notes](secondary-misses-notes.md) | A recovery at a secondary brings withdrawn access back if many rules changed while the link was down. | fixed |
| [third-promotion-exposes-primary](third-promotion-exposes-primary.md) | `site link --discard` wipes the last primary if a third site has since been promoted over it. | fixed |
| [reboot-revives-sync-time](reboot-revives-sync-time.md) | The Last Sync Time can cover a missing write if the secondary's clocks are mended by a reboot. | fixed |
| [failover-forgets-token](failover-forgets-token.md) | A token that lacks a group ends no membership if it is sent during a planned failover. | fixed |
| [tie-takes-earlier-key](tie-takes-earlier-key.md) | A link can take a key that was replaced before the upgrade if half the front-ends have old files. | fixed |
| [promotion-ends-rename](promotion-ends-rename.md) | A promotion of the secondary left a rename unfinished. | fixed |
| [partial-reboot-revives-sync-time](partial-reboot-revives-sync-time.md) | The Last Sync Time can cover a missing write if the secondary's clocks are mended while only some of its machines reboot. | fixed |
| [renewal-misses-secondary](renewal-misses-secondary.md) | A container stayed public at the secondary after its primary had renewed access. | fixed |
| [renewal-misses-backlog](renewal-misses-backlog.md) | A change from before a renewal made a container public again at the secondary. | fixed |
| [renewal-amid-failover](renewal-amid-failover.md) | A renewal amid an interrupted failover left a container public at the secondary. | fixed |
| [sync-time-passes-write](sync-time-passes-write.md) | The Last Sync Time could pass a write that was dated before it, and still on its way. | fixed |
| [sync-time-has-fractions](sync-time-has-fractions.md) | A blob that the secondary lacked could seem older than the Last Sync Time that a command gave. | fixed |
| [shared-url-forgotten](shared-url-forgotten.md) | Removing one front-end made the other site forget the URL that they all share. | fixed |
| [interrupted-rebuild-breaks-links](interrupted-rebuild-breaks-links.md) | A rebuild that was interrupted at its end stopped replication for good. | fixed |
| [own-certificate-stops-link](own-certificate-stops-link.md) | A site that showed an operator's certificate could not be replicated to. | fixed |
| [failover-to-forgetful-site](failover-to-forgetful-site.md) | A planned failover went to a secondary that had forgotten writes. | fixed |
| [sealed-secondary-takes-over](sealed-secondary-takes-over.md) | A secondary that had lost a blob's bytes was healthy, and took over. | fixed |
| [sealed-primary-stalls-link](sealed-primary-stalls-link.md) | A link stopped for good after a forced seal, with the wrong advice. | fixed |
| [resumed-failover-skips-formats](resumed-failover-skips-formats.md) | A failover that was run again did not compare the sites' formats. | fixed |
| [sync-time-after-loss](sync-time-after-loss.md) | After a loss and a step back of the calendar, writes were dated before the Last Sync Time. | fixed |
| [rebuild-misdates-writes](rebuild-misdates-writes.md) | A rebuild that lost nothing made other accounts date their writes by the date bound. No release had this. | fixed |
| [finalize-leaves-no-date-bound](finalize-leaves-no-date-bound.md) | A Last Sync Time from before finalize got no date bound while its link was down. No release had this. | fixed |
| [old-seal-passes-failover](old-seal-passes-failover.md) | A failover goes to a secondary whose bytes a leader of 0.9.0 has given up. | fixed |
| [failover-advises-discarding-only-copy](failover-advises-discarding-only-copy.md) | With losses at both sites, a failover advised discarding the secondary. | fixed |
| [new-leader-passes-audit](new-leader-passes-audit.md) | A failover went to a site with lost extents just after its leader had changed. | fixed |
| [date-bound-lost](date-bound-lost.md) | That can still happen once every storage disk of the primary is lost. | open |
| [replaced-disks-lose-date-bound](replaced-disks-lose-date-bound.md) | Disks that were replaced during an outage of the secondary never got the date bound. | fixed |
| [news-fails-command](news-fails-command.md) | A command on a link failed if its site heard of the link's end just then. | fixed |

## Maintenance, the status and the dashboard

| bug | what happened | state |
| --- | --- | --- |
| [reused-address](reused-address.md) | Orders for a removed node erased the node that had its address. | fixed |
| [false-comfort](false-comfort.md) | A drain, the count of replicas and the verdict each said that things were better than they were. | fixed |
| [copied-directory](copied-directory.md) | A copy of a `strake up` directory captured the original's nodes. | fixed |
| [changed-rack](changed-rack.md) | A node whose rack had been changed was refused without a word. | fixed |
| [disk-removal-healthy-at-once](disk-removal-healthy-at-once.md) | The verdict was healthy before a removed disk had been missed. | fixed |
| [removed-coordinator-serves](removed-coordinator-serves.md) | A removed node that was also a coordinator ran on. | fixed |
| [removed-but-not-shut-out](removed-but-not-shut-out.md) | A node that the status called removed went on serving. | fixed |
| [removal-makes-rack-count-as-down](removal-makes-rack-count-as-down.md) | Writes failed during a removal, though three racks were up. | fixed |
| [drain-counts-full-rack](drain-counts-full-rack.md) | A node was called safe to restart, and writes failed while it was down. | fixed |
| [remove-ignores-racks](remove-ignores-racks.md) | A removal that could not fit was accepted, and filled a healthy cluster. | fixed |
| [coordinators-in-one-rack](coordinators-in-one-rack.md) | A replacement put a majority of the coordinators in one rack. | fixed |
| [drain-never-ends](drain-never-ends.md) | A drain neither ended nor failed once another rack had died. | fixed |
| [refused-removal-goes-on](refused-removal-goes-on.md) | A removal was refused, and carried out. | fixed |
| [unjoined-node-stranded](unjoined-node-stranded.md) | A node that first started after the coordinators had moved never joined. | fixed |
| [changed-rack-assertion](changed-rack-assertion.md) | The leader stopped when a node changed racks while an extent was placed on it. | fixed |
| [dashboard-figures](dashboard-figures.md) | The dashboard showed figures that were not true. | fixed |
| [early-wait](early-wait.md) | `strake status --wait` succeeded before `cluster.json` existed. | fixed |
| [emptying-looks-critical](emptying-looks-critical.md) | Nodes that were emptying disks were reported as taking no requests. | fixed by undoing |
| [last-front-end](last-front-end.md) | `strake node remove` took the last front-end. | fixed |
| [twin-node](twin-node.md) | The verdict was healthy while a node ran twice. | fixed |
| [last-live-front-end](last-live-front-end.md) | A removal took the only front-end that was running. | fixed |
| [removal-takes-last-server](removal-takes-last-server.md) | A removal shut out the last partition server. | fixed |
| [old-directory-crowds-rack](old-directory-crowds-rack.md) | An old copy of the directory put most coordinators in one rack. | fixed |
| [old-directory-doubts-removal](old-directory-doubts-removal.md) | The status called a finished removal unfinished. | fixed |
| [replaced-coordinator-stays-down](replaced-coordinator-stays-down.md) | A coordinator that had also stored was called down for good after its replacement. | fixed |
| [drain-ignores-quorum](drain-ignores-quorum.md) | A drain called a coordinator safe to restart, and no coordinator led afterwards. | fixed |
| [twin-called-down](twin-called-down.md) | The verdict said that writes were refused while a node ran twice, and they were not. | fixed |
| [new-leader-forgets-roles](new-leader-forgets-roles.md) | The dashboard gave wrong roles to a node that died with the leader, and dropped its requests without a note. | fixed |
| [moved-range-looks-empty](moved-range-looks-empty.md) | A range that had just changed owners was said to be empty. | fixed |
| [removals-take-both-front-ends](removals-take-both-front-ends.md) | Two removals at once took the last two front-ends. | fixed |
| [two-drains-lose-quorum](two-drains-lose-quorum.md) | Two of three coordinators were both drained and called safe to restart. | fixed |
| [changing-disks-called-down](changing-disks-called-down.md) | The verdict was `nodes-down` while a node only emptied a disk. | fixed |
| [drains-at-once-lose-quorum](drains-at-once-lose-quorum.md) | Two coordinators of three that are drained at once were both called safe to restart. | fixed |
| [hung-label-looks-down](hung-label-looks-down.md) | `coordinator list` called a working coordinator down if its label hung. | fixed |
| [dashboard-hides-and-misleads](dashboard-hides-and-misleads.md) | The dashboard led to no large idle container, and several of its figures were wrong. | fixed |
| [up-after-kill](up-after-kill.md) | `strake up` could refuse to start just after its nodes were killed. | fixed |
| [usage-invents-names](usage-invents-names.md) | `strake usage` listed containers that never existed. | fixed |
| [usage-merges-tables](usage-merges-tables.md) | `strake usage` charged one table for the large rows of dozens. | fixed |
| [nginx-weakens-etag](nginx-weakens-etag.md) | The supplied configuration changed ETags under a stock nginx. | fixed |
| [own-certificate-not-scraped](own-certificate-not-scraped.md) | With an operator's certificate for clients, no front-end could be scraped. | fixed |
| [chart-serves-old-certificate](chart-serves-old-certificate.md) | A node's new names reached its clients only after an hour. | fixed |
| [nginx-refuses-firms-authority](nginx-refuses-firms-authority.md) | The file for nginx did not say what a firm's authority needs. | mended in the files and the manual |

## Upgrades

| bug | what happened | state |
| --- | --- | --- |
| [old-command-erases-settings](old-command-erases-settings.md) | An earlier release's command erased an account's newer settings. | fixed |
| [old-worker-rows](old-worker-rows.md) | A node of an earlier release loaded a restore that could not be read. | fixed |
| [format6-expiry](format6-expiry.md) | Accepting the clocks before an upgrade was finalized deleted messages. | fixed |
| [old-node-serves](old-node-serves.md) | A node of an earlier release admitted a refused key as it started. | fixed |
| [old-worker-policies](old-worker-policies.md) | A restore through a node of an earlier release revived a revoked signature. | fixed |
| [restore-needs-new-owner](restore-needs-new-owner.md) | A restore failed during an upgrade from 38e9842. | fixed |
| [old-owner-makes-holes](old-owner-makes-holes.md) | A restore during a rolling upgrade can succeed with zeros in place of a blob's blocks. | fixed |
| [state-dir-hides-data](state-dir-hides-data.md) | After an upgrade, a node with a `state_dir` did not find its data. No release had this. | fixed |
| [chart-roll-takes-majority](chart-roll-takes-majority.md) | An upgrade of the chart stopped a second coordinator of three. | fixed |
| [chart-config-breaks-old-pods](chart-config-breaks-old-pods.md) | After an upgrade of the chart, an old pod could not restart its container. | fixed |
| [chart-racks-named-by-number](chart-racks-named-by-number.md) | The chart refused racks that are named as Azure's zones. | fixed |
| [state-of-format-9](state-of-format-9.md) | Changes after 0.9.0 took format 9 for unreleased. | fixed |

## Tests and checkers

| bug | what happened | state |
| --- | --- | --- |
| [tests-need-root](tests-need-root.md) | `make test` failed without root. | fixed |
| [blind-checker](blind-checker.md) | The checker of `strake chaos` passed histories that lost data. | fixed |
| [checker-ignores-missing-items](checker-ignores-missing-items.md) | The checker of `strake chaos` passed reads from which an item had been cut. | fixed |
| [stopped-engine-fails-release](stopped-engine-fails-release.md) | `make release` failed if a container engine was installed and stopped. | fixed |
