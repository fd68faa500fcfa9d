# What the fixes after ee19a51 cost

A search of ee19a51 reproduced 49 bugs, and more were found while those were mended. The fixes raised the cluster's format to 6. [Each bug's file](bugs/README.md) has the details, and the smaller costs.

| fix | speed | availability | formats and protocols |
| --- | --- | --- | --- |
| suspended-owner | Every read waits for all three replicas of its log, with three messages for each batch of a range's reads. | With a replica out of reach, no spare extent and no leader, reads stop at once, and not 0.1 s later. | |
| suspended-write | Every write waits for a round trip to two other racks before it runs. A read may wait for a reading of its owner's clock. A request that asks no owner, a refusal too, a blob batch, a copy, a rename from a signed source, and one that is anonymous, names a stored policy or has an `Origin` wait for another server's. A lone client's public reads took 6.4 ms each, against 0.6 with a signature. Long downloads have clocks read as they go. | After a pause, or a step of its clock, of over 7 s a front-end refuses writes for a second, and the uploads under way. After one of over 1 s it needs the first range. One that reaches no other clock answers 503 to those that wait for one. An owner that reaches no witness answers no reads while a write is in time. A write is tried for 6.75 s, and not 7. | A new call to extent nodes, a new answer to `extent.vouch`, and a new form of `range.read-clock`. |
| unknown-account | An anonymous request, or one with an `Origin`, for an account that does not exist waits for the accounts to be read. | It gets 503, and not 403, if they cannot be. | |
| large-root | | A partition key is refused writes at about 400 GiB of rows, or 20 GiB with the longest keys. | A field in reports. |
| renamed-away | A backup asks each range once more, reads each account's catalog twice more, and may take an account's snapshots again. | That account's renames and events wait for as long as those snapshots take, and 2 s more if the backup stalls. A file's rename gets 503 after 4 s. | Two calls to owners, a flag in a blob's delete, two floors for each account that renames, a field in the manifest, four commands, and rows under `$halts/`. |
| late-quota | Where there are quotas, ranges scan their rows more often. | | A field in reports. |
| full-windows | An append that a busy node refuses is sent to it again, up to four times a second. | | |
| patient-leader | Each split, merge or move waits for five more commits first. | They wait while a quorum takes over 0.25 s to answer, or 1 s to commit. A delay that follows the lead moves it about twice a minute. | |
| small-quorum | Raft's packets have at most 1,280 bytes. | A Raft stream that takes nothing for 5 s is dropped, and dialled again. | |
| hung-read | A cached read passes to another goroutine. | | |
| memory | A large answer may take further trips to its owner. The cache shrinks while memory is short. | An account has about two of the largest answers in hand at once, and its reads may be broken off for a lighter account. A small node takes a quarter fewer connections, and refuses an account that has 1,000 commands waiting for disks. | A command carries its room. |
| lapsed-lease, late-visibility | A read that first shows a lapsed lease may wait for a commit, and for the mirror. | Behind a stuck log, reads of the same partition key wait for about 5 s. A newly lapsed lease cannot be shown while nothing can be stored. | Optional fields in a container's entry, an extent's record and a root. |
| wrong-clock | | A new leader needs most machines. An outage without synchronised clocks, or a step of over 10 s, needs `strake clock accept`. | A record, and fields in heartbeats. |
| empty-cluster, empty-mount-point | | A new cluster serves nothing until it has three racks. A node's folder must be writable. A replaced disk must be declared new. A node that has lost `known.json` must be able to read every listed disk, and be told which are new. A cluster that is first started over an hour after `strake init` waits for `strake coordinator found`. | `known.json`; labels and Raft's requests name the founding; `set_up_at` in `node.toml`, and one more procedure. |
| reused-address, forgotten-nodes | An inventory of every node every ten minutes. | A node whose certificate has been lost cannot be removed, nor a coordinator replaced while no node answers. A rebuild waits until the coordinators have listened for 3 s. | Requests name their node; a census on each disk; a generation in a replacement's certificate, and in the roster. |
| lost-coordinators | | Nodes that followed a recovery of which a later one knew nothing may stay down until a rebuild. | A record for each node without the extent role. After a recovery, epochs and IDs begin at a random place. |
| mirror-behind | | New extents, repairs and operators' orders wait while the mirror is behind. A full stop may take 3 s longer. | Fields in the mirror's record. |
| forgotten-names | | A forced seal and a reopening are refused while some range's log has no node that answers, and after 255 losses until the next rebuild or recovery. | Fields in heartbeats and orders. |
| moved-log | Every node's inventory, after a forced seal that follows a recovery. | A forced seal is refused until the nodes that run have said what they hold and, after a recovery, while one that is down or cannot be used is known to hold more. The extent's record then marks the seal, and it is not collected while a node or a disk is down. | |
| unreadable-journal | | One unreadable segment takes its whole disk out of service. | |
| descriptors | | Clients get at most half of the limit on open files. | |
| etcd-exit | | When etcd crashes, the other roles of its process start afresh too. `plain_runtime` does not switch that off. | |
| delete-after-500, late-protection, stale-expiry, deleted-account | A write in each range that is concerned. | They fail while one of those ranges is out of reach. | New rows and commands in the catalog. |
| refused-append, rename-race, half-rename, self-copy | Three writes for each renamed blob, not two. A write to a blob reads one more row. | A rival append gets 409. A dead front-end's rename holds its sources for 10 s. A directory's rename may take over 10 s. | New rows and commands; `100 Continue` during a long walk. |
| empty-message-id, ignored-options, unmarked-directory | A file's rename or recursive delete lists beneath it once. | Requests that were misread now get a 4xx. A file with paths beneath its name cannot be renamed. | |
| small-answers, small-hangs | With versioning, each flush keeps a version. | Requests that were misread now get a 4xx. | Blobs' rows have version 2. |
| empty-etag, foreign-continuation | | A write with an empty `If-Match` or `x-ms-if-tags`, and a walk with another's continuation, get 400. | |
| row-bound, reused-message-id | A restored queue's numbers take more bytes. | A signature with a row key and no partition key is refused. | |
| twin-blocks, skipped-checks, empty-segment | | A list with two blocks of one ID, a date in a named zone but GMT, and a new Data Lake path that has an empty segment or is not UTF-8 get 400. | A block's ID with stray bits is stored in 66 bytes. |
| half-read-xml, untrue-listings | XML is read twice, but for the usual messages. | A document with an unknown element, and a search that names no tag, get 400. | |
| signature-fields, batch-path, rebound-host | | Signatures from before 2015, those for a name with a line feed, and batches that can be read in two ways are refused. | |
| proxied-write, pipelined-write | A client that pipelines waits a round trip a second. | The balancer needs root and nftables, in place of HAProxy. | |
| prune, foreign-backup, restore-again, restored-key | A prune reads what it removes. | Queues cannot be used until a restore is over. A restore must write to the place, or be given `--read-only`. | New versions of backups, queues' rows and the stream manager's records. |
| half-restored, false-empty | A backup lists the names twice. Deleting an empty directory takes more reads, and two more writes. Reading a directory looks up one more row. Marking directories after a write takes four more writes. | That delete gets 503 while a directory above it is being renamed or deleted. Readers of the directory wait for it, or get 503 for 5 s if its front-end dies. One that dies while marking holds its path and directory for 10 s. | A claim may hide its blob. |
| refused-halfway | A directory is listed twice. | If names clash, a batch's files cannot be written until it ends. | Some renamed blobs carry a digest of their source. |
| orphaned-restore | A whole restore reads and writes each queue's first row once more, from the machine where it runs, and fences every range twice. | All its queues are listed, and answer 503, from the start. | A field in `ingest.write`. |
| restore-size | A restore scans the rows of blobs again for each slice of its work. | | A new command, and fields in two others. |
| upkeep-stall, flush-stall | A server takes its snapshots one at a time. Small rows are flushed sooner. | | |
| kept-garbage | A range with many blobs scans its rows sooner after it opens. An owner's read of a dropped extent begins again after 2 s, not 3. A slow log is copied from the journal to a file after 30 s, not 60, and up to twice as often. | | Fields in a commit and in the answer to a takeover. |
| full-cluster, small-hangs | On nodes of one disk, the largest blob extents are half as long, and twice as many. | A full cluster rewrites one range at a time. A blob extent is kept for 35 s after it was read, or its range failed over. | Two new procedures, and fields in a commit and in `Space`. |
| small-hangs | A copy that links an extent makes one more call to the manager. | A copy that the manager keeps waiting for a second gets bytes of its own. | A field in `blob.copy`. |
| no-leader | A log that was refused a spare asks again every 2 s, while the cluster has the nodes. Every range keeps two to four blob extents open, and asks after its open extents every 10 s. As often, each server asks the leader where 256 sealed ones are. | With no leader, a range's last blob extent is not collected, and takes no copies beyond 256 MiB. A takeover has more extents to seal. | Fields in `Space` and `blob.upload`. |
| false-comfort | Every node calls the leader every 10 s. | Nodes in different racks can seldom be drained at once. | A damaged replica's file is renamed. The coordinators keep a record of each node without the extent role. |
| slow-open, excused-owner, sick-leader | Probes are larger with jumbo frames. Writes are paced while a flush of a long log is slow. | Large writes wait while their log is 1.5 s behind. On narrow links, ranges with long logs fail over to the same few servers. A server that freezes just after a long replay is failed over after 1.25 s, not 0.4. An overloaded range may be moved for nothing, every few minutes. | Fields in reports. |
| unreachable-owner, three-racks | A forwarded request crosses the network twice. | | Two new calls between nodes. |

