# Bugs that the checks found

Each entry says how the bug showed, why, and what now keeps it away. Figures are from a busy machine.

## A front-end with a wrong clock refused good requests

**Symptom.** `strake chaos --seed 2`: while one node's clock was two days off, 847 requests through it got
403 AuthenticationFailed, which no SDK retries.
**Cause.** Request dates and the expiry of signatures were judged by the machine's own clock. Using the partition
server's clock, the first fix, left out front-ends that are no servers, and any node before its first heartbeat.
**Fix.** The accounts, which a front-end must have fresh anyway, come with the cluster's time, and it goes by that.
It no longer has a wall clock at all.

## An owner could stamp rows by a clock that nobody had checked

**Symptom.** Found by reading the code for the bug above. `TestAnOwnerThatStartsWithAWrongClock` fails without the two fixes.
**Cause.** A server started from its own wall clock, ignored any reading of cluster time that took over 250 ms, and
opened ranges regardless. A range's time never goes back, so one write would have put it two days ahead for good.
**Fix.** No range opens before the first reading. A slow reading counts too, if the clock is off by more than it took.

## A timeout was answered with 400

**Symptom.** Clients logged "unsolicited response: 400 Bad Request" in two of the first three runs.
**Cause.** A connection that sent nothing for 30 s was told that its request was malformed. Clients open spare
connections during a stall, and one that uses such a connection just then takes the 400 for its answer.
**Fix.** A timeout in a request's head closes the connection without a word, and one in its body is 500
OperationTimedOut. `TestATimeoutIsNeverBlamedOnTheRequest`.

## Small nodes went over their memory budget

**Symptom.** `TestTableOfTenTimesTheMemoryBudget`: with a budget of 128 MiB, the nodes peaked at 131 to 139 MiB.
**Cause.** A tenth of the budget was left for the program's own pages, which take 29 MiB. With that put right the
owner still peaked at 132 MiB: its caches were shares of the whole budget, and with a compaction's buffers 88 MiB was live.
**Fix.** The runtime's limit leaves at least 40 MiB, and the server divides what remains after 64 MiB. The peaks were
then 105 to 109 MiB. A budget below 128 MiB is still not kept.

## Garbage stayed for most of a minute

**Symptom.** `TestDiskUseLevelsOffUnderChurn`: with 0.4 GiB live (three copies) and 37 MiB of garbage a second, the disks
levelled off at 1.9 to 2.5 GiB.
**Cause.** Three waits in a row: up to 10 s for a collection to empty a sparse extent, 10 s for the next to drop it, and
15 s of reprieve for running reads.
**Fix.** A collector that is finding garbage rests for 2 s, and the reprieve is 8 s. The level fell to 1.3 to 1.6 GiB.
That was still over the test's bound of 1,106 MiB, and for a while the test was relaxed instead. With the bound restored it
failed, and these followed (MiB in passes 8 to 15, one or two runs each):

| change | level |
| --- | --- |
| none, as far as pass 12 | 1,216 to 1,699 |
| collect when 8 MiB has been written, not by the clock; a reprieve of 3 s, but 15 s for an extent that a download holds | 916 to 1,318 |
| and blob extents that start at 16 MiB, not 32, which we kept | 883 to 981 |
| or at 8 MiB, which doubles the allocations again | 881 to 951 |

One run each of the last two also let journal segments grow less readily, which changed nothing and was undone: 192 MiB of each level is journals. They are a
fixed amount only in that they spill at 640 MiB a node, which heavier logging can reach. And the last 4 s or so of garbage are always on disk, so far faster churn levels off higher.

## An owner that only the managers could reach kept its ranges

**Symptom.** `strake chaos --seed 71 --faults cut-partly,cut-one-way,slow,reshape` on four nodes: a gap of 13.8 s, as long
as a cut between one node and the other storage nodes lasted.
**Cause.** The manager moved a range only when its log was stuck. A range that no write happened to reach was never
stuck, and no other front-end could reach it.
**Fix.** Every 2 s a server asks the replicas of one of its logs to answer. When they have not for 1.5 s, it reports all its
ranges as read-only, and they move. `TestAnIdleOwnerThatOnlyTheManagersCanReach`.

