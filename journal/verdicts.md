# Verdicts on the promises

This is everything that Strake's requirements, design and documents promised at commit ee19a51, listed by someone who had written none of its code.
The list is frozen: no entry is renumbered, reworded or dropped. Each promise is stated at its full strength, even where [a document](../docs/guarantees.md) narrows it.
Only the last column changes when the check is repeated. At c4dfcef 79 were kept, and 46 were broken.
[The tenth check](#the-tenth-check) is of later builds, in which many of those bugs have been fixed, but it did not judge each entry anew. [The known issues](../docs/known-issues.md) say which are still open.

- **kept:** what is named was run, and passed. That is evidence, and no proof.
- **broken:** a case is known in which the promise fails, however rare, and even if a document states it as a limit. The bugs' stories are in [`journal/bugs`](bugs). A test that is named in brackets is expected to fail.
- **not checked:** nothing was run on a recent build.

The verdicts are for commit c4dfcef. The whole CI passed there, and so did every test that is named as passing. Of the 57 that are expected to fail, 52 showed their bugs in that run, and one does not run on Linux.
The other four were added by 959d719, up to which only tests and documents changed, and showed theirs there. Since then the case that broke Y1 has been mended, and that of P9 and P23 has got such a test, `TestRecoveriesThatDrawAlmostAlikeAreToldApart`. C1 is broken only in its letter, by two documented codes, and has none.
[The runs](#the-runs) are listed at the end. In the evidence,

- *chaos* names a check or a fault of [`strake chaos`](../docs/guarantees.md).
- *recorder* names a check or a plan of an independent recorder and checker, which shares no code with Strake and is not in this repository. With every node as its own process,
  it records what clients send and get back while nodes fail under load, and searches for one order that explains every answer.
- *Data Lake races* is a second such recorder, for appends, flushes, renames, deletes, tags and copies of a blob onto itself. Chaos `files` now does such work.
- *leaderless* is a third, for copies and renames between ranges, slow downloads, keys and a quota, while no coordinator leads, two racks are stopped, or owners are cut off.
- A name in italics is a scripted fault, each of which but *idle, then a rack* showed a bug at ee19a51.

## The requirements

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| B1 | A write that returned success is, at that moment, on three nodes in three racks. | kept | kept: chaos `replicas`; `TestTwoRacksAreDestroyedInTurn` |
| B2 | A write that returned success survives any crash or restart, of any number of processes or machines. | broken: `empty-cluster`, `unreadable-journal`, `reused-address` | **broken** by what is left of [`empty-cluster`](bugs/empty-cluster.md), if the coordinators and three racks forget everything within an hour of `strake init` (`TestAClusterThatForgetsEverythingInItsFirstHourServesNothing`). These passed: chaos `read-back`; recorder `crash`; `TestEmptyDirectoriesDoNotFoundASecondCluster`, `TestThreeRacksThatHaveForgottenEverythingServeNothing`, `TestFileThatCannotBeReadAtOneStartIsWholeAtTheNext`, `TestTheSuccessorOfARemovedNodeKeepsItsReplicas` |
| B3 | A write that returned success survives the permanent loss of one rack. | kept, at small scale | kept: chaos `read-back`; recorder `crash`; *idle, then a rack*. Not at full scale |
| B4 | Each object (row, blob, queue, lease) is linearizable. | broken: `lapsed-lease`, `self-copy`, `rename-race` | **broken** by what is left of [`empty-cluster`](bugs/empty-cluster.md), as in B2 (`TestAClusterThatForgetsEverythingInItsFirstHourServesNothing`). These passed: chaos `rows`, `blobs`, `pages`, `appends`, `leases`, `lapses`, `files`; recorder `rows`, `blobs`, `leases`, `queues`; leaderless; *lapsed lease*; `TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease`, `TestALeaseThatWasShownAsOverStaysSoThoughTheTimeIsSetBack` |
| B5 | Each batch within one partition key is linearizable: all of it applies, at one instant, or none. | kept | kept: chaos `rows`; recorder `rows` |
| B6 | A read shows the latest acknowledged state. | broken: `empty-cluster`, `suspended-owner` | **broken** by what is left of [`empty-cluster`](bugs/empty-cluster.md), as in B2 (`TestAClusterThatForgetsEverythingInItsFirstHourServesNothing`). These passed: chaos `rows`, `blobs`; recorder `rows`, `blobs`, `cold`; leaderless; `TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease` |
| B7 | An update conditional on an ETag never loses an update. | broken: `refused-append` | kept: chaos `rows`, `blobs`, `files`; recorder `rows`, `blobs`; leaderless |
| B8 | At most one server changes a key range at a time. | kept | kept: chaos `range-map`, `rows`; `TestAStalledOwnersAppendsAreNeverApplied`. Not tried after a write-off of nodes that still run |
| B9 | Writes from a stale owner are rejected, never applied. | kept | kept: chaos `life`, `rows`; recorder `stall` |
| B10 | Each enqueued message is delivered at least once. | broken: `wrong-clock` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), since a message may expire early when the time steps ahead as in D13 (by reasoning). These passed: chaos `messages`; recorder `queues`; *wrong clock*; `TestAMessageIsReadWholeOrRefused` |
| B11 | A received message is hidden during its visibility timeout. | kept, but for `wrong-clock` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), since a timeout ends early when the time steps ahead as in D13 (by reasoning). These passed: chaos `messages`; recorder `queues`, plan `clocks`. Checked to 0.5 s |
| B12 | A message that is not deleted reappears after its visibility timeout. | broken: `wrong-clock` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), since a timeout ends late when the time steps back as in D13 (by reasoning). These passed: chaos `messages`; recorder `queues`; *wrong clock* |
| B13 | During a split, move or failover a range refuses requests for at most 10 s. | broken: `blocked-log`, `flush-stall`, `hung-read`, `slow-open`, `sick-leader`, `three-racks`, `excused-owner`, `upkeep-stall`, `unreachable-owner` | **broken** by what is left of [`slow-open`](bugs/slow-open.md), on very narrow links (`TestABulkLoadOnVeryNarrowLinksNeverStopsItsRangeForLong`) or behind a flush that alone was stuck (`TestWritesGoOnInTimeAfterAFlushThatAloneWasStuck`); of [`patient-leader`](bugs/patient-leader.md), if every coordinator is very slow (`TestAFailoverEndsInTimeThoughEveryLeaderIsVerySlow`, `TestAFailoverEndsInTimeThoughEveryCoordinatorsDiskIsVerySlow`) or a delay follows the lead (`TestAFailoverEndsInTimeThoughADelayFollowsTheLeadRound`); of [`three-racks`](bugs/three-racks.md), with two racks up (`TestWithTwoRacksUpTheKeysOfADoubtfulTailAreReadInTime`); and by [`many-nodes`](bugs/many-nodes.md), on starved nodes (`TestEachOfACrowdOnAStarvedOwnerIsServedInTime`; no test shows their slow failovers). A crowd stops a range as in B16, a sick owner's failover may come late as in P19, and nothing fails over while no coordinator leads, as in C13. These passed: chaos `gap`; recorder `gap`; `TestALogIsNoLongerThanANarrowLinkCanReplayInTime`, `TestWritesGoOnInTimeAfterAFlushThatWasStuck`, `TestAFailoverUnderASlowLeaderEndsInTime`, `TestManyServersWithFullWindowsShunNoSoundNode`, `TestOneCutLinkAmongThreeRacksStopsNoRange` |
| B14 | Those refusals are retryable errors. | kept | kept: chaos `answers`; recorder `answers` |
| B15 | During a split, move or failover a range never returns a wrong answer. | kept, but for `lapsed-lease` | kept: every check of answers in chaos, the recorder and leaderless; `TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease` |
| B16 | A range that suddenly draws 40% of the load splits and moves while still serving, with no two owners overlapping. | kept, at small scale | **broken** by [`crowded-owner`](bugs/crowded-owner.md): a range that a crowd writes to through many front-ends is neither split nor served (`TestACrowdOfFrontEndsNeverStopsARangeForLong`), as was seen [on 200 small machines](../docs/performance.md#on-many-machines). And by what is left of [`patient-leader`](bugs/patient-leader.md): no range splits while the leader's commits are slow (`TestARangeSplitsThoughEveryCoordinatorsDiskIsSlow`), and a split stops its range for over 10 s if they turn slow during it (`TestASplitEndsInTimeThoughTheCoordinatorsDisksTurnSlowDuringIt`). These passed: a hot key beside each chaos run, at 600 requests/s only; `TestDemo`, `TestASplitUnderTheSlowestLeaderThatIsBorneEndsInTime` |
| B17 | When a partition server stalls for 30 s its lease passes on, and its pending appends are fenced off and never applied. | kept | kept: recorder `stall`; `TestStalledOwner` |
| B18 | When a rack dies, repair agrees on each sealed extent's length while foreground writes go on. | kept, at small scale | kept: chaos `lose-rack`, `replicas`; recorder `crash`. Not at full scale |

## The design's safety rules

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| D1 | With fewer than three racks up, writes are refused, with a retryable error. | kept | kept: chaos on three racks; `TestOnlyTwoRacksAreUp` |
| D2 | A failed fsync fails its replica for good. | kept | kept: chaos `failed-fsync`; `TestDisksGoBad` |
| D3 | A new owner fences and seals every open extent before it replays; a server that wakes, even one that regains the range, drops what it had queued. | kept | kept: recorder `stall`; `TestAServerThatRegainsARangeRefusesRequestsOfItsEarlierEpoch` |
| D4 | No answer, 404, 409 and 412 included, comes from a deposed owner or rests on a write that is not yet durable. | broken: `suspended-owner` | kept: chaos `rows`; leaderless; `TestNoAnswerRestsOnAWriteThatIsNotDurable`, `TestADeposedOwnerGivesNoWrongAnswer`, `TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease` |
| D5 | A sealed length is chosen once and covers every acknowledged byte, even with one old disk; a missing replica has no say. | kept | kept: chaos `old-disk,empty-disk,torn-tail`; `TestALengthThatHasReachedThreeReplicasIsFinal` |
| D6 | What replay exposes is on three racks first. | kept, by its tests alone | kept: `TestADoubtfulTailIsOnThreeRacksBeforeItIsShown` |
| D7 | A retried append is applied once, and an unknown outcome is never reported as "not applied". | kept | kept: chaos `outcomes`, `versions`, `appends`; recorder `outcomes` |
| D8 | A coordinator with an empty, old or damaged disk does not vote; after a full stop four of five (three of three) compare logs first. | kept | kept: chaos `kill-all`; `TestOneRejoinsWhateverItsDisk`, `TestFullStopWithOneBadDisk` |
| D9 | A deposed manager changes nothing, and each step of a split, merge, move, seal or repair resumes after a crash at any point. | broken: `stale-expiry` | kept: chaos `reshape,kill`; `TestADeposedManagerChangesNothing`, `TestAChangeToTheMapSurvivesACrashAtAnyPoint`, `TestAStalledLeaderDeletesNothingByWhatHasBeenChanged` |
| D10 | An extent is deleted only when no sibling, snapshot, copy, running read or upload refers to it. | broken: `small-hangs` | **broken** by what is left of [`small-hangs`](bugs/small-hangs.md#left), if a reader stalls for over 35 s. Its download may then break off (`TestAReaderThatStallsForMinutesKeepsItsBlob`). These passed: chaos `copies`; recorder `blobs`, `cold`; `TestAReaderThatStallsBeforeItsFirstHoldKeepsItsBlob`, `TestAReaderThatIsCutOffFromTheManagersKeepsItsHold`, `TestAHoldOutlastsAStallOfItsReader`, `TestADownloadBesideItsOwnerOutlastsItsBlobAndTheLeader` |
| D11 | Checksums run end to end: a bad replica is read around and replaced. | broken: `false-comfort` | kept: chaos `outcomes`; `TestADamagedReplicaStaysDamagedOverARestart` |
| D12 | Time never goes back within a range; ETags and timestamps never repeat. | kept | kept: chaos `versions`; recorder `etags` |
| D13 | No promise but timeouts and expiry depends on wall clocks, and a node whose clock is off by more than a stated bound does not act on them. | broken: `wrong-clock` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), if the only uptimes to be had have jumped (`TestASmallJumpOfTheOnlyUptimeDoesNotMoveTheTime`) or stood still (`TestAMachineWhoseClocksAllStoodStillDoesNotSetTheTimeBack`), or all clocks are wrong when every machine boots (`TestClocksThatAreAllWrongWhenEveryMachineBootsDoNotMoveTheTime`). These passed: chaos `clock-jump`; recorder plan `clocks`; *wrong clock*; `TestAnOwnerThatStartsWithAWrongClock`, `TestWrongClocksCostNothingUntilAnOperatorAcceptsThem` |
| D14 | A deleted table, container or queue is gone once the delete returns, and a new one of that name is empty. | kept | kept: chaos `names`; recorder `names` |
| D15 | A revoked key or access policy stops working within 30 s, on every front-end, even one that is cut off. | broken: `revocation`, `restored-key` | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md), on a front-end that was paused with all its clocks, for a request that meets no clock that ran (`TestAFrontEndThatMeetsNoClockThatRanTrustsNoOldKey`) or a few more pieces of a download (`TestADownloadThatWasPausedStopsWithItsKey`). These passed: recorder `revocation`; leaderless, where a replaced key has worked for 26.9 s at most, in the fourth check; `TestAFrontEndWhoseClocksBothStoodStillTrustsNoOldKey`, `TestAFrontEndWhoseClocksBothStoodStillTrustsNoOldKeyThoughItAsksNoOwner`, `TestNewKeysWorkAtOnceAndOldOnesStopInTime`, `TestARestoreBringsBackNoReplacedKey`, `TestWhatStopsARequestThatIsUnderWay`. A restore cannot know of a key that was replaced after the last backup: see [`restored-key`](bugs/restored-key.md) (`TestAKeyThatWasReplacedAfterTheLastBackupDoesNotComeBack`) |
| D16 | Every queue, buffer and retry is bounded; overload sheds the heaviest key or account first; heartbeats, fences and seals never wait behind data. | broken: `memory` | kept: `TestAnOverloadIsBorneByWhoeverCausesIt`, `TestControlCallsNeverWaitBehindData`, `TestThreeOfTheLargestDownloadsDoNotCrowdOutALighterAccount`, `TestSlowReadersOfLargeAnswersGiveWayToALighterAccount`, `TestCommandsGatherNoMoreThanTheServerHasMemoryFor`, `TestARangeRefusesRowsBeforeItsRootIsTooLargeAndDeletesMakeRoom`. The bounds may add up to more than a small budget, as in P17, and nothing bounds what all front-ends together send to one owner, as in B16 |
| D17 | A request that waited in a stalled process's socket, or on a cut link, is dropped. | kept | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md), if an owner and its replicas were all paused with their clocks (`TestAnOwnerThatWasPausedWithAllItsReplicasTakesNoWriteFromBefore`). These passed: recorder `life`; `TestWritesInTheSocketsOfAStalledNodeDoNotComeBack`, `TestWritesOnACutLinkDoNotComeBack`, `TestAnOwnerWhoseClocksBothStoodStillTakesNoWriteFromBefore` |
| D18 | A misplaced, lost or garbled write, on coordinators too, is never served or copied; a disk that hangs or vanishes is noticed. | kept | kept: chaos `lying-disk,hung-disk,vanished-disk,misplaced-pages` |
| D19 | An absence never destroys data: deleting needs a durable record, and an unexplained replica is kept and reported. | broken: `unreadable-journal`, `reused-address` | kept: `TestAMissingRecordDeletesNothing`, `TestHiddenRecordsAreNeitherCopiedNorActedOn`, `TestDiskWithAnUnreadJournalIsLeftAsItIsAndSuppliesItsCopies`, `TestOnlyTheNodeThatARequestNamesServesIt`, `TestACopyThatIsLongerThanAForcedSealIsKeptUntilAnOperatorDropsIt`. A forced seal is an operator's record that accepts a loss: see [`moved-log`](bugs/moved-log.md#limits) |
| D20 | No single node or range can stop the cluster. | broken: `blocked-log` | kept: chaos `firewall,small-mtu,slow`; *blocked log*; *frozen disk*; `TestKeysWorkWhileEitherTheirRangeOrTheCoordinatorsAnswer`, `TestNodesWhoseLogsAreBlockedServeFailOverAndStop`. The first range and the coordinators together can: see [`first-range`](bugs/first-range.md) |
| D21 | Settled ranges keep serving while the managers fail over or are absent. | kept | **broken** by what is left of [`no-leader`](bugs/no-leader.md), once a range has no extent that it can use (`TestManyBlobsAreWrittenWithoutALeader`, `TestBlobsAreWrittenThoughNodesRestartWithoutAManager`) or has many rows to flush (`TestManyRowsAreWrittenWithoutAManager`), or if an extent's replicas have all just moved (`TestAnOwnerFindsAnExtentWhoseReplicasAllMovedJustBeforeTheManagerWent`); of [`small-hangs`](bugs/small-hangs.md), for a large copy or rename into another range (`TestABlobIsCopiedIntoAnotherRangeWithoutALeader`); and by [`first-range`](bugs/first-range.md) (`TestKeysWorkThoughTheirRangeAndTheCoordinatorsAreBothLost`). These passed: recorder `rebuild`; leaderless; `TestServingGoesOnWithoutCoordinators`, `TestBlobsAreWrittenWithNeitherAManagerNorOneOfFourNodes`, `TestAnOwnerWithoutAManagerFindsAnExtentWhoseReplicasHaveAllMoved` |

