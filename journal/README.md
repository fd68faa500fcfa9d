# Journal

There is one file for each design decision, with the problem, the options that were tried, their figures and the wrong guesses. Where a losing design was built, its entry names the commit that has it.
An entry is true of the day it was written, and keeps the words of that day. The index says in bold which decisions have since been **reversed** or **replaced**. [The design](../docs/design/overview.md) describes the system as it is, and has [a glossary](../docs/reference/glossary.md).

*The main job* is the workload that Strake is tuned for, `strake bench depots`: a freight company's rows, queues and documents,
at 150,000 requests/s, on one 32-core machine and on 600 nodes. *The floor* is a program with the same hops and syncs, and nothing else.

## Foundations

| entry | what it decided |
| --- | --- |
| [language](language.md) | Go, though Rust was quicker: it fits the budget, and puts etcd inside the one binary. |
| [transport](transport.md) | An RPC layer of our own, since gRPC cost more CPU and cannot say whether a request left. |
| [coordinators](coordinators.md) | The Raft leader runs both managers, without etcd's leases, and a coordinator catches up before it votes. **Partly replaced** by [metadata](metadata.md) and [leaders-links](leaders-links.md). |
| [metadata](metadata.md) | The managers' records are a checked log and snapshot inside etcd, and every standby keeps them in memory. |
| [leaders-links](leaders-links.md) | The coordinators compare their links, and a leader with bad ones gives way, by falling silent if it must. |
| [change-of-leader](change-of-leader.md) | A leader that resigns first finishes the changes that have stopped their ranges, and a new leader asks every owner what it serves. |
| [rebuild](rebuild.md) | The managers' changes are mirrored to log extents in four racks before they are acted on, so the coordinators can lose every disk. |
| [the-roster](the-roster.md) | Removed nodes and the cluster's format spread by gossip, with the list of coordinators. |

## Streams and disks

| entry | what it decided |
| --- | --- |
| [replication](replication.md) | The writer sends each append to all three replicas itself, in one round for all of a server's logs. **Partly replaced** by [short-rounds](short-rounds.md). |
| [short-rounds](short-rounds.md) | A group commit holds up the next for 300 µs, and no longer for 2 ms. |
| [slow-replicas](slow-replicas.md) | A log keeps several extents open, and hedges a late append to another, without a seal or a manager. |
| [seal-rule](seal-rule.md) | A seal takes the shortest replica that never restarted, or else the longest of two that did, or else waits. |
| [extent-journal](extent-journal.md) | Logs live in one group-committed journal on each node, not in a file each. |
| [disks-that-lie](disks-that-lie.md) | Checksums cover where bytes belong, idle disks are probed, and coordinators hold space back. |
| [many-disks](many-disks.md) | Each disk is a complete store, and the stream manager knows only nodes. |
| [missing-records](missing-records.md) | Only a record deletes a replica, and the record of deleted extents is kept for good. |
| [parts](parts.md) | The extent store and the stream manager are made of parts that own their fields, and still have one main lock each. |
| [repair-and-placement](repair-and-placement.md) | Replicas are placed at random, not in copysets, and repair stores nothing of its own. |
| [repair-rate](repair-rate.md) | On a busy node, repair starts slowly and grows until the median round trip is a little longer than in a common pause. |
| [erasure-coding](erasure-coding.md) | Sealed blob extents become Reed-Solomon fragments, and nothing is recorded of them until they are proved. |
| [hard-disks](hard-disks.md) | Sealed blob extents move to hard disks by ordinary copies, by age and by tier. |
| [encryption](encryption.md) | The stream client encrypts with keys that come with an extent's location, so only coordinators have the master key. |
| [key-shares](key-shares.md) | Each coordinator stores only a share of the master key, so that a machine with one disk does not give its data away. |
| [sharing-the-disk](sharing-the-disk.md) | Bulk writes and deletions go in small steps, so that the journal's syncs do not queue behind them. **Replaced** by [disk-scheduler](disk-scheduler.md). |
| [disk-scheduler](disk-scheduler.md) | One scheduler for each disk admits background work within a budget, which it finds by pausing to see how quick syncs can be. |
| [swamped-disks](swamped-disks.md) | The slowest writes come in a few seconds in which the disk falls behind. Delaying blobs did not help, and group commits are now larger while disks are slow. |
| [slow-spells](slow-spells.md) | A slow spell of the disk costs 2 ns for each new byte. Sharing syncs and writing blocks ahead do not cure that. |
| [blob-turns](blob-turns.md) | Small blobs are written one file at a time while they delay the journal. What each byte and request of the disk goes on. |
| [freeing-segments](freeing-segments.md) | Removed segments are freed in steps, each with a sync, without which the steps did harm. |
| [direct-reads](direct-reads.md) | Cold blocks are read past the page cache, in batches, with no thread waiting. |