## A seal rested on one copy for as long as two racks were down

**Symptom.** Found by reading. Two racks lose power, and the third is lost before they return. Both survivors have every
acknowledged byte, yet the log is sealed beyond their end, and its range cannot open. `TestNoSealRestsOnATailThatCannotBeCopied`.
**Cause.** Two seconds into the outage the manager sealed each open extent at the length of the one replica that
answered, unacknowledged tail and all. That is safe only if the tail is copied at once, and there was nowhere to copy it to.
**Fix.** A seal that rests on one copy waits until a second rack is up. If the copy is lost in the moment between
the seal and the repair, the tail is given up instead (`forfeit.go`).

## A backlog made the log flee from sound extents

**Symptom.** Found by reading. With 24 writes of 4 MiB waiting through a hiccup of 100 ms, the log left 19 sound extents
and shunned their nodes. `TestABurstOfLargeWritesIsLoggedOnOneExtent`.
**Cause.** The log sent all that it had. Beyond 64 MiB the transport or the journal answers Busy, which the log took for a
failed replica. So it sent the whole backlog to the next extent, with the same result.
**Fix.** A log sends at most 4 MiB, and one batch, ahead of the answers. That was for each log, and 24 ranges with
one such write each still left 16 sound extents (`TestBacklogsInManyRangesShunNoSoundNode`). A server's logs now share a window of 16 MiB
for batches of 32 KiB or more. Four or more servers with full windows on one node may still be refused, and then [wait their turn](bugs/full-windows.md).

## The collector could bring a deleted container's row back

**Symptom.** Found by reading. A row of a deleted container, and the blob data behind it, stayed for good where no
client could reach them. `TestTheCollectorNeverRevivesADiscardedRow`.
**Cause.** A discard takes no locks, and relies on guards to stop later writes. The collector has no guard. While the discard
was being flushed it could still read the row, and it wrote it, with its moved spans, to a memtable that the flush did not cover.
**Fix.** A collection notes what is discarded while it runs, and its writes to such keys are dropped when they commit.

## A late heartbeat could bar a live server for a whole term

**Symptom.** Found by reading. The server stays "down" and gets no range, though it runs and sends heartbeats.
`TestALateHeartbeatFromADeadRunDoesNotBarTheLiveOne`.
**Cause.** The partition manager took any boot that it had not seen for the newest, and refused the one before it from then
on. A dead process's last heartbeat, held up by a cut, can arrive after its successor's first.
**Fix.** A boot that seemed to be replaced is refused only while the other is being heard.

## A short stall became a lasting one on nodes with little memory

**Symptom.** `strake chaos --seed 81` beside `strake bench depots --rate 5000`, on five nodes of 160 MiB: after a rack was
lost next to nothing succeeded for over two minutes. Live servers were declared down in turn, and ranges passed epoch 35.
**Cause.** Thousands of clients piled up during the failover, and their connections alone took more than the runtime's
memory limit. The garbage collector then ran without rest, heartbeats were late, and each failover brought more clients.
**Fix.** The limit rises to leave room for garbage of half of what is in use. Side by side, after a stall of 4 s at 3,000
requests/s: 372 collections and no recovery in the 16 s that were watched, against 33 and full speed within 2 s.
`TestTheMemoryLimitLeavesTheCollectorRoom`. Connections were then bounded by number and not by the budget, and those nodes
reached 361 MiB. Leaving only a quarter was tried too, and recovery then took 5 to 8 s.

## Three bugs in the checks themselves

- A queue was drained until no attempt had failed for 6.5 s, which with two dead front-ends never happened. Only an attempt that may have hidden a message now restarts that wait.
- A short, slow run could draw no task for `names`, which was then undecided. Every workload now goes once at the start.
- An answer that came just as its attempt timed out was discarded by the SDK, and recorded as an unreadable success. The SDK no longer sees the deadline.

