# Upgrades

## One live format behind the newest

### The problem

0.8.0 could serve at formats 6, 7 and 8, so that any of three releases could run beside it. That took 184 checks of the format in 131 files, and 28 files that only spoke format 6: a second way to detect pauses,
to revoke keys, to share credit, to move a blob and to number a recovery. Format 9 would have made four. Each change to the path of a request had to be right at all of them, and 0.8.0's tests of mixed clusters each ran twice.

What was stored must still open, however, and a cluster that runs 0.8.0 may never have been finalized.

### Options

| option | why not |
| --- | --- |
| Refuse formats 6 and 7, and tell operators to finalize with 0.8.0. | It needs no code, but a directory would then open only with a binary that its owner may no longer have. |
| A command that rewrites the disks offline. | There is nothing to rewrite. 0.8.0's finalize changed one number, and every reader takes the old rows. A command would also have to reach every disk of every machine. |
| Raise a stopped cluster straight to 9, so that every older caller is refused. | A `node.toml` keeps the format that it was written with. A node that lost its disk in the middle of a rolling upgrade would read 6 there, and finalize the cluster. Format 9 also has steps that need running front-ends. |
| Raise to 8 unless an old coordinator answers, as 0.8.0 did for format 2. | Silence proves nothing. One node with the new binary, behind a cut link or first up after a power cut, would raise itself. Its gossip would then stop every old node, for good. |
| Raise once most coordinators' ports refuse connections. | That is just as true after a power cut, and a firewall that drops packets would hold everybody up. |
| **Raise to 8 once most coordinators say that they run this build and wait, or one has been raised.** | Chosen. It is about 90 lines. |

The raise is then the same as a finalize by 0.8.0 at which every node crashed, which that release's fault tests cover. So the other packages needed no migration: each took its checks of formats 7 and 8 for true, and deleted the other side.

An old storage node that was left running is not looked for, since a node knows only the coordinators. Builds before 0.8.0 are refused by every new node, and stop when gossip reaches them. 0.8.0 goes over to format 8, as after any finalize that it had missed.

The price is that a node with an old `node.toml` and no label waits for a coordinator before it starts. It could not have joined without one. If most coordinators are lost as well, `format = 8` in one file ends the wait.

### What failed

- **Waiting changed the cluster.** A node that waits listens on its port, and answered the pings of old nodes like any endpoint, with its clock. 0.8.0 at format 6 takes a frame with a clock as news of a finalize, so the whole running cluster went to format 7.
  I had guarded only the frames that the waiting node sends as a caller. The test that found it restarts the old nodes around two waiting ones, and then reads every label. An endpoint without an address now answers with no clock.
- **The commands did not notice a cluster of format 2.** They asked each coordinator by its name, which that release does not understand, and took the error for silence. They now ask as a node does.
- **0.8.0's `upgrade finalize` would have raised a cluster to 9,** since it goes by the number that each node reports, and would have skipped the steps of that format. This was found by reading. Nodes now report 8 in the field that it reads, and 9 in a new one.
- **A test waited in vain for 38e9842 to be healthy after a rebuild.** The rebuild had missed two empty extents that were just being made, which that release reports until they are dropped. The test now drops them.
- **Deleting the old side of a check weakened two tests without failing them.** `strake chaos` made its unindexed containers, and a test of restores its old digests, through a gate at an old format. Once nothing read that gate, both made the new form and passed. Each now names the old form.

### Versions

Releases were named by commits, since the Makefile wanted a tag and a clone may have none. The version is now a constant in the source. A test compares it with the changelog and with the table of releases in the manual.
The cost is that two builds from between releases print the same version.

## Opening what earlier releases stored

38e9842 refused the directories and the backups of ee19a51, although that release's manual promised that every later build would read them. `strake up` on such a directory removed `cluster.json`, and then
neither served nor exited. Formats 3 to 6 had each been introduced by refusing the one before. The rolling upgrade had only ever been tested against a made-up next format, patched into the same source.