## Ranges and their storage

| entry | what it decided |
| --- | --- |
| [engine](engine.md) | Each range has an LSM tree and a table format of our own, not Pebble's. |
| [range-parts](range-parts.md) | A range connects parts that own their state, and one lock gives the log's order. |
| [compaction](compaction.md) | Runs merge in tiers as data grows, and deeper once a fifth of the bytes are garbage. **Partly replaced** by [cleaning-runs](cleaning-runs.md). |
| [cleaning-runs](cleaning-runs.md) | Garbage is reclaimed from the runs that have most, without rewriting newer ones; logged bytes are not relinked. |
| [bytes-written](bytes-written.md) | Logs and tables are packed, the journal is a small ring, and compaction takes its time. **Partly reversed:** it rejected leaving values in the log ([value-separation](value-separation.md)). |
| [value-separation](value-separation.md) | A busy server leaves entities in its log, and holds them in memory until they are gathered; value files lost. |
| [upkeep-priority](upkeep-priority.md) | Flushes and compactions wait for admission, rest until they fall behind, and start at a rate that follows their debt. |
| [cold-reads](cold-reads.md) | A full cache takes a block at its second miss, and a scan reads a page of rows at once. |
| [cheaper-lookups](cheaper-lookups.md) | A seek passes a block's rows without building their keys. Fetching filters together, and keeping a Huffman code between batches, gained too little. |
| [many-rows](many-rows.md) | With 200 million rows the tail grew by half and a failover took 0.2 s; a crowd of runs is thinned by quick merges, and pacing lost. |
| [ten-times-the-size](ten-times-the-size.md) | Not a decision: each operation at two sizes, which found six costs that would not have scaled. |

## Ownership, clocks and failover

| entry | what it decided |
| --- | --- |
| [leases-and-fencing](leases-and-fencing.md) | Fences on the extent nodes guard writes, and a timed lease guarded reads. **Partly reversed:** the lease is gone ([stamps](stamps.md)). |
| [stamps](stamps.md) | The router confirms a read by asking the replicas while the read is on its way, and deadlines go by a clock that every message carries. **Partly reversed:** [every write waits](bugs/overdue-write.md) for the clocks of two other racks. |
| [lone-writes](lone-writes.md) | A write that was alone on its partition key did not wait for the clocks of other racks. **Reversed:** [every write waits](bugs/overdue-write.md). |
| [clocks-beside-appends](clocks-beside-appends.md) | A write still waits for two other racks. Without that wait, no rule for a takeover survives a power cut. |
| [life-of-a-write](life-of-a-write.md) | A write's deadline is on its owner's monotonic clock, counted from when its bytes were last seen to be missing. **Partly replaced** by the deadline clock of [stamps](stamps.md). |
| [proxies](proxies.md) | A write that a proxy delivers late breaks no promise, but a proxy must never send a request twice. |
| [writes-in-doubt](writes-in-doubt.md) | Records hold their attempt's ID and reply, so a failover costs no error; a checkpoint keeps only a horizon. |
| [run-time](run-time.md) | Timers run on a time that only uptimes move, and the calendar is an offset from it. |
| [reassignment](reassignment.md) | A change of the map stores no steps, and an owner is given up on silence, or sooner on a refused connection. **Partly replaced** by [health](health.md). |
| [failover-time](failover-time.md) | A new owner loads its filters while it replays, reads from silent nodes last, and flushes without yielding. |
| [quick-takeover](quick-takeover.md) | Appends renew a short lease, replay overlaps it and reads from memory, and a doubtful tail is appended again, not flushed. **Partly reversed:** the lease is gone ([stamps](stamps.md)). |
| [after-a-failover](after-a-failover.md) | Successors replay an overdue owner's log, routers send them the backlog in parts, and memory is kept ready for it. |
| [few-commits](few-commits.md) | A stopped range waits for at most two commits, since the managers fence, seal and allocate for its next owner. |
| [shared-logs](shared-logs.md) | A split flushes nothing. Its parts share the sealed log, and a holder of that sends each only its own rows. |
| [handover](handover.md) | A range that moves seals a short log for its next owner, and does not flush while requests wait. **Partly replaced** by [few-commits](few-commits.md) and [budget-for-changes](budget-for-changes.md). |
| [slow-releases](slow-releases.md) | A split whose last flush is too slow ends as a move, and jitter does not shrink the window for flushes. |
| [exit-port](exit-port.md) | A crash is noticed by a port that closes before the process's memory is freed. |
| [limits](limits.md) | Eight open bugs occur only without a majority of coordinators, with only two racks or at the bound of a resource, and are stated as limits. |