One thing is unexplained: in one run of `--seed 51 --faults havoc,reshape` a paused coordinator ended without a word in its
log, as after SIGKILL. The machine was shared, and the seed passed when it was next run. `strake chaos` now keeps how each
process ended. Three more runs of the seed showed nothing. The kernel logged no kill for want of memory; etcd's fatal messages do reach the log; and a
SIGHUP to an orphaned group would have ended every node, since they share one. Process IDs on that machine wrapped round about every 80 s, so a kill
meant for some earlier process is the likeliest cause, but it is a guess. A compiler was later killed there in the same way.

## A range never opened again after losing one rack

**Symptom.** `TestADoubtfulTailMayBeLostWithItsRackBeforeItIsSecured`, written from a doubt about [safety rule 5](../docs/testing.md#mutations): the range was
"still opening" for good, and a blob extent stayed lost. Seed 5021 of the simulation later met the same case by chance.
**Cause.** The sealed length took in an unacknowledged tail with one copy, and that copy went before another was made.
**Fix.** The manager gives such a tail up (`forfeit.go`, and `seal-rule.md` here). The first fix waited 15 s for the
holder, which that seed showed to break the 10 s. `TestARangeDoesNotWaitForTheLostHolderOfADoubtfulTail`.

## One stall put off expiry and collection fifty times as long

**Symptom.** In 22 of the simulation's first 321 seeds, an expired row was still there 35 s after the faults had ended.
**Cause.** The collector rested for fifty times as long as its scan had taken, waits for a cut or a stalled disk included.
**Fix.** The rest follows from the rows and bytes scanned. `TestRowsExpireOnTimeWhoeverOwnsThem`.

## Logs raced through extents, and so kept the nodes too busy to take them

**Symptom.** Seed 2406 of the simulation: 3,500 new extents a second, and no write for as long as the run went on.
**Cause.** A node whose journal is full or overrun refuses appends but still creates extents. With three racks up it
cannot be avoided, so each log took another extent at once, and the notes of those kept the journals overrun.
**Fix.** After two extents that took nothing, a log waits longer for each, up to 500 ms. In
`TestALogThatIsRefusedEverywhereDoesNotRaceThroughExtents` it left 862 extents in 5 s before, and now may leave 30.

## With three racks, one slow node stopped every table and blob

**Symptom.** A scenario with a slow link failed once in about a thousand runs: a range took 14 s to secure its tail. With
one disk at a steady 300 ms a sync, nothing large was written at all. `TestTablesAndBlobsWaitForASlowReplicaThatCannotBeAvoided`.
**Cause.** A large append gave up on a replica that was 250 ms behind the others, and began again on a new extent. That
had a replica on the same node, there being no other rack.
**Fix.** It waits for a replica that it was given in spite of having asked to avoid that node.

## Giving up a tail could cut acknowledged bytes

**Symptom.** Found by reading. An extent is sealed on the word of one replica, which then goes away, and the other two come back with old
disks. The seal was cut back to theirs, though the manager had been told that more was acknowledged. `TestAcknowledgedBytesAreNeverTruncated`.
**Cause.** The seal rule was run afresh, without what the absent replica had said.
**Fix.** A doubtful extent's record keeps the most that a replica or the writer said was acknowledged, and nothing below that is given up. Trusting
only replicas that never restarted was considered and set aside: a power cut and one lost rack, which the promises cover, would leave a range closed
for good. So two old disks can still cost bytes whose acknowledgement nobody had yet heard of, as they can when an open extent is sealed.

## Connections and bodies took no notice of the memory budget

**Symptom.** Four nodes of 160 MiB at 3,000 requests/s, two of them stopped for 4 s: they peaked at 263 to 393 MiB.
**Cause.** Each service took 8,192 connections of about 80 KiB, and bodies 256 MiB, whatever the budget. One key holder could keep them all.
**Fix.** Connections get a third of the server's memory, and at least 512; bodies get a quarter, from 32 to 256 MiB. When there is no room, idle connections are
closed, and busy ones take turns (`rest/connections.go`). Side by side with the run above, the peaks were 176 to 253 MiB, and recovery took as long. That is still
over the budget: the shares are not reserved, and the collector is left room on top. Two fifths of what was live in such a stall were the HTTP library's
buffers. With our own loop, one run peaked at 149 to 170 MiB, and the 170 came before the stall.

## Writes made after a recovery of the coordinators were lost

**Symptom.** Found by reading, and then by `TestWritesAfterARecoveryAreKept`. After `coordinator recover` from a survivor that was behind, a blob was written,
its owner was killed, and the blob was gone.
**Cause.** The owner had outlived the coordinators, and was left alone. It was writing to a log extent of which the recovered metadata knew nothing.
**Fix.** After a forced recovery every range is assigned again, and each node's inventory fences the open replicas from before it.

## A planned stop was a failover

**Symptom.** After SIGTERM a node's ranges were unserved until the manager noticed. `TestANodeThatIsToldToStopHandsItsRangesOver`.
**Fix.** It drains itself first, for at most 1.5 s. SIGINT skips that, and is what `strake up` sends, since all its nodes stop together.

## The Java SDK could neither use Blob Batch nor download an empty blob to a file

**Symptom.** Every suite in `make conformance` passed, but a short script on the Java SDK failed twice: a batch's 200 was
reported as a failure, and the download got a 400.
**Cause.** An answer without a body was followed by one more line than Azure sends, which is sound MIME, but which that SDK
takes for an error document. And for an empty blob it asks for `x-ms-range: bytes=0--1`, which Azure ignores and we refused.
**Fix.** Both as in Azure. `TestAnAnswerInABatchHasNoSpareLine`, and `ErrorCodes` in `test/blob`. Each new client had its own
parser, and so told us more than further tests of a client that we had already.

## Blob writes stopped after 32 MiB without a manager

**Symptom.** `TestServingGoesOnWithoutCoordinators`: with every coordinator dead, a client's put of its 832nd blob of 40 KiB timed out.
**Cause.** Blob extents had just been made smaller, to bound garbage. A range left each at 16 MiB even with no spare to go to, and
then waited for the manager. Slower runs of the test never wrote that much.
**Fix.** With no spare the extent grows on, up to 512 MiB, and ends once there is one. `TestBlobsAreWrittenBeyondTheSpareExtentWithoutAManager`.

## The race detector could not judge recycled buffers

**Symptom.** `strake chaos` on a binary built with `-race` passed, but only because nobody read the nodes' logs. With `GORACE=halt_on_error=1`, six nodes
reported a race between the sending of a buffer and its next user.
**Cause.** Not the system's: a large append is recycled once all three replicas have answered, and our raw socket calls hid that order from the detector.
Nor did it see a buffer being spoiled, since it does not watch `clear`.
**Fix.** Race builds note the order, and spoil with `copy`. The same seed then gave no report. Set `GORACE=log_path=...` to keep the reports of a run that passes.

## A deposed leader could hold up every failover

**Symptom.** A seed of the simulation missed the 10 s while a deposed leader lingered. The harness was changed to end such
leaders with the other faults, which hid it. `TestADeposedManagerCannotHoldUpAFailover` served nothing for as long as one lingered.
**Cause.** Nodes looked for another leader only when theirs fell silent. A leader that is cut off steps down, but one
whose disk hangs need not: it can answer heartbeats and commit nothing, while its successor hears from no node.
That was seen in the simulation only; no real disk was made to hang.
**Fix.** A node asks all coordinators who leads every 2 s. The harness lets deposed leaders linger again.

## Two wrong clocks of four set the cluster's time

**Symptom.** `strake chaos --seed 70103` on three nodes: while the leader's clock and one server's were 5 s slow, messages
stayed hidden too long, and afterwards came back early. The `messages` check found 148 such answers.
**Cause.** Three servers and the leader made four votes, and a tie went to the earlier time.
**Fix.** The leader's clock does not vote where it would make the votes even. `TestAWrongClockAtTheLeaderCannotTieTheVote`.

## After a recovery of the coordinators, two owners could overlap

**Symptom.** Found by reading. A new owner took a range over while the old one, on a log of which the record was lost, could still
acknowledge writes and answer reads. `TestAnOwnerFromBeforeARecoveryIsStoppedBeforeTheNextBegins`.
**Cause.** Such logs are fenced by each node's inventory. Takeovers waited neither for those, which go four at a time, nor for the leases.
**Fix.** A range's first takeover after a recovery waits until no three racks can still vouch for an old owner, or until only nodes that are down
could. So an old owner that is cut off together with all three replicas of a forgotten log still goes on, until one of them is heard from.

## A recovery made later changes of leader fail ranges over

**Symptom.** Found by reading. Once there had been a forced recovery, the next new leader reassigned every range that had been split or merged since, and not moved.
`TestARecoveryReopensEachRangeOnlyOnce`.
**Cause.** A claim from before a recovery is known by its low epoch, and new ranges began at epoch 1.
**Fix.** They begin above the recovery, as reassigned ones do.

## A recovery could close a range for good

**Symptom.** Found by reading. After a recovery from a survivor that was behind, a range was "still reading the log", and no command could help.
`TestARangeGoesBackToAGapThatARecoveryLeftInItsLog`, `TestAnOwnerFromBeforeARecoveryChangesNothing`.
**Cause.** A spare is older than the extent that the log rolls to, so the survivor can know the log's end and not its middle. And until its range was taken over,
the old owner could allocate and commit, and so add such a gap, name tables that had no record, or drop extents that the survivor's root needed.
**Fix.** The manager refuses every epoch from before the recovery. What was logged before it ends at its first gap; any other gap is still an error.

## A forced seal threw away what a damaged replica still had

**Symptom.** Found by reading. With two disks gone and one failed sync on the third, `extent force-seal` ended the extent at 0 bytes,
though every acknowledged byte could still be read. `TestAForcedSealKeepsWhatIsGoodOfADamagedReplica`.
**Cause.** It gave a damaged replica no say, as the seal rule does. But the rule only waits, whereas this cannot be undone.
**Fix.** The good prefix of a damaged replica counts.

## A slow leader set the clocks back

`strake chaos` (seed 90411) saw six messages return 0.51 s early. The leader's packets had been delayed by 600 ms for 14 s, so every vote on the time
reached it that late, and the cluster's time sagged. Servers ignored it while their round trips were long. But the first quick heartbeats afterwards
brought the sagging time, and clocks stepped back by 0.6 s and then forward again. At first we had a server follow a fall of less than 3 s by only a millisecond
for each heartbeat, but a real fall then took up to twelve minutes to follow. Now the sag is stopped where it starts: a server says how long its last heartbeat
took, and a vote is not lowered by its own delay (`TestSlowHeartbeatsDoNotSetTheTimeBack`). A leader that is slow from its first moment still
sags until quick votes come. So servers give way by 1 ms, then 2, then 3: 36 ms in the first two seconds, and 3 s in twenty (`TestHowReadingsMoveTheClock`).

That fix had a bug of its own, found by reading. A server whose heartbeats always took over 100 ms could never lower its vote, so three clocks that were wrong in turn,
and each put right, set the cluster two days ahead (`TestASlowServerTakesBackAWrongVote`). A reading is now excused only as much as it may have been late.

## Touching the heap crashed builds with the race detector

**Symptom.** Found by reading, and then by `TestTouchingMemoryInUseChangesNothing`, which died of SIGSEGV in the runtime.
**Cause.** `go:norace` does not keep `sync/atomic` from calling the detector, which needs the processor that the goroutine had just given up.
**Fix.** Such builds do not touch the heap ahead. Others never made that call.

## A leader that heard only its own rack kept its office

**Symptom.** In an independent check, `strake chaos` (seed 113112, commit 2f3e802) cut one rack off from the other storage nodes for 14 s, and `gap` failed: ranges refused
requests for 14.5 s. Nothing was lost. `TestALeaderThatOnlyItsOwnRackCanReach`.
**Cause.** The leading coordinator was in that rack, and still reached the other coordinators. A leader handed on only if it heard no storage node at all. This one heard
its neighbour, gave it every range, and could allocate nothing. That would have lasted as long as the cut.
**Fix.** A leader that hears fewer than three racks has every coordinator probe a node in each rack, and hands on if another reaches three and it does not.
Handing on without asking is simpler, but leadership would go round every few seconds whenever the racks are really down. The test now takes 6 to 7 s to serve again, on a busy machine.
At cad244e the same seed cut off the same leader, with a gap of 3.6 s.

## A test whose victim waited for the test

**Symptom.** `TestOneAccountCannotUseUpAnOwner` failed once in `make test`: the victim's first call during a flood took 4.9 s, against a limit of 4. With three copies
running at once it took up to 7 s, and up to 2.4 s at commit 7276d65.
**Cause.** We suspected two new yields in the server, but it was slow without either. Only the first calls were slow, and only under floods of short requests. The test filled 600 sockets
one request at a time, under the race detector, in the process that also ran the victim's client.
**Fix.** The flood now writes 64 KiB at a time; its connections and limits are as they were. Against the same server, the longest wait in those floods is 0.17 s.
A review accepted the change, but found that the limit of 4 s is too loose to notice lost fairness: a server with an unfair line passes too, with scans 17 times slower.

## A snapshot's signature could move its file

**Symptom.** Found by reading. With a signature to read and delete one snapshot or version, a Data Lake rename moved the current blob to where the caller could read it. `TestAPI/SnapshotSignatures`.
**Cause.** A request to that API may not name a snapshot, but the source of a rename could. Its signature was checked against the snapshot, and the rest of the rename ignored that.
**Fix.** A source that names a snapshot or a version is refused.

## A disk that came back under another name had its replicas deleted

**Symptom.** Found by reading. A disk was copied, and one edit of `node.toml` put the copy in its place: the node deleted the copy's replicas, and then gave up the original
(`TestADiskThatIsGivenAnotherPathKeepsItsReplicas`). A disk that failed and was mounted elsewhere lost its open replicas (`TestADiskThatReturnsUnderAnotherNameKeepsItsOpenReplicas`).
**Cause.** A new disk loses the replicas that another disk of the node has too. That other could be about to be given up, or could have failed and only remember a replica as writable.
**Fix.** Disks that are no longer listed are released before new ones are opened, and a writable replica wins only on a disk that works.

## The checker crashed on a table that was gone

**Symptom.** `strake chaos --seed 170105` panicked in `read-back`. While `kill-all` had the nodes down, a test's cluster on the same machine took their ports, and answered the last reads with `TableNotFound`.
**Cause.** The check took every refusal for that of one key, and a query names none. Had a table really been lost, the run would have failed, but with no report.
**Fix.** A refused query counts as a loss (`TestDoctoredHistoriesFail`). Tests take their ports from 24000 up, so keep other clusters below that.

## A leader that could call nobody kept its office

**Symptom.** In an independent check, `strake chaos` (seed 170105, commit a84cf23) dropped the leader's own calls for 94 s, just after a failover, and `gap` failed: some ranges
refused writes for 91 s. Nothing was lost. `TestALeaderWhoseOwnCallsAreDropped`.
**Cause.** Heartbeats and Raft still got through, so the leader saw no silence, which was its only reason to doubt itself. It could not allocate or seal an extent, and ranges stopped
as they used up their spares. An earlier run had passed with this fault, which there lasted only 14 s.
**Fix.** Each second the leader calls one node that it hears in each rack. After three checks in a row that reach fewer than three, it hands on if another coordinator reaches them,
or if it cannot ask any. With an owner killed at the same moment, the test is served again in 5.4 s. The probes are small, so they may not notice a link that drops only large packets.

## A verdict outlived its judge

**Symptom.** `TestServingGoesOnWithoutCoordinators` failed once on an overloaded machine. Its output was lost, so this was found by reading, and may not be what happened.
**Cause.** Only the leader lifts a verdict. A node that was called limping or unreachable just before the coordinators died failed `/readyz` for as long as they stayed away, however well it was.
**Fix.** For a node that reaches its peers, a verdict lapses 10 s after the judge was last heard. `TestAStatusDoesNotOutliveItsDetectorForLong`.
The test has another way to fail there, which is no bug: a range that is changing hands at the moment of the kill is not settled, and stays closed.