Speed was measured only for the fixes together, first at 8e4239f, on three nodes of one quiet AMD machine with 32 cores. The two commits took turns, three runs each.
These are medians, with the range in brackets. No answer was wrong, and every run was within the latency targets.

| | ee19a51 | 8e4239f |
| --- | --- | --- |
| `depots` at 30,000/s for 15 s: a row read's median, ms | 1.06 (1.02 to 1.06) | 2.11 (in all three) |
| its p99 | 2.3 (2.2 to 2.6) | 4.0 (3.9 to 4.0) |
| a row write's median | 3.26 (3.14 to 3.33) | 4.35 (in all three) |
| p99 of all requests | 6.9 (6.5 to 7.4) | 8.7 (7.6 to 9.0) |
| the servers' CPU a request, µs | 221 (212 to 240) | 279 (277 to 279) |
| `rows --reads 1`, as fast as it goes for 8 s: requests/s | 289,000 (288,000 to 289,000) | 205,000 (204,000 to 205,000) |
| the servers' CPU a request, µs | 67 (in all three) | 89 (88 to 89) |

So a read takes twice as long, a write a third longer, and the mix a quarter more CPU. Reads alone run 29% slower. Most of that is probably the round trips of suspended-owner and suspended-write.
At 83233cf, when a read waited for one replica and a write for no clock, reads took twice as long already, but a write took only 5% longer and the mix 12% more CPU.