## Finding slow and failed nodes

| entry | what it decided |
| --- | --- |
| [health](health.md) | A node is judged by what its callers see beside its peers; each process avoids it alone, and ranges move on the word of two racks. **Partly replaced** by [three-states](three-states.md). |
| [three-states](three-states.md) | Only silence or no progress causes a failover; a saturated owner's range is split, and a slow owner's is moved by a deadline. |
| [swamped-owners](swamped-owners.md) | A slow owner loses its ranges only if some server has carried its load, and the flush before a split throttles writes. **Replaced** by [three-states](three-states.md) and [background-window](background-window.md). |
| [probers-and-lists](probers-and-lists.md) | Health has one prober and each fact about a node one record; coordinators and routers still test their own links. |
| [probe-storms](probe-storms.md) | Probing slows down with the size of the cluster, a node is judged by its neighbours, and coordinators get their processors first. |
| [strained-machines](strained-machines.md) | A machine whose processors are stolen is spared ranges, logs and clients, and is remembered for a minute. |
| [full-links](full-links.md) | The cluster measures what a sound link carries, which tells a busy node from a faulty one. |
| [idle-nodes](idle-nodes.md) | A node with nothing to tell sends heartbeats and probes once a second, and its periodic tasks share their wake-ups. |

## Overload and fairness

| entry | what it decided |
| --- | --- |
| [admission](admission.md) | All work waits in one fair queue, and is let in a few milliseconds at a time. |
| [credit](credit.md) | Owners grant routers what they drain, so that requests wait at front-ends and not in the network. |
| [background-window](background-window.md) | Background transfers share one window, sized by the delay of pings, and logs are bounded by the time to cross the link. |
| [credit-at-the-limits](credit-at-the-limits.md) | Limits double while nothing queues, jitter is told from a queue by the rate, and routers send receipts for long answers. |
| [crowds-of-uploads](crowds-of-uploads.md) | A range with many uploads waiting admits more at a time, and a retry keeps its place. |
| [whole-uploads](whole-uploads.md) | Long uploads from fast clients begin one after another, and an owner refuses only a first chunk. |
| [slow-clients](slow-clients.md) | A long transfer claims memory a part at a time, and each size of request has its own queue and room. |
| [the-door](the-door.md) | No backlog is shed that can be served within 2 s, a third of an account's turns go to its oldest request, and surplus connections wait as bare descriptors. |
| [light-accounts](light-accounts.md) | Under overload a light account's connections are read before the others. |
| [throttling](throttling.md) | A hot key is held to a backlog and not to a rate, and the limits that find slow nodes stretch under load. **Mostly replaced** by [admission](admission.md). |
| [neighbours](neighbours.md) | An account may hold a multiple of what it leaves free, of connections and of disk, and its long scans take turns. **Mostly replaced** by [admission](admission.md). |
| [overload-at-scale](overload-at-scale.md) | A starved front-end keeps its backlog outside, and handshakes take turns, so that overload is not taken for failure. **Mostly replaced** by [admission](admission.md). |
| [hostile-requests](hostile-requests.md) | Internal ports want the cluster's ID first, and front-ends bound what strangers and each account can hold. |

## Splitting and balancing