## One gate for format 7

Each process has one `format.Gate`, and `strake upgrade finalize` raises them all, at different moments.

| option | why not |
| --- | --- |
| Each layer reads the membership record. | `rpc` lies below it, and a test of one layer would need a membership. |
| Two phases: "format 7 is allowed", and then "every node knows that". | The second is never certain, since a node can restart with an old label. Each protocol would still have to work with a peer that has not heard. |
| **Senders and writers ask the gate. Receivers and readers accept both forms.** | Chosen. It costs one atomic load, and nodes may disagree for any length of time. |

38e9842 would misread the timers in rows of format 7, so it must refuse such a backup. Raising the place's version would do that, but it would also lock that release out of the older backups there,
which are the only way back after a finalize. So a manifest wraps each checkpoint in the cluster's format, which is the one number that 38e9842 checks for each backup.

## Format 2

The diff between the two releases has 530 files, and these stored things in it changed. Three of them changed in meaning under an unchanged layout.

| part | change | what would have happened without a migration |
| --- | --- | --- |
| stream manager's records | Version 3 adds eight bytes to an extent. | No coordinator leads. |
| queue's header | It gains a flag. | Every request fails. |
| blob's rows | The layout is the same, but deletes find live snapshots only by new marker rows. | Accepting version 1 as it is lets a blob be deleted from under its snapshots. |
| catalog entry | A mark meant "finish this delete, soft or not". It now means "discard". | A soft delete that a crash had interrupted destroys the container. |
| labels | A node's further disks must name the founding, or they count as mount points. | A node with two disks refuses to start. |
| backups | Completion is shown by a mark, a manifest names its origin differently, and a file has a fourth field. | They are refused. |

Reading the diff found all but the labels. That one was found by running the real old binary with `--disks 2`.

| option for the rows | why not |
| --- | --- |
| Accept both versions in `blob` and `queue`, and scan for old snapshots at each delete. | It needs no migration at all, but every delete pays a further scan for good, and format 2 stays in the two packages that change most. |
| Rewrite the disks offline. | A range's rows are spread over extents on many machines, so it takes a running cluster to read them. |
| Each front-end rewrites before it serves. | Hundreds would repeat the same scan, and only a file on each would say that the work is owed. |
| **The leader has the ranges rewrite, and the front-ends wait.** | Chosen. The coordinators' own old records show that the work is owed, and survive a rebuild. |

The stream manager's records are translated whenever they are read, and never rewritten in bulk. So the copies in the mirror need no migration of their own.

A migrated cluster goes straight to format 7. Stopping at 6 would let 38e9842 start on rows that were half rewritten.

A migrated node's gossip stops every node of ee19a51 that hears it. An operator who tried the usual rolling upgrade would therefore have stopped the whole cluster with its first node, so a node first asks whether an old coordinator still answers.

Two things cannot be recovered, because format 2 did not store them. A block ID whose Base64 has stray bits was stored without them, so it must be committed in its usual spelling.
An unflushed Data Lake append has no checksum, so a repeat of it after the migration is refused as a conflict, and the first copy stays.

## Measured

Three storage nodes and three coordinators ran on one shared machine. ee19a51 wrote 300,000 blobs of 100 bytes and 200,000 messages, and was killed.
The leader rewrote them in 1.0 s. In a second run every process was killed 0.5 s into the rewriting; the next start finished it in 1.0 s, and the listing of names and ETags was the same as before.

## Attempts to break it