The same was run again at b99002f, on a machine that was far less steady. No answer was wrong. Each commit missed a latency target of `depots` in two runs of three; ee19a51 missed that of `rows` twice, and b99002f once.

| | ee19a51 | b99002f |
| --- | --- | --- |
| `depots`: a row read's median, ms | 1.25 (1.18 to 1.41) | 2.50 (2.24 to 3.01) |
| a row write's median | 4.22 (3.97 to 5.38) | 5.89 (4.99 to 7.17) |
| p99 of all requests | 13.1 (12.3 to 15.6) | 17.9 (7.8 to 20.5) |
| the servers' CPU a request, µs | 259 (256 to 301) | 340 (290 to 354) |
| `rows --reads 1`: requests/s | 158,000 (151,000 to 223,000) | 130,000 (108,000 to 153,000) |

It was run last at c4dfcef, after all the fixes. No answer was wrong. Each commit missed a latency target of `depots` in one run of three.

| | ee19a51 | c4dfcef |
| --- | --- | --- |
| `depots`: a row read's median, ms | 1.18 (1.18 to 1.22) | 2.37 (2.37 to 2.50) |
| a row write's median | 3.90 (3.84 to 4.03) | 5.25 (5.12 to 5.50) |
| p99 of all requests | 10.0 (9.5 to 14.6) | 9.7 (9.0 to 13.3) |
| the servers' CPU a request, µs | 253 (245 to 285) | 328 (313 to 335) |
| 16 clients download blobs of 16 MiB: requests/s | 422 (377 to 424) | 412 (403 to 416) |

The ratios are much as before, and what the later fixes add is within the noise.
[The targets that were missed](../docs/performance.md) stay missed, and were not measured again.