| entry | what it decided |
| --- | --- |
| [split-policy](split-policy.md) | A hot range splits many ways at once, within half a second of a surge, into parts of a quarter of a server's share, but not through a much-listed page or where keys are being added. |
| [balancing](balancing.md) | A range weighs the larger of its shares of requests and CPU, and limits with inertia keep it from moving by chance. |
| [capacity](capacity.md) | Load goes to only as many servers as it needs, by their measured capacity; a node on a crowded machine keeps to the processors that it needs; no relays. **Partly replaced** by [gathering](gathering.md). |
| [gathering](gathering.md) | A large cluster's load goes to an eighth of its servers, and is moved there slowly if it lies on more. |
| [hot-depot](hot-depot.md) | An owner finds a surge from how late its requests come, so its split is decided in a tenth of a second. |
| [trial-moves](trial-moves.md) | A range that some server is known to carry tries another owner as soon as its queue lasts. |
| [surge-placement](surge-placement.md) | A surge's parts go to nodes that do nothing else; the lab's results on 40 and 200 nodes. |
| [budget-for-changes](budget-for-changes.md) | Optional changes have a budget, a move stops its range for no commit, and all of a surge's ranges are split at once. |
| [range-map](range-map.md) | The map travels in pieces, the one that a request awaits first, and load splits only at short keys. |

## Speed on one machine

| entry | what it decided |
| --- | --- |
| [baseline](baseline.md) | Not a decision: the first commit that ran the main job, and its figures beside later ones. |
| [experiments](experiments.md) | A change is switched on and off within one run, in random blocks, which shows 1% in two minutes; a normal build pays nothing. |
| [honest-load](honest-load.md) | The load generator reports its own state and its slowest requests, and a run with a sick generator is void. |
| [cheap-generator](cheap-generator.md) | The load generator parses answers in place and holds no buffer while it waits. Over half of what is left is the kernel's. |
| [where-the-time-goes-on-one-machine](where-the-time-goes-on-one-machine.md) | Not a decision: the main job on 32 cores, by part and by kind of request, beside the least that the hardware needs, and what the slowest requests wait for. |
| [figures-at-the-limits](figures-at-the-limits.md) | Not a decision: every run of 66eca4b5 by turns with 0.9.0 on one machine. Crowds and the peak rate gained, and a minute on disk did not. |
| [http-server](http-server.md) | fasthttp saved a fifth of the CPU against `net/http`, and a short loop of our own then replaced it. Timed alone, ours is no quicker. |
| [waking-threads](waking-threads.md) | Short time slices, huge pages and a poller that batched were kept. Spinning, pinning and ticks were not. **Partly replaced** by [event-loops](event-loops.md) and [blocked-processors](blocked-processors.md). |
| [blocked-processors](blocked-processors.md) | Disk calls that sleep give up their processor first, in place of a calmer monitor, and the heap is touched ahead of need. **Partly reversed** by [heap-size](heap-size.md). |
| [cpu-in-commands](cpu-in-commands.md) | A skiplist for each partition key, and a cache without a map, since the time goes on cache misses. |
| [event-loops](event-loops.md) | Loops that share one queue replace the poller and most goroutines. A light load costs half as much, and a saturated one under a fifth less. |
| [coroutines](coroutines.md) | Requests run as coroutines on the event loops, and leave them before any long wait. That halved the cost of a light load, and saved a tenth of a heavy one. |
| [loops-and-cores](loops-and-cores.md) | Loops, goroutines and the generator kept each other waiting. Mending that cut latency and a quarter of the processor time; the peak rate did not move. |
| [idle-cores](idle-cores.md) | The peak rate is limited by the cores that the kernel will use. The slowest seconds were garbage collections, and loops were made to join sooner. **Partly reversed:** loops join later ([what-a-core-is-worth](what-a-core-is-worth.md)), and collections [no longer stop a node](memory-stalls.md). |
| [memory-stalls](memory-stalls.md) | Cached blocks lie in slabs, and the heap and its mark bits are touched ahead without a lock, so that a collection no longer stops its node. |
| [slow-seconds](slow-seconds.md) | Background work no longer makes the main job's tail, and a journal's write starts before a pass's commands. |
| [path-prototypes](path-prototypes.md) | Nine throwaway patches saved 30% on one loop and a sixth on 32 cores, so the path was mended and not rewritten. |
| [pipeline](pipeline.md) | A request wakes its front-end once and takes one turn at its owner, which saved 3 to 8%. It also lists the prototypes that failed. |
| [front-end-path](front-end-path.md) | A loop fetches a request's memory one task ahead, which saves 3%. Requests do not pass the fair queue, though that saved 2%. |
| [lines-and-loans](lines-and-loans.md) | A range's commands share one turn on a loop. No request skips the fair queue, because that slowed a light tenant. |
| [what-a-core-is-worth](what-a-core-is-worth.md) | Several loops cost more than one because busy virtual processors share cores, and not because loops share state. Fewer loops, which offer their cores between batches, beat every design that kept more of them busy. |
| [heap-size](heap-size.md) | A large heap may hold as much garbage as is live, and no longer four times that. Fresh memory costs a virtual machine more than collections do. |
| [openings](openings.md) | Each pass of an event loop answers its peers before it runs requests, which takes a sixth off the median. |
| [revising-a-command](revising-a-command.md) | One loop revises a rejected command, by typed failures. It saves 1 to 2%, and the profile shows no large step in the front-end. |
| [peer-writes](peer-writes.md) | Holding writes to peers saves 4 to 8% but lengthens waits, and sharing a connection saves 2%. Neither was kept. |
| [sending-together](sending-together.md) | Short answers are sent a dozen at a time, which saves 1 to 2%. A send is dear for its data, and not for its code. |
| [eager-joins](eager-joins.md) | Loops that join sooner on an idle machine serve a few clients 9 to 19% more, for a quarter more processor time at a fixed rate. They were not kept. |
| [preemption](preemption.md) | The waking threads of a busy process no longer interrupt its loops, which takes 5 to 8% off the p99. More loops, longer time slices and rarer pauses were not kept. |
| [fewer-misses](fewer-misses.md) | A request is about 400 misses of the cache. Eight small changes remove a few chains of them, and huge pages, pools of our own and a core for each loop gain nothing. |
| [one-machine](one-machine.md) | Nodes on loopback call each other through Unix sockets, which saves 4% on one machine and nothing on several. Shared memory saved 3% more, and was removed. |
| [more-nodes](more-nodes.md) | Ten nodes are dearer than three for their writes to peers, which only waiting would save. Any open extent's stamps now confirm a read, which spares a large cluster many round trips. |
| [loopback-pacing](loopback-pacing.md) | A loopback connection that begins with BBR is paced for good, which cost 7% of a get of 64 KiB. |
| [other-shapes](other-shapes.md) | Loads that nobody had tuned to were profiled. Merges, filters, long pages and time-ordered inserts were mended. |