| what was tried, with the real releases | outcome |
| --- | --- |
| the first `strake up --tls`, before finalize, and then the old `strake up` | **Failed.** The second authority adds settings to `node.toml` that 38e9842 refuses. Such a cluster now gets one authority. |
| a disk of format 2 whose label cannot be rewritten, as when it is full (found by reading) | **Failed.** The node took it for a mount point, and refused to start. The check now knows format 2's labels, and the step that rewrote them first is gone. |
| finalize from a copy of `cluster.json` that lacks a node which is only a front-end, and still runs 38e9842 | **Failed.** The upgrade was finalized without asking that node. The command now also asks the nodes that the leader has on record. |
| a change of leader in a mixed cluster of four machines | **Failed** once, by [ending timers early](run-time.md#heartbeats-that-waited-for-an-election). |
| `node add`, `node remove`, `certs renew` and `coordinator replace` by each build, with a change of every node's build in between | Held. |
| forced recoveries by each build's command, on each build's nodes | Held. |
| finalize during directory renames and backups | Held. Every backup had every file. |
| a storage node of ee19a51 that runs on through the migration, with clients writing to it | Held. It acknowledged 193 writes in three runs before it stopped, and all were read back. Its frames are still accepted, so only gossip stops it. |
| killing the first `backup prune` in a place of format 2, 150 times while it raised the version | Held. The backup was listed as complete and verified each time, and a second `prune` succeeded. |
| releasing, stopping or failing a disk during appends, reads and copies, under the race detector | Held, for 20 seeds. |

The stream layer's assertions were traced to their callers, by reading. None can be reached from a recovery, a disk or an old peer, with one exception: `checkRacks` stops a leader if a node that has no replicas
comes back in another rack in the instant between the choice of an extent's nodes and its record. Another coordinator then leads.

`strake status --wait` can succeed about 0.1 s before `strake up` has written `cluster.json`, since that polls every 100 ms. This was so in 5 of 8 starts of ee19a51, and in 7 of 8 of this build. It has since been [mended](bugs/early-wait.md).

Erasure coding was tried during a rolling upgrade from 4ec3250f, on seven racks and under the checked load: `TestBlobsAreCodedThroughoutARollingUpgrade`. With three storage nodes upgraded, the coordinators went forward, back and forward again.
At three stages coding was turned off and on, and a disk was emptied. Every check passed in its first run, of 18,980 attempts, and all blobs were read back without three racks' fragments.

### The stopped migration, by the manual

An independent test followed the manual with the real releases and Python's SDKs, in fourteen runs. Each stored every kind of blob, with snapshots, tags, leases and uncommitted blocks, and tables and queues, and compared all that it could read after the raise and after the finalize.

| what was tried | outcome |
| --- | --- |
| Formats 2, 6 and 7, and 7 under 0.8.0, killed at the first raised label and three more times | Held. |
| 0.8.0 killed in its finalize, with the coordinators at 8 and the storage nodes at 6 or 7; or as it began to migrate format 2 | Held. |
| The new `strake up` and the new commands, beside the running old cluster | They were refused, and no label changed. |
| The old `strake up`, after one coordinator had been raised | Held. With format 2 that coordinator refused to start, and 0.8.0 went over to format 8. |
| Two coordinators of three lost, with `format = 8` and a rebuild; or one and a storage node wiped | Held. |
| Backups of formats 2 and 7, restored afterwards | Held. |
| In eight more runs, a restore that was killed under formats 2, 6 and 7, and under 0.8.0 at 6 | Held. The new command finished it, before the finalize or after. |

In three runs the facts of a queue differed. In the two that were read in full, `ExpirationTime` was a second later, as it is after any outage that goes uncounted.

One deleted test had left a gap: a forced recovery from a coordinator that has missed a rebuild at format 6. A finalize used to wait for every coordinator, and the stopped migration does not, while this build skips no numbers.
The two recoveries can then have the same number, but the random place of the first keeps the nodes out, and a rebuild loses nothing. `TestARecoveryAfterARebuildAtFormat6ThatItsSurvivorMissed` now checks that.
Its first form failed in 4 runs of 5, because `Reload` in `test/cluster` undoes an `Install`. The two tests of rival recoveries had that fault too, and so started some nodes with 0.8.0. They pass with this build as well.

Two tests were loosened for this release, and a second reader let both stand. A message's shown end may differ by under 2 s and not 1 s, since it is now rounded where it was cut. Replicas without a record are dropped after a rebuild, but only if all are empty, as the manual says.