## What a client is told

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| C1 | A request that was certainly not applied gets `503 ServerBusy` with `Retry-After`; a 503 is never applied. | kept | **broken** in its letter only, and on purpose: a write that races on a blob or a file may get [`503 BlobBeingMoved` or `BlobChanged`](../docs/reference/data-lake.md). The ninth check saw the first. No test marks that as a bug. No 503 was applied in any run. The other codes of [`busy-code`](bugs/busy-code.md) are gone. These passed: chaos `answers`, `outcomes`; recorder `answers`, `outcomes`; `TestOnlyARaceGets503UnderACodeOfItsOwn` |
| C2 | A write of unknown outcome gets `500 OperationTimedOut` or `500 InternalError`, and is applied at most once. | kept | kept: chaos `answers`, `outcomes`, `appends`; recorder `answers`, `queues` |
| C3 | Appends from before a fence are kept or dropped for good before the next owner answers anything. | kept | kept: recorder `life`, `rows` |
| C4 | Any 4xx was not applied, and was true of the state at one instant during the request. | broken: `refused-append` | kept: chaos `rows`, `blobs`, `leases`, `files`; leaderless; `TestARenameThatMayReplaceNothingCanBeFinishedWhereverItStopped`, `TestAPublicContainerIsNotCalledPrivateForWantOfItsAccount`. A refusal that follows a directory's 500 is true of its own attempt: see [`refused-halfway`](bugs/refused-halfway.md#limits) |
| C5 | A write takes no place in a range's log if its client is seen to have hung up. | kept, as its document narrowed it | kept: chaos `life`; recorder `life`. Checked only as [the life of a write](../docs/reference/late-writes.md) narrows it |
| C6 | A write takes no place more than 10 s after its last byte reached the front-end's machine, whichever process stalled. | kept, as its document narrowed it | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md), if an owner and its replicas were all paused with their clocks (`TestAnOwnerThatWasPausedWithAllItsReplicasTakesNoWriteFromBefore`). These passed: chaos `life`; recorder `life`, `pipeline`, plan `stall`; `TestAWriteIsAsOldAsThePauseThatItWasHeldThrough`, `TestAnOwnerWhoseClocksBothStoodStillTakesNoWriteFromBefore`, `TestAPausedOwnerTakesNotEvenOneWriteBeforeTwoRacksHaveBeenHeard` |
| C7 | A write that was answered 500 is never applied after one that was sent later and acknowledged. | broken: `delete-after-500` | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md), since the late write of C6 may have been answered 500 (by reasoning). So may one whose owner alone was paused very briefly, if its witnesses are over 70 ms away (`TestAnOwnerThatWasPausedBrieflyTakesNoWriteThatWasGivenUpOn`, whose case of 70 ms passes). These passed: chaos `life`; recorder `life`, `names`; `TestADeleteThatFailsDestroysNoLaterWrite` |
| C8 | A front-end answers a small request within 10 s, whatever has stalled behind it. | kept | **broken** by [`late-answer`](bugs/late-answer.md), if a front-end is short of processors or memory (`TestARequestThatWasHeldUpIsGivenUpOnWithinTenSecondsOfItsArrival`). Answers took up to 11.5 s in [the eighth check](#the-earlier-checks), and 11 s in [`many-nodes`](bugs/many-nodes.md#left). A front-end that was itself frozen is excused. These passed: chaos `answer-time`; recorder `answer-time` |
| C9 | One page of a query within one partition key is a snapshot: each batch shows whole or not at all. | kept | kept: chaos `rows`; recorder `rows` |
| C10 | `verdict.level` is "healthy" only if clients can read and write, and no disk or node is in doubt. | broken: `wrong-clock`, `empty-cluster`, `reused-address`, `full-cluster`, `unreachable-owner` | **broken** by what is left of [`empty-cluster`](bugs/empty-cluster.md), as in B2 (`TestAClusterThatForgetsEverythingInItsFirstHourServesNothing`). These passed: recorder `verdict`; *wrong clock*; `TestEveryViewGivesTheSameVerdict` |
| C11 | `strake verify` works while writes go on and nodes are down, and exits 0 only if nothing is under-replicated, in one rack twice, or mismatched. | kept | kept: chaos `replicas`; recorder `replicas` |
| C12 | A node that was paused, cut off or restarted rejoins without help, and no node exits by itself. | kept | **broken** by what is left of [`etcd-exit`](bugs/etcd-exit.md), off Linux (`TestAForeignCrashRestartsTheProcessOffLinuxToo`), and of [`hung-disk-at-start`](bugs/hung-disk-at-start.md), as in P16. These passed: chaos `nodes`; recorder `nodes`; `TestACoordinatorOutlivesDamageToItsRunningDatabase`, `TestACoordinatorWithAPlainRuntimeOutlivesDamageToo` |
| C13 | `status`, `locate`, `range` and `verify` work while a majority of coordinators runs, and give the stated JSON. | broken: `blocked-log` | **broken** by what is left of [`small-quorum`](bugs/small-quorum.md): while the quorum needs a leader that loses large packets, and on Linux those of 1,280 bytes too, they say that none leads (`TestTwoMembersOfThreeCommitThoughTheLeaderLosesLargePackets`). And of [`patient-leader`](bugs/patient-leader.md#left): `locate` times out while a delay follows the lead (`TestAKeyIsLocatedThoughADelayFollowsTheLeadRound`). These passed: *blocked log*; *frozen disk*; `TestRaftSendsOnlySmallPackets` |
| C14 | `strake up` on the same directory brings the same cluster back with its data; SIGINT or SIGTERM stops every node. | kept, by its tests alone | kept: `TestUpBringsTheSameClusterBack`, `TestKillingUpLeavesNoNodeBehind` |
| C15 | The emulator's key is accepted on loopback only, unless a flag says so, and never by a cluster from `init`. | kept, by its tests alone | kept: `TestTheWellKnownKeyIsAlwaysForLoopback`, `TestUpListensBeyondLoopbackWithAFreshKey` |
| C16 | After `node drain --for`, a node's sealed replicas are not copied if it is back in time. | kept, by its tests alone | kept: `TestARebootCopiesNothing` |

## docs/promises.md

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| P1 | A write takes no place more than 10 s after its client closed the connection, and none if that was over 1 s before it arrived. | broken: `pipelined-write`, `proxied-write` | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md), if an owner and its replicas were all paused with their clocks (`TestAnOwnerThatWasPausedWithAllItsReplicasTakesNoWriteFromBefore`). These passed: recorder `life`; `TestAWriteThatComesLateNeedsItsClientToBeThere`, `TestAPipelinedWriteThatComesLateNeedsItsClientToBeThere`. Nor can it be kept behind a proxy that ends TCP: see [`proxied-write`](bugs/proxied-write.md) (`TestAWriteThatComesLateThroughAProxyNeedsItsClientToBeThere`) |
| P2 | A failover is no reason for a 500, unless no owner can be asked within 7 s or the write's record may have gone. | kept, by its tests alone | kept: `TestAWriteInDoubtIsAppliedOnceAndAnsweredTruly` |
| P3 | Paged scans and listings miss and repeat nothing that was there throughout. | kept | kept: chaos `listings`; recorder `cold`; `TestNoPathIsMadeThatItsDirectoryWouldNotList`. A name such as `dir//file`, which only the Blob API can now make, is in no directory, so Data Lake lists it only recursively: see [`empty-segment`](bugs/empty-segment.md#limits) |
| P4 | A blob's lease has one holder, and lapses or breaks when it should. | broken: `lapsed-lease` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), since a lease ends early when the time steps ahead as in D13 (by reasoning). These passed: chaos `leases`; recorder `leases`; *lapsed lease*; `TestALeaseThatWasShownAsOverStaysSoThoughTheTimeIsSetBack` |
| P5 | A write to a page blob is whole, and so is a clear. | kept | kept: chaos `pages` |
| P6 | An append lands once, where it was told. | kept | kept: chaos `appends` |
| P7 | Snapshots and copies outlive their source. | kept | kept: chaos `copies` |
| P8 | So do previous versions, and what has been soft-deleted. | kept | kept: chaos `copies` with `--versioning`, `--soft-delete` |
| P9 | The range map has no hole and no overlap, and no epoch has two owners. | kept | **broken** by a limit of [`lost-coordinators`](bugs/lost-coordinators.md#limits), since epochs may repeat as in P23 (by reasoning). These passed: chaos `range-map`; `TestTwoRecoveriesWithTheSameNumberAreKeptApart` |
| P10 | No message is delivered after its delete; an update hides it anew and replaces its text; dequeue counts order its deliveries. | kept | kept: chaos `messages`; recorder `queues` |
| P11 | Each answer belongs to its request, however requests are framed or pipelined. | kept | kept: recorder `pipeline`; `TestPipelinedRequestsAreAnsweredInOrder` |
| P12 | An owner that cannot be reached, wholly or by large packets, loses its ranges in time and is given no others. | kept | kept: chaos `firewall,small-mtu`; `TestAnOwnersLinksFailPartlyForMinutes` |
| P13 | A leader that cannot reach three racks, has bad links, or cannot run the managers, gives way. | broken: `blocked-log`, `sick-leader` | **broken** by what is left of [`patient-leader`](bugs/patient-leader.md), where a slow one stays if all are slow, or for a minute after eight have given way (`TestAFailoverEndsInTimeThoughEveryLeaderIsVerySlow`), and of [`small-quorum`](bugs/small-quorum.md), where none can follow it, as in C13 (`TestTwoMembersOfThreeCommitThoughTheLeaderLosesLargePackets`). These passed: *frozen disk*; `TestALeaderBehindABadLinkGivesWay`, `TestALeaderThatOnlyItsOwnRackCanReach`, `TestALeaderThatAloneLosesJumboFramesGivesWay`, `TestAMemberWhoseDiskIsSlowGivesUpTheLead`, `TestAfterFourLeadersHaveGivenWayASlowOneStillDoes` |
| P14 | A node that is told to stop hands its ranges over. | kept, by its tests alone | kept: recorder `ops`; `TestANodeThatIsToldToStopHandsItsRangesOver` |
| P15 | A full cluster refuses writes, and serves reads and deletes. | broken: `full-cluster` | **broken** by what is left of [`full-cluster`](bugs/full-cluster.md), where deletes are served but free nothing (`TestDeletingHalfOfEachLargeExtentEndsAFullCluster`), and a read of a lapsed lease gets 503 (`TestALeaseIsShownAsOverThoughNoDiskTakesAnotherByte`). These passed: `TestFullClusterStillReadsAndDeletes`, `TestReadsGoOnWithEveryDiskFull`, `TestDeletingBlobsFromAllOverEndsAFullCluster` |
| P16 | A node goes on without a failed disk, and takes a new one as it runs. | broken: `hung-read`, `empty-mount-point` | **broken** by what is left of [`hung-disk-at-start`](bugs/hung-disk-at-start.md): a node does not start if its `data_dir` hangs, or if any disk hangs or cannot be read while it knows no founding (`TestANodeStartsWhicheverOfItsDisksHangs`). These passed: chaos `--disks 3`; `TestLoseReplaceAddAndRemoveDisks`, `TestReadsGoOnWhileTheOwnDiskHangsEvenForWhatIsCached`, `TestABareMountPointIsNotTakenForItsDisk` |
| P17 | Memory stays within the budget, with data of ten times its size. | broken: `memory` | **broken** by what is left of [`memory`](bugs/memory.md), with a budget of under about 200 MiB (`TestThousandsFitASmallBudgetToo`). These passed: recorder `cold`; `TestTableOfTenTimesTheMemoryBudget`, `TestCommandsGatherNoMoreThanTheServerHasMemoryFor`, `TestThousandsWhoWaitForSmallRowsFitTheBudget`. In `cold` a node with a budget of 32 MiB held 128 |
| P18 | While 132 MiB is churned, disk use stays below 1.5 times its three copies plus 128 MiB a node. | kept, by its tests alone | **broken** by what is left of [`kept-garbage`](bugs/kept-garbage.md), for 35 s after a failover (`TestABlobThatNobodyHasReadGoesSoonAfterAFailover`) or after a change of leader or a download (`TestABlobThatNobodyIsReadingGoesSoon`). It was also passed for up to 2 s after a split, which no test shows and which has not been measured since the last fixes. These passed: `TestDiskUseLevelsOffUnderChurn`, `TestABlobThatNobodyHasReadGoesSoonAfterAHandover`, `TestAQuietLogKeepsOtherLogsInTheJournalForHalfAMinuteAtMost`. The first has little margin, and [failed at 53214b3](#runs-by-others) |
| P19 | A limping node is named and relieved; no node is condemned for overload, by one rack, or for a fault of the whole cluster. | broken: `excused-owner` | **broken** by what is left of [`excused-owner`](bugs/excused-owner.md), where a sick owner with a long log keeps its ranges for up to 35 s (`TestAnOwnerThatTurnsSlowWithALongLogLosesItsRangeInTime`, `TestAnInheritedLogPostponesNoFailoverForLong`), and a second one for 2 minutes (`TestARangeLeavesASecondFaultyOwnerInTime`). And by [its cost](bugs/excused-owner.md#its-cost): every excuse runs out, so a server that is only overloaded may count as limping, and lose its range (`TestASoundServerThatIsOnlyOverloadedKeepsItsRange`). Overload also had owners lose their range in [`crowded-owner`](bugs/crowded-owner.md#cause), and live nodes called down in [`many-nodes`](bugs/many-nodes.md#left). These passed: `TestALimpingOwnerIsRelievedAndNamed`, `TestNobodyIsCondemned`, `TestAKeyThatGetsBusyOnABadLinkTriesAnotherOwner`, `TestAnOwnerWhoseLinkNarrowsInAFlushLosesItsRangeInTime` |
| P20 | Restarting, adding and removing nodes fails no request of a client with the SDK's default retries. | kept | kept: recorder `ops`; `TestRollingRestart`, `TestAddAndRemoveNodesAndRacks` |
| P21 | After `coordinator rebuild` every acknowledged write is there, no deleted name or replaced key comes back, and every range has a new owner at a higher epoch. | broken: `mirror-behind`, `rebuild-advice`, `forgotten-nodes` | **broken** by what is left of [`forgotten-nodes`](bugs/forgotten-nodes.md), from an old copy of the operator's directory while every machine that knows better is down (`TestARebuildDoubtsAMirrorThatOnlyNodesInNoListHavePassed`). These passed: recorder `rebuild`; `TestRebuildingTheCoordinatorsUnderLoad`, `TestALeaderThatCannotMirrorGivesWayAndNothingIsLost`, `TestRebuildWithEverySystemDiskLost`, `TestAnOldDescriptionReusesNoNameAndRevokesWhatItRemoves` |
| P22 | A rebuild may be without two racks (or one and an old disk) if four took the mirror, and asks for `--accept-data-loss` if it cannot read two racks. | kept | **broken** by what is left of [`forgotten-nodes`](bugs/forgotten-nodes.md), since the rebuild of P21 does not ask (`TestARebuildDoubtsAMirrorThatOnlyNodesInNoListHavePassed`). These passed: recorder `rebuild`; `TestRebuildWithARackMissingAndAnOldDisk` |
| P23 | A forced recovery says when writes were forgotten, keeps those made afterwards, gives no range two owners, and shows no mixture. | broken: `lost-coordinators` | **broken** by a limit of [`lost-coordinators`](bugs/lost-coordinators.md#limits): two recoveries that know nothing of each other pass for one, by a chance of one in 16 million, and a rebuild after a third could mix their mirrors (by its story). No test shows either. These passed: `TestTwoRecoveriesWithTheSameNumberAreKeptApart`, `TestTheMirrorsOfTwoRecoveriesWithTheSameNumberAreNotMixed`, `TestRecoveryFromASurvivorThatIsBehindSaysSo`, `TestWritesAfterARecoveryAreKept`, `TestARecoveryAfterARebuildUsesNoEpochTwice`, `TestARootCommittedAmidAFlushHasNoTablesAheadOfItsLog`, `TestAForcedSealKeepsTheCopiesOfALogThatHasMovedSinceTheSurvivorsTime`. A forced seal still gives up what it cannot see: see [`moved-log`](bugs/moved-log.md#limits) |
| P24 | A seal that cannot be sure of its length waits for an operator; a range whose log has a gap stays closed until reopened. | kept, by its tests alone | kept: `TestALogWithOneRestartedReplicaWaitsForTheOperator`, `TestARangeWithAGapInItsLogStaysClosedUntilItIsReopened`, `TestAForcedSealWaitsToHearWhatTheNodesThatHaveJustStartedHold` |
| P25 | A download never gets other bytes than its blob's. | kept | kept: chaos `outcomes`; recorder `blobs`, `cold` |

## README.md and SECURITY.md

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| R1 | Microsoft's SDKs, `az`, rclone, Hadoop and DuckDB work unchanged. | not checked | kept, for [what is supported](../docs/compatibility.md): `make conformance` at 3b45ab7, but for the tests of the SDKs, about 125, that it lists as known to fail; the single calls of [the seventh check](#the-earlier-checks). Python's SDK gets 400 when it lists deleted paths, and for the second page under [an odd prefix](bugs/untrue-listings.md#cost) |
| R2 | `strake demo` plays the three failures, and finds nothing lost. | kept, by its tests alone | kept: `TestDemo` |
| S1 | A stranger gets only `/healthz`, `/readyz` and public containers; every other request needs a key or a signature. | kept | kept: recorder `tenants`; `TestStrangersAreRefused`, `TestAccess` |
| S2 | A signature gives only what it names: its resource, permissions, key range and time. | broken: `signature-fields` | **broken** by what is left of [`signature-fields`](bugs/signature-fields.md), under a shared key (`TestASignedValueDoesNotBecomeAnotherParameter`), and of [`suspended-write`](bugs/suspended-write.md#left): after a short pause of its front-end, a signature may end up to 9 s late (`TestASignatureThatExpiredDuringAShortPauseIsNotLetIn`). One for the empty partition key is signed as one for the whole table, as in Azure: see [`row-bound`](bugs/row-bound.md#limits). These passed: recorder `tenants`; `TestAccess`, `TestASignatureCannotBeDividedInOtherPlaces`. A create under a signature for one file also marks the directories above it, as Azure seems to: see [`small-answers`](bugs/small-answers.md#limits) (`TestASignatureForOneFileMakesNoOtherBlob`) |
| S3 | No account can read or change another's data; a copy needs the right to read its source, and never fetches from outside. | kept | kept: recorder `tenants`; `TestAccess` |
| S4 | Nodes, etcd and commands use mutual TLS 1.3; clients and the admin port use HTTPS. | kept, by its tests alone | kept: `TestInitWithTLS`, `TestStrangersAreRefused` |
| S5 | Neither one account nor strangers can use up a node, its memory or its ports. | broken: `memory`, `descriptors` | **broken** by what is left of [`memory`](bugs/memory.md), with a budget of under about 200 MiB (`TestThousandsFitASmallBudgetToo`). These passed: `TestStrangersCannotUseUpTheDescriptors`, `TestCommandsGatherNoMoreThanTheServerHasMemoryFor`, `TestThousandsWhoWaitForSmallRowsFitTheBudget` |
| S6 | The admin token shows but changes nothing; the admin port refuses other origins. | not checked | kept: the tests of `internal/admin`; `TestEveryPortWithstandsAbuse` |
| S7 | Keys, tokens and query strings are never logged. | kept | kept: recorder `secrets`; `TestFailuresAreLoggedWithTheRequestIDAndNoSecret` |
| S8 | A removed node's certificate, and a replaced coordinator's, is refused. | broken: `revocation`, `forgotten-nodes` | **broken** by what is left of [`forgotten-nodes`](bugs/forgotten-nodes.md), where a replacement from an old copy of the operator's directory leaves a key valid if the operator's clock has gone back (`TestAReplacementRevokesAForgottenOneWhoseClockWasAhead`, `TestTwoReplacementsAreOrderedThoughAnEarlierOnesClockWasAhead`). These passed: *dead node*; `TestAReplacementRevokesThePresentKeyThoughNothingThatAnswersKnowsIt`, `TestARemovedNodeIsShutOutAndForgotten`, `TestARevokedCertificateLosesItsOpenRaftConnections`, `TestNodesThatTheLeaderNeverHeardAreRemoved`. Clients know nothing of revocations: see [`revocation`](bugs/revocation.md) |
| S9 | Files with secrets are written for their owner alone. | kept, by its tests alone | kept: `TestInitWithTLS` |

## docs/backups.md

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| K1 | A backup holds everything acknowledged before `create` ran, unless changed or deleted while it ran, with ETags and timestamps. | broken: `missing-account`, `restore-after-delete`, `foreign-backup` | **broken** by what is left of [`renamed-away`](bugs/renamed-away.md): if renames never stop and its pause of them is lost three times, a backup may have a file under neither name, and says so (`TestABackupHasAFileThatIsRenamedWheneverItTakesSnapshots`). A rename is not taken here for a change that excuses this. These passed: recorder `backup`; `TestBackupsAreIncrementalAndRestoreIntoAnotherShape`, `TestABackupHoldsAnAccountThatOnlyTheNodesName`, `TestAQueueThatWasJustDeletedIsRestoredWithItsMessages`, `TestAClusterThatWentBackInTimeSharesNoFileWithItsOtherSelf` |
| K2 | Each blob, queue and partition of a table is as of one instant while it ran; no batch is torn. | kept | kept: recorder `backup`; `TestBackupsTakenDuringFaultsAgreeWithTheHistory` |
| K3 | A restore fills an empty cluster of any shape; its own account keeps its keys, and the others get theirs from the backup. | broken: `restore-size`, `restored-key` | **broken** by what is left of [`restore-size`](bugs/restore-size.md), for copies of a blob in many ranges (`TestCopiesInOtherRangesShareItsBytesAfterARestore`), or within one if the restore is interrupted for over 15 minutes (`TestSharedBytesStaySoThroughALongInterruption`). These passed: recorder `backup`; `TestCopiesOfABlobShareItsBytesAfterARestore`, `TestCopiesShareTheirBytesThoughTheRestoreIsKilledAtTheEndOfTheirRange`, `TestARestoredQueueGivesNoIDThatAnotherMessageHasHad`, `TestABackupWithoutKeysNeitherLosesNorBringsBackAny` |
| K4 | A restore changes nothing if anything that it needs is missing or damaged, or if the cluster's clock is behind. | kept, by its tests alone | kept: `TestADamagedBackupChangesNothing` |
| K5 | An interrupted `create` or `restore` goes on when run again; a dead `create` lets its extents go after a minute. | broken: `restore-again` | kept: recorder `backup`; `TestAnInterruptedBackupOrRestoreGoesOn`, `TestALoadThatIsRepeatedKeepsEveryLiveMessage` |
| K6 | `prune` may run at any time, beside a backup too, and may be interrupted, and harms no backup that is kept. | broken: `prune` | **broken** by what is left of [`prune`](bugs/prune.md), if a cluster is copied during a restore, with an image of the restore's disk (`TestARestoreLeavesTheHoldOfOneIntoACopyAtTheSameAddresses`), and of [`foreign-backup`](bugs/foreign-backup.md): until a cluster that was copied has made a backup, `--keep` counts those of a copy at the same addresses as its own (`TestACopyDoesNotPushOutTheLastBackupOfAnOriginalThatHasMadeNoneSince`). These passed: recorder `backup`; `TestPruningNeverHarmsABackupThatIsKept`, `TestNoInterleavingHarmsABackupThatIsKeptOrBeingRestored`, `TestACopyAtTheSameAddressesDoesNotPushOutTheOriginalsBackups` |
| K7 | `backup verify` reads every byte and finds any damage. | kept, by its tests alone | kept: `TestADamagedBackupChangesNothing` |
| K8 | With `--key-file` everything but `strake-backups.json` is encrypted and authenticated. | kept, by its tests alone | kept: `TestAnEncryptedBackupInAnotherClustersContainer` |

## docs/operations.md

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| O1 | A drain moves ranges and open extents away, and is refused if fewer than three racks would be left to take writes. | broken: `false-comfort`, `reused-address` | kept: recorder `ops`; `TestARemovedDataDirectorySpoilsTheVerdictAndStopsADrain`, `TestTwoHoldersOfAnExtentAreNotDrainedTogether` |
| O2 | `node remove` copies every replica first, and is refused if fewer than three racks would remain, room is lacking, or a node that is down has an only copy. | broken: `revocation` | kept: recorder `ops`; *dead node*; `TestAddAndRemoveNodesAndRacks`, `TestNodesThatTheLeaderNeverHeardAreRemoved` |
| O3 | Before `upgrade finalize` any node can go back to the old build; finalize refuses unless every node answers and knows a newer format. | kept, by its tests alone | kept: `TestUpgradeRollBackAndFinalize` |
| O4 | A disk of another node or cluster, or a directory of another format, is refused. | broken: `rebuild-advice` | **broken** by what is left of [`empty-cluster`](bugs/empty-cluster.md): a node that has lost `known.json` takes an earlier founding if all its listed disks are of that one, and its `data_dir` is not mounted (`TestANodeTakesNoFoundingFromAStaleDiskWhileItsDataDirectoryIsNotMounted`). These passed: `TestOtherFormatsAreRefused`, `TestLoseReplaceAddAndRemoveDisks`, `TestAListedDiskOfAnotherFoundingIsRefused`, `TestANodeTakesNoFoundingFromAStaleDiskWhileItsOwnIsNotMounted` |
| O5 | A disk that vanishes is noticed within 1 s, one whose writes fail within 4 s, and one that hangs within 10 s, even while idle. | kept, but for `blocked-log` | kept: *frozen disk*; `TestIdleDiskThatGoesBadIsReported` |
| O6 | An account over its quota gets 403 for whatever may add data, within 10 to 20 s, and can still read, delete and receive. | kept | **broken** by what is left of [`late-quota`](bugs/late-quota.md#left): no account is stopped while no coordinator leads (`TestAnAccountThatPassesItsLimitIsStoppedWithoutALeader`), and the lag is longer in a large range (`TestNoCountOutlastsTheLagOfAQuotaOnceBlobsHaveChanged`). These passed: recorder `quota`; leaderless; `TestAnAccountOverItsQuotaStillReadsAndDeletes`, `TestAQuotaTakesHoldThoughItsRangeKeepsMoving` |
| O7 | With no quota, the largest of several accounts stops while a tenth of the room is left. | kept, by its tests alone | **broken** by what is left of [`late-quota`](bugs/late-quota.md#left), while no coordinator leads (`TestAnAccountThatPassesItsLimitIsStoppedWithoutALeader`). This passed: `TestTheLastOfTheSpaceIsKeptFromTheHeaviestAccount` |
| O8 | Soft delete and versioning keep what is deleted or overwritten for the stated time, and a client can get it back. | broken: `late-protection`, `stale-expiry` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md), since the stated time ends early when the time steps ahead as in D13 (by reasoning). These passed: chaos `copies`; `TestProtection`, `TestProtectionIsInForceEverywhereOnceItIsConfirmed`, `TestAStalledLeaderDeletesNothingByWhatHasBeenChanged` |
| O9 | Renewing certificates fails no request. | kept | kept: recorder `ops`; `TestCertificatesAreRenewedAndReloadedUnderLoad` |
| O10 | `/readyz` is 200 only while all of a node's roles serve. | broken: `unreachable-owner`, `descriptors` | kept: `TestEveryViewGivesTheSameVerdict`, `TestStrangersCannotUseUpTheDescriptors`, `TestAFrontEndGoesRoundItsCutLinkToAnOwner` |
| O11 | No ordinary failure leaves an unexplained replica. | kept | kept: recorder `nodes` |
| O12 | Losing the first range alone, or the coordinators alone, does not make a running front-end refuse everything. | kept, by its tests alone | kept: `TestKeysWorkWhileEitherTheirRangeOrTheCoordinatorsAnswer`. A front-end whose wall clock has just stepped ahead does need the first range: see [`suspended-write`](bugs/suspended-write.md#cost) |
| O13 | `coordinator rebuild --dry-run` is harmless at any time; a rebuild is refused while the coordinators have the metadata and a leader. | kept | kept: recorder `rebuild`, `ops` |
| O14 | `account delete` removes only an account that holds nothing. | broken: `deleted-account` | kept: `TestADeletedAccountTakesNoWrites`, `TestAnAccountThatIsFilledWhileItIsBeingDeletedStays`, `TestAWholeRestoreDoesNotSucceedWithoutAnAccountThatIsDeletedMeanwhile`, `TestAWholeRestoreLoadsNoQueueThatWasDeletedWithItsAccount` |

## docs/compatibility.md, formats.md, configuration.md, architecture.md

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| X1 | A change to a stored policy, to public access or to CORS shows at once on the front-end that took it, and within 1 s on the others. | kept | **broken** by what is left of [`suspended-write`](bugs/suspended-write.md#left): on a front-end that was paused with all its clocks for up to a second, a change may show that much late (`TestAFrontEndThatWasPausedForASecondTrustsNoOldRules`), and later if every clock that it reads was paused too. These passed: recorder `revocation`; `TestAPauseThatIsTooShortForACommandToShowHidesNoChangeOfRules` |
| X2 | A copy is complete when it is answered. | kept | kept: chaos `copies`; leaderless |
| X3 | A listing is in the order of UTF-8 bytes and a snapshot within each range; Find Blobs by Tags is never stale. | kept | kept: chaos `listings`; `TestListingsCrossRanges` |
| X4 | An acknowledged Data Lake append is on three racks, and any front-end can flush it within seven days. | broken: `refused-append` | kept: chaos `files`; leaderless; `TestAnAppendSurvivesItsFrontendAndItsOwner` |
| X5 | Creating, flushing and deleting a Data Lake file are atomic; after a rename answered 500 both names may remain, but never neither. | not checked | kept: chaos `files`; leaderless; `test/datalake` |
| X6 | What is not supported gets an error in Azure's form. | not checked | kept: `test/blob`; `make conformance` at 3b45ab7; the single calls of [the seventh check](#the-earlier-checks). [Some options that change no answer](bugs/ignored-options.md#fix) are still ignored, and the settings for logging, metrics and websites are only stored |
| F1 | Every stored part is protected by a checksum that covers its place, and a part of another version is refused. | kept, by its tests alone | kept: `TestFormatsHaveTheVersionsThatAreDocumented`, `TestSamplesOfEveryFormatCanBeRead` |
| F2 | A node refuses a setting that it does not know, and nodes and disks of another cluster; no two copies of anything are in one rack. | kept, by its tests alone | kept: `strake verify`; `TestConfigWithATypo` |
| A1 | A server that sends no heartbeat for 4 s loses its ranges. | kept | kept: recorder `stall` |
| A2 | Tables and blob extents are each held to about 1.25 times their live data (2.25 for large blobs being overwritten). | kept, by its tests alone | **broken** by what is left of [`kept-garbage`](bugs/kept-garbage.md), as in P18, and by the cost of [`small-hangs`](bugs/small-hangs.md#cost): blobs that are read and then overwritten keep their room for 35 s (`TestABlobThatNobodyIsReadingGoesSoon`). These passed: `TestDiskUseLevelsOffUnderChurn`, `TestSnapshotsAndCopiesPinNoGarbageAndStayShared` |

## Added to the list before it was frozen

| # | promise | at ee19a51 | latest verdict, and its evidence |
| --- | --- | --- | --- |
| Y1 | A request that is answered 2xx has done all that it asked for, to the object that it named. | broken: `half-rename`, `batch-path`, `small-answers` | **broken** by [`twin-blocks`](bugs/twin-blocks.md), if Put Block List had moved a Data Lake file's appends and another was then flushed where one of them was. Committing the file's own list again answered 201, and stored other bytes. [The ninth check](#the-ninth-check) reproduced that. It has been mended since (`TestAnIDThatNamesTwoDifferentBlocksIsRefused` passes), but the verdict is of c4dfcef. These passed: chaos `files`; leaderless; `TestAPI` of `test/blob`, `TestALongRenameOrDeleteIsFinishedWhenItSucceeds`, `TestADeletedDirectoryNeverComesBackEmpty`, `TestADirectoryStaysOneWhenItsMetadataIsSet`, `TestAWalkTakesNoContinuationButItsOwn`, `TestWhatIsAcceptedCanBeReadBack`. Every search for such answers has so far found new ones |
| Y2 | Once a fault has ended, the cluster serves again without an operator. | broken: `descriptors`, `handshake-collapse`, `wrong-clock` | **broken** by what is left of [`wrong-clock`](bugs/wrong-clock.md): after an outage of over a day, a shared access signature works only if it is valid at the old time too, [until an operator accepts the clocks](../docs/reference/runbook.md#time-in-doubt) (`TestAFreshSignatureWorksAfterAnOutageOfTwoDays`). The node of O4 needs an operator too, and so may the coordinator of S8, and the nodes that followed the first of [two recoveries](bugs/lost-coordinators.md#limits). These passed: recorder `nodes`; *wrong clock*; `TestShortageOfDescriptorsLeavesNoHarm`, `TestUnderABacklogHandshakesGoToClientsThatAreStillWaiting` |

## The runs

The check was made ten times, on one machine of 32 cores that was busy with other work. No failed run is left out, and none was repeated on the same build unless that is said.
**No run of chaos or of a recorder lost a write or gave wrong data.** The tests of open bugs did, and so did single calls.
Each run of chaos and of the recorder had 130 s of faults, but only 40 s in the fifth and the tenth check, and each of leaderless about 200 s. Beside each run of chaos ran `strake bench depots`, with a hot key. It had no wrong answer, and nearly always missed its latency targets.

### The tenth check

It was the first at format 7, by someone who had written none of the code, at load averages of 17 to 104. At e527cd9, 22 of 23 steps passed. At a949d12 thirteen ran, and all passed.

The recorder was changed to fit the new promises, and no limit was raised. Any success of a request that is sent after its key, policy or public access was revoked now fails the run, where 30 s or 1 s were allowed.
A restore is given one account's keys, and must refuse another's, and every policy and public access, until those are reinstated. A new plan, `upgrade`, takes a cluster of 38e9842 node by node to the new build, partly back and on to format 7, while owners stall and are killed.
To try the checker, that plan's history was falsified in nine ways, and the expected checks failed. Judged as if it had been at format 7 throughout, the same history fails `revocation` 60 times.

| run | shape | at e527cd9: seed, requests, result | at a949d12: seed, requests, result |
| --- | --- | --- | --- |
| recorder `stall` | 5x1 | 270100; 53,058; passed, longest gap 0.5 s | 270220; 57,686; passed, 0.4 s |
| recorder `havoc` | 5x1 | 270101; 47,377; passed, and gaps are not counted | 270221; 43,297; passed |
| recorder `rebuild`, with backups | 5x1 | 270102; 59,204; passed, and gaps are not counted | 270222; 57,850; passed |
| recorder `ops`, with TLS | 5x1 | 270103; 57,473; passed, 0.7 s | 270223; 52,586; passed, 0.4 s |
| recorder `clocks` | 5x1 | 270104; 44,672; passed, 1.6 s | 270224; 48,208; passed, 0.8 s |
| recorder `cold` | 4x1 | 270105; 90,286; passed, 1.0 s | 270225; 96,443; passed, 0.6 s |
| recorder `crash`, with backups | 5x1 | 270110; 66,107; passed, 0.4 s | 270230; 58,982; passed, 0.4 s |
| recorder `journal` | 4x1 | 270111; 140,441; passed, 0.7 s | not run |
| `stall`, beginning at its other kinds of stall | 5x1 | not run | 270327 and 270338; 41,949 and 49,026; passed, 1.2 s |
| `rebuild`, in its other five circumstances | 5x1 | not run | 270329 and 270340; 63,466 and 66,439; passed |
| recorder `upgrade` | 5x1 | not run | 270232; 47,035; passed, 1.2 s. Before finalize a replaced key worked for 1.8 s and a policy for 0.9 s, and afterwards never |
| chaos with versioning | 5x1, 3 disks | 270106; 28,891; passed, 0.7 s | not run |
| chaos with soft delete | 4x1 | 270107; 30,278; passed, 0.1 s | not run |
| chaos | 5x2 | 270108; 23,644; passed, 0.2 s | not run |
| chaos with a gap limit of 30 s | 3x1 | 270109; 30,539; **failed** the search for panics, and passed its checks, 1.7 s | not run |
| the eleven scripted faults | | 270100; passed | not run |
| *delete answered 500*, with no detours | | not run | passed, but the deletes were answered 503, so it met no 500 |

The one failure is that of the ninth check. Etcd crashed on a zeroed page of a coordinator whose disk was losing every write. Its process [started afresh](bugs/etcd-exit.md), as documented, and voted 1.2 s later. The run was not repeated, and the search was left as it is.

With 40 s, a run has only a few of its plan's faults. The check did not pause a machine with its clocks, boot one, mix two recoveries, open format 2, or use a proxy. Those promises, and that on revoked CORS rules, rest on the project's own tests.

### The ninth check

It was of c4dfcef, at load averages of up to 95, and mostly of 30 to 60.

| run | shape | seed | requests | result |
| --- | --- | --- | --- | --- |
| chaos with versioning | 5x1, 3 disks | 141906 | 83,038 | **failed** the search for panics, and passed its checks. Etcd crashed on a disk that lost writes. Its process [started afresh](bugs/etcd-exit.md), and voted 1.2 s later. Longest gap 1.5 s |
| chaos with soft delete | 4x1 | 141907 | 76,784 | passed; longest gap 4.8 s |
| chaos | 5x2 | 141908 | 74,533 | **failed** the search for panics in the same way, and passed its checks. Longest gap 1.0 s |
| chaos with a gap limit of 30 s | 3x1 | 141909 | 72,319 | passed; longest gap 6.2 s. The bench had one of 13.4 s, probably during 14 s of `havoc`, in which gaps are not counted |
| the eighth check's chaos that showed `busy-code` | 5x1, 3 disks | 130806 | 75,026 | passed; longest gap 0.5 s. A seed does not fix the timing, so this is weaker evidence than that bug's test |
| recorder `stall` | 5x1 | 141900 | 110,129 | passed; longest gap 6.0 s |
| recorder `havoc` | 5x1 | 141901 | 92,542 | passed; gaps are not counted during its faults |
| recorder `rebuild`, with backups | 5x1 | 141902 | 124,072 | passed; gaps are not counted during its faults |
| recorder `ops`, with TLS | 5x1 | 141903 | 134,016 | passed; longest gap 1.0 s |
| recorder `clocks` | 5x1 | 141904 | 103,768 | passed; longest gap 1.1 s |
| recorder `cold` | 4x1 | 141905 | 167,692 | passed; longest gap 1.2 s |
| recorder `crash`, with backups | 5x1 | 141910 | 140,396 | passed; longest gap 1.3 s |
| recorder `journal` | 4x1 | 141911 | 296,228 | passed; longest gap 0.3 s |
| leaderless | 5x1 | 141920 | 47,406 | passed, and no download broke off; longest judged gap 2.1 s; 33.1 s with no leader and a dead owner |
| the eleven scripted faults | | 141900 | | passed. *Delete answered 500* shows nothing, since the delete goes round the cut link |
| 90 first reproductions, of 49 bugs | | | | 84 passed, and 6 **failed** in their set-up |
| those six, adapted, and *delete answered 500* with no detours | | | | Six passed. One of `rebuild-advice` **failed** in its set-up, since a second `strake up` no longer founds a cluster unasked. With `strake coordinator found` added, it passed |
| single calls, for the limit of [`twin-blocks`](bugs/twin-blocks.md) | | | | **wrong data, with no fault.** A Data Lake file had the appends `AAAA` and `BB`. Put Block List named the second twice, and `CC` was then appended and flushed, which gave `BBBBCC`. Committing the file's own list again answered 201, and left `CCCCCC` |

Five of the six reproductions expect wiped coordinators to found a new cluster, which they now refuse. The other needs the proxy that is no longer shipped, and its copy uses the balancer.
The Data Lake races were not run.

### The earlier checks

Each had the twelve runs of chaos and the recorder, with twelve seeds from its first, and the eleven scripted faults. Gaps of 14.4 to 16.5 s on three racks, while one was down for 14 s, are left out of the last column, as are those that are not judged.

| check | commit | first seed | load average | also run | longest gap |
| --- | --- | --- | --- | --- | --- |
| eighth | 5740a06 | 130800 | 55 to 1,095 | leaderless, 130820; 90 first reproductions | 22.9 s, and 217 s as the whole machine stood still |
| seventh | b99002f | 119700 | 15 to 136 | leaderless, 119720; 90 first reproductions; the single calls that had failed in the sixth; a delay that follows the lead; the tests of `internal/stream/manager` | 3.2 s |
| sixth | 39cbdc1 | 108600 | 4 to 75 | leaderless, 108620; 90 first reproductions; single calls of the Python SDKs; six probes of [admitted faults](bugs/admitted-faults.md#hangs-outages-and-the-10-s); `make test` at 5598557; the whole CI | 3.5 s |
| fifth | a060342 | 97500 | 13 to 56 | 16 first reproductions and 4 adapted ones; `make conformance` at 7cdaaca and 70aa1aa; `make test` and `make test-slow` at a9133be and 04685cd; 1,000 seeds of the simulation from 8200001 | 6.4 s, while one rack of three was cut off for 6 s |
| fourth | 5204138 | 96400 | 15 to 173 | leaderless, 96420; 90 first reproductions; `make test` at 4c5573a and 70e2b01 | 2.6 s |
| third | 8490e04 | 95300 | 21 to 131 | leaderless, 95319 to 95322, at three later commits; 90 first reproductions; `make test` and `make test-slow` at f13b6c6 | 4.0 s |
| second | e93e521 | 84200 | 9 to 51 | Data Lake races, 84220; 89 first reproductions; `make test` and `make test-slow` at c3c8e17; `make conformance` at b0e6d1d | 1.4 s |
| first | 53938e4 | 73100 | 28 to 143 | Data Lake races, 73201 to 73203; 313 tests; 8 adapted reproductions | 2.9 s |

All of that passed, but for these:

| check | what failed |
| --- | --- |
| eighth | Chaos 130806, by `answers`: two renames got a 503 under a code that no document named. That is [`busy-code`](bugs/busy-code.md), since mended. |
| eighth | Chaos 130806, 130807 and 130808, by `answer-time` and `gap`, with gaps of 19.2, 22.9 and 13.2 s at load averages of 106 to 1,095. That includes [`late-answer`](bugs/late-answer.md). The bench beside 130807 gave up 30,732 requests. In 130808 etcd also crashed on misplaced pages, and [started afresh](bugs/etcd-exit.md). |
| eighth | Chaos 130809 and recorder 130803, by the same two checks, as the machine stood still for over three minutes. The bench gave up 49,897 requests. |
| eighth | Recorder 130800 and *idle, then a rack*, with gaps of 10.6 and 12.4 s at load averages of 350 and more. The reproduction of `sick-leader` that loses jumbo frames, with 10.6 s at 161. |
| eighth | Recorder 130802, by `lease-state`: its search timed out, twice. With 13 unanswered writes taken as never applied, which is allowed, it found an order. |
| eighth | The reproductions of `forgotten-nodes` and `restore-again`, in their set-up, by its timing. The first passed when repeated. That of `handshake-collapse` was undecided, for want of processors. |
| seventh | Chaos 119709, by the search for panics. Etcd crashed on a disk that lost writes, and started afresh. |
| seventh | Leaderless 119720 passed, but two downloads of deleted blobs broke off while no coordinator led. Their bytes were right. That part of [`no-leader`](bugs/no-leader.md) has been mended. |
| seventh | 0.9 s of delay each way on the links of whoever leads, but for Raft's: gaps of 41, 63, 68 and 69 s, and three more runs ended as `locate` timed out. At 39cbdc1, six more runs had 34 to 66 s. See [`patient-leader`](bugs/patient-leader.md#left). |
| seventh | One test of `internal/stream/manager` was stopped after 100 s. Repeated, the test that hung in CI at 62abdf5 did so in 6 runs of 341, and in 3 of 132 at 39cbdc1. |
| sixth | Single calls, with no fault, had wrong answers: [`unmarked-directory`](bugs/unmarked-directory.md), [`empty-message-id`](bugs/empty-message-id.md) and [`ignored-options`](bugs/ignored-options.md), since mended. |
| sixth | Three probes: gaps of 11.6 and 41 s by [`patient-leader`](bugs/patient-leader.md), and of 154 s by [`small-quorum`](bugs/small-quorum.md), where an earlier run ended as its script found no leader. |
| sixth | `make test` at 5598557, where a test that was expected to fail had [a symptom that it did not yet allow](bugs/patient-leader.md#tests). Second runs of two reproductions were stopped. |
| fifth | One slow test at 04685cd, by [`batch-crowd`](bugs/batch-crowd.md), since mended. |
| fifth | `make conformance` at 70aa1aa, because one of the 126 tests that are known to fail passed. It looks for "304" anywhere in an error's text; by reading, an ID or a time had those digits. |
| fourth | Chaos 96406 and 96409, by the search for panics. Etcd crashed three times on disks that lost writes or flipped bits. Each process [started afresh](bugs/etcd-exit.md) in place, and voted again within 1.3 s. |
| fourth | `make test`, twice, by faults of its tests: three [needed root](bugs/tests-need-root.md), and one [killed a restore too late](bugs/unsteady-tests.md#a-kill-that-came-too-late). |
| third, fourth, sixth to eighth | The six reproductions that still fail in their set-up. They passed when adapted. |
| third | Chaos 95307: a coordinator whose disk lost writes panicked. That is [`etcd-exit`](bugs/etcd-exit.md), before its fix. |
| third | Leaderless 95322: blob writes stopped after 12 to 15 s with no leader and no other fault. In 95321 two renames got the same 503, and in 95320 ranges with live owners served nothing for 33 s with a node dead too; neither is judged. See [`no-leader`](bugs/no-leader.md). |
| second, third | The reproductions of `restore-size` and `small-hangs`, by what was then left of them. They passed at 9974f8e. |
| second | Chaos 84206 and 84208: a coordinator panicked, as in the third. Chaos then excused such exits, and a search of the logs found them. |
| second | Recorder 84203 and 84210, `quota` alone: an account took a write 25 s after it was given a quota below its size. See [`late-quota`](bugs/late-quota.md). |
| second | One reproduction of `rebuild-advice`, in its set-up. It passed when adapted. That of `proxied-write` could not be run. |

The first check found 107 promises kept and 16 broken, and left 2 unchecked. The later ones count each open bug against every promise that it touches: the second found 28 broken, the fifth 35, the sixth 38, the seventh 43 and the eighth 47.
The checkers of the Data Lake races and of leaderless each caught all the answers that were falsified to try them. No recorder forces a seal, so `moved-log` rests on its own tests.

### Runs by others

These were not an independent checker's.

| run | result |
| --- | --- |
| CI at c4dfcef | It passed whole. |
| CI at 53214b3 | It **failed** `TestDiskUseLevelsOffUnderChurn`. [The cause](bugs/kept-garbage.md#cause) was found and mended. |
| CI at 5740a06 | It passed whole. |
| CI at 18a7b26 | Three fault tests **failed** `answer-time`, and one of them `gap` too, with 12.0 s. It ran beside the seventh check, at load averages of about 90 and more. |
| CI at 62abdf5 | It **failed,** since a test hung by [a fault of its own](bugs/unsteady-tests.md) that 18a7b26 mends. |
| `make test` at 274cc21 | One fault test **failed** `answer-time`: see [a load that fell behind](bugs/unsteady-tests.md#a-load-that-fell-behind). |
| CI at about d856809 | It was stopped unfinished, since the machine was overloaded. |
| `make conformance` | It passed at 3b45ab7, dfe331c and 5edf1ef. At 22ede47 its suite `balancer` **failed** once, by a fault of its test that d58ec7d mends. |
| [the mutations](../docs/testing.md#mutations), at 6245c02 | 82 of 83 were noticed. The last **went unnoticed** until 46c0d5b mended its test. |
| the simulation | 1,000 seeds from 9900001 passed at 3b45ab7. So did 200 from 9400001 and 200 from 941000, after 5740a06. Earlier, seed 884559 **failed,** and led to [a fix](bugs/wrong-clock.md#attempts-to-break-it). |
| leaderless 119720, twice more | One run **failed,** with a gap of 204 s while the whole machine stood still. The other passed, at c1bad29, and no download broke off. |
| 600 nodes on 26 cores, at 04685cd and 5740a06 | Five runs of nine **failed** `gap`, with 11.4 to 32.9 s, and a tenth never came up. Nothing was lost. See [`many-nodes`](bugs/many-nodes.md). |
| [five emulated power cuts](bugs/empty-cluster.md#attempts-to-break-it) of every disk, under load | Nothing was lost. |

Not tried in any check: real power cuts, full scale, paused virtual machines, and an upgrade between two builds under faults.