## Many machines

| entry | what it decided |
| --- | --- |
| [scale](scale.md) | What had to change for 600 servers: ranges hold requests as they close, and changes of the map are paced. |
| [two-hundred-machines](two-hundred-machines.md) | Logs are bounded, and routers keep a crowd from a swamped owner; a hot depot on small machines was still not survived. **Replaced** by [credit](credit.md) and [three-states](three-states.md). |
| [dialling](dialling.md) | Routers connect ahead of need, and a burst of handshakes or of false alarms starts no failovers. |
| [frontend-tier](frontend-tier.md) | Every node is a front-end up to 100 nodes, and a larger cluster has about 100. |
| [full-size](full-size.md) | A program sets up and judges the main job and its three failures on real machines, with no commands sent between them. It has thirteen runs on 600 nodes, none of which passed, one on 300 that did, the highest rate, and the arithmetic for a million requests/s. |
| [rejected-at-scale](rejected-at-scale.md) | Eight remedies for 600 nodes that were not built, such as a central rate limiter and failover without a leader. |
| [gaps-at-full-size](gaps-at-full-size.md) | What the traces show of each gap on 600 nodes, and the changes to moves, splits and placement that follow. |
| [sharing-packets](sharing-packets.md) | Load is gathered on few owners. One exchange a round trip with the replicas saved a sixth of the CPU, but lengthened the waits, and was removed. |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size against the limits of its hardware: what requests wait for, what the machines do, and why the last are last. |

## Blobs, tables and queues

| entry | what it decided |
| --- | --- |
| [blob-bodies](blob-bodies.md) | Bodies go to extents through the range's owner; tiny ones stay in their row, and long reads go direct. |
| [small-blobs](small-blobs.md) | Small blobs are committed in groups, and still written through the page cache. |
| [own-replica](own-replica.md) | A front-end reads a small blob from its own node's page cache without leaving the loops. |
| [large-blobs](large-blobs.md) | A block list or a copy with too many pieces for one command goes in steps, and needs no new kind of row. |
| [collecting-blobs](collecting-blobs.md) | The collector counts and copies the union of spans, and leaves extents of few blobs to empty by themselves. |
| [packing-appends](packing-appends.md) | Runs of small appends are rewritten as one piece, in the background. |
| [soft-delete](soft-delete.md) | What is kept stays in its blob's own rows, and the setting travels with each command, so that it costs nothing while it is off. |
| [write-once](write-once.md) | Holds and policies lie in a blob's row, a container's period travels with each command, and a marked container is read before it is deleted. |
| [tag-index](tag-index.md) | An entry is written before its tag, and has a deadline that the blob's owner enforces. |
| [entity-format](entity-format.md) | Entities are stored as typed properties, and their JSON is read and written by hand. |
| [row-expiry](row-expiry.md) | The leader deletes old rows as a client would, and a rule remembers the calendar's offset. |
| [queue-layout](queue-layout.md) | A queue's messages are numbered rows, and a small row hides each received one, so a receive never scans tombstones or rewrites the text. |
| [deleting-names](deleting-names.md) | A generation in the keys and a minimum version in each range make a delete final, though front-ends cache names. |
| [data-lake](data-lake.md) | Paths are blobs, an append is a block named by its position, and a rename is a copy and then a conditional delete. |
| [finishing-renames](finishing-renames.md) | A rename stores a record before its first change, from which any front-end finishes it without undoing a later write. |
| [wide-walks](wide-walks.md) | A large directory's files move 1,536 at a time, and their commands travel in groups. |
| [strict-and-lenient](strict-and-lenient.md) | A request is refused only if its meaning is in doubt, or if obeying it would claim something untrue. |

## Keys and access

| entry | what it decided |
| --- | --- |
| [revocation](revocation.md) | Commands carry the versions of the keys and rules that admitted them, so revoking one needs no clock. |
| [accounts-range](accounts-range.md) | In format 6, the coordinators vouch for a front-end's copy of the accounts while their range is not served. **Replaced** by [revocation](revocation.md). |
| [one-home-for-keys](one-home-for-keys.md) | An account's row has its keys. A file only seeds them, and one that disagrees stops its node. |
| [sign-in](sign-in.md) | Roles lie in the account's row and are revoked as keys are, and the cluster stores each issuer's keys. |
| [closed-accounts](closed-accounts.md) | A loss closes every account until an operator has kept or renewed its access, and front-ends remember nothing. |
| [background-jobs](background-jobs.md) | Every job that acts on an account asks one gate, and rules wait for an operator after a loss. |
| [client-certificates](client-certificates.md) | Clients trust a second authority, and are shown certificates of seven days that coordinators issue. |

## Running it for years

| entry | what it decided |
| --- | --- |
| [outbox](outbox.md) | A change and its event commit in one record, and each destination has a spool with one sender. |
| [backups](backups.md) | A backup copies sealed extents as they are, a restore writes rows afresh, and pruning needs no lock. |
| [second-site](second-site.md) | Rows are replicated through the outbox, roles are minimum versions, and a seed writes every row again. |
| [last-sync-time](last-sync-time.md) | The Last Sync Time is defined by the writes' own timestamps, and each range closes it first. |
| [one-record-of-losses](one-record-of-losses.md) | Every accepted loss raises the least version, and links, failovers and restores check that at the step that commits them. |
| [import](import.md) | An import compares both sides on every pass, and a blob's own head says what it is a copy of. |
| [loading-state](loading-state.md) | Restores and seeds keep their stored marks, and are asked in one way. State in minimum versions has typed registers. |
| [upgrades](upgrades.md) | Nodes serve at two formats only, and raise earlier ones with the cluster stopped. One gate in each process says when the newest may be written. |
| [one-live-format](one-live-format.md) | The lower layers no longer serve at formats 6 and 7; what looked like theirs and had to stay. |
| [format-10](format-10.md) | A node serves at formats 8, 9 and 10, and no command raises a cluster to a format that it does not know. |
| [deployment](deployment.md) | A node is ready once it has been called back, names are remembered, and the chart's pods share one certificate. |
| [apply](apply.md) | `strake apply` plans a whole file before it acts, and never brings a replaced key back. |
| [installing](installing.md) | What ran on which commit, of the chart, the packages, the conformance suites and commands during faults. |
| [typed-files](typed-files.md) | Not a decision: the files that operators edit, tried as editors and people spoil them. |
| [dashboard](dashboard.md) | The leading coordinator collects the history, and any node serves the page. |
| [tracing](tracing.md) | Each answer says where its time went, and resources are counted from samples. |

## Tests, names and the manual

| entry | what it decided |
| --- | --- |
| [simulation](simulation.md) | The real code runs in Go's virtual time, at the price of exact replay. |
| [harness](harness.md) | Package `node` wires a whole cluster inside a test, on a platform in memory. |
| [lab](lab.md) | Overload is tested on one machine, with a namespace, a link and a CPU quota for each node, and a switch in user space. |
| [test-queue](test-queue.md) | Tests run as one queue of processes, longest first, and timed tests have cores that no other may use. |
| [finding-flakes](finding-flakes.md) | Tests that fail by chance are found by cheap repeats that record how near each check came to its limit. |
| [newest-sdks](newest-sdks.md) | The conformance suites run with pinned SDKs, and again with any that are newer. |
| [names](names.md) | Encoded fields have tags and pinned bytes, so the code could take the field's usual terms. |
| [size-of-the-source](size-of-the-source.md) | Not a decision: why the source grew, though the aim was to keep its size, and a search for repeated and dead code. |
| [the-manual](the-manual.md) | No test limits the words of the manual, since that had produced riddles. |

## Bugs and their costs

| entry | what it holds |
| --- | --- |
| [bugs](bugs/README.md) | A file for each bug that a search of the whole system found, and what their fixes cost. |
| [bugs-found](bugs-found.md) | Each bug that the checks found, its cause, and what now keeps it away. |
| [admitted-at-78625918](admitted-at-78625918.md) | A verdict on each loss and wrong answer that 0.9.0 admitted. |
| [admitted-at-4ec3250f](admitted-at-4ec3250f.md) | A verdict on each fault that was admitted at that commit. |
| [first-fix-costs](first-fix-costs.md) | What the fixes after ee19a51 cost in speed, availability and formats. |
| [fix-costs](fix-costs.md) | What the fixes since 4ec3250f cost in speed, availability and formats. |
| [costs-at-format-10](costs-at-format-10.md) | The main job by turns with 0.9.0, after the fixes since. |
| [tests-that-gave-way](tests-that-gave-way.md) | The fault tests that were weaker than they seemed, and what became of each. |
| [second-readings](second-readings.md) | The tests that changed for format 9, and whether each is as strict as it was. |

## Past runs

| entry | what it holds |
| --- | --- |
| [verdicts](verdicts.md) | Every promise, and whether it was kept when last checked. |
| [verdicts-at-format-8](verdicts-at-format-8.md) | An independent verdict on each of 239 promises at format 8, with its evidence. |
| [checks-at-format-9](checks-at-format-9.md) | Independent runs with encryption, hard disks and stolen processors, and the two gaps of over 10 s that they showed. |
| [checks-at-format-10](checks-at-format-10.md) | Independent checks of the upgrade from 0.9.0 and of the fixes since, with their finds, failed runs and leads. |
| [promises-at-format-9](promises-at-format-9.md) | The promises that are new, stronger or weaker in 0.9.0, as an independent reader found them. |
| [earlier-check](earlier-check.md) | An earlier independent check of the promises, with runs on real machines. |
| [mutation-results](mutation-results.md) | Which checks noticed each mutation. |
| [simulation-runs](simulation-runs.md) | A run of 10,000 seeds. |
| [performance-runs](performance-runs.md) | Alternating runs against the baseline. |
| [earlier-figures](earlier-figures.md) | The measurements of builds between 38e9842 and the release. |
| [scale-runs](scale-runs.md) | Runs on many machines and with up to 1,000 nodes, and what grows with a cluster. |
