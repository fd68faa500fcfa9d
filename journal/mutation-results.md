# Which checks notice each mutation

[The manual](../docs/testing.md#mutations) lists the rules.

For the [simulation](../docs/testing.md#the-simulation)'s random runs, the table says how many seeds failed, and the check that spoke most
often. Those numbers vary between runs. An empty cell means that nothing of that kind noticed. The table is of one run at b11e9be, on a busy machine, in which all 83 were noticed.

At 6245c02 a whole run was too slow for a busy machine, and was stopped after 14. Each of the 83 was then tried only until one check noticed it, and one went unnoticed: a log that is refused takes new extents without a pause.
Its test had a busy node, which a log [no longer leaves](bugs/full-windows.md). The test now has another refusal too, and notices it again.

Since 4ec3250f the rules have been run one at a time, until one check noticed. Rules 4 to 24 ran at 3ab27b36, and rules 1 to 3 at 2b0e7ce8. All were noticed, but one had first to be fitted to the code again.
Rule 9 ran again at 7120567e, where one of its 20 went unnoticed: the collector overlooks writes since its snapshot. The scenario that had noticed it depends on timing. `TestAnExtentStaysIfAWriteRefersToItDuringTheScan` now places that write exactly, and notices it.

Three mutations of a range later ran into their time limits: a write is spared by the name of its first key alone, reads see what is not durable, and a replay does not notice outbox entries. That package's tests take 160 s on busy cores, one after another, and the test for the first of those three is the 113th.
So a mutation may now have a hint, which names a test that is tried before any other. With theirs the three were noticed in 13, 10 and 9 s, compilation included. Those with no hint are tried first.

## The release

All 268 were started at b41838e9, each until one check noticed it. Twelve cores ended 260 in about 20 minutes, and 258 of those were noticed.
One of the other two no longer built, since the test that fits mutations to the code compares only their text. It has been fitted again, and is noticed. The other failed within a second for a reason that we did not record, and was noticed when it was run alone.

The last eight passed their own packages' tests, and queued for the simulation's scenarios, which run one at a time. Meanwhile we tried them by hand.

| broken so that | result |
| --- | --- |
| rows expire by the calendar alone | A test in another package notices it, and is now its hint. |
| a retained log goes with its owner's release | 24 random seeds notice it. |
| a logged write is reported as not applied; partition servers obey a deposed manager; a hedge skips the records that are in flight | **Not yet noticed.** The scenarios that noticed them before no longer do. |
| a program that hears no clocks reads by stamps; a read is answered though a pause may have ended its signature; a build completes the index of another container of the name | **Not yet noticed.** Each has a test of its own, which passes with the mutation. Another check may now cover the same case, but we have not shown that. |

A trial of those among the six that touch ranges, with 24 random seeds each, was cut off after 70 s. So **262 of 268 are known to be noticed.** The six are gaps in the tests, and no sign of a fault in the program.

## The table at b11e9be

| rule | broken so that | random runs, of 50 | scenarios and model | the package's own tests |
| --- | --- | --- | --- | --- |
| 1 | two syncs acknowledge a record | 46, *writes resume* | `TestAFrontEndGoesRoundItsCutLinkToAnOwner` and 6 more | `TestStories` |
| 1 | a file is not synced | 41, *writes resume* | `TestOwnersDieWhileTheirLogsAreHedging` and 3 more | `TestShortageOfDescriptorsLeavesNoHarm` and 8 more |
| 1 | a directory is not synced | 13, *writes resume* | `TestARebuildLosesNothing` and 1 more | `TestShortageOfDescriptorsLeavesNoHarm` and 2 more |
| 1 | a failed sync is forgiven |  |  | `TestDamagedReplicaIsEmptyOnlyIfItsFileIs` and 1 more |
| 1 | replicas may share a rack | 8, *panic* | `TestARangeThatSwampsItsOwnerIsSplitAndNotPassedRound` and 1 more | `TestANodeMakesNoReplicasForTheDeadOneWhoseAddressItHas` and 8 more |
| 2 | a fence does not stop appends | 50, *panic* | `panic` | `panic` and 1 more |
| 2 | a fence does not outlast a restart | 32, *panic* | `panic` | `panic` and 1 more |
| 2 | a takeover fences one extent, and not the spare | 46, *no stale read* | `TestALogLeavesABadReplicaWithoutAFailover` and 8 more | `TestANodeThatRunsTwiceCutsNoAcknowledgedAppend` and 1 more |
| 2 | allocations and commits do not check the epoch | 6, *writes resume* | `TestABulkLoadOnVeryNarrowLinksNeverStopsItsRangeForLong` | `TestATakeoverDuringAnAllocationRefusesIt` and 2 more |
| 2 | requests do not check the epoch | 13, *applied once* | `TestAServerThatRegainsARangeRefusesRequestsOfItsEarlierEpoch` and 2 more |  |
| 3 | reads are not guarded | 2, *no stale read* | `TestADeposedOwnerGivesNoWrongAnswer` and 1 more | `TestStories` and 1 more |
| 3 | two replicas confirm a read |  |  | `TestStories` and 1 more |
| 3 | an append's lease is not noted by the replica |  |  | `TestAFenceReportsTheLeaseThatAnAppendGranted` |
| 3 | a new owner serves before its takeover is complete | 30, *no stale read* | `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` and 8 more | `TestStories` |
| 3 | a seal does not wait out the lease |  |  | `TestNoSealIsRecordedWhileALeaseRuns` |
| 3 | reads see what is not durable | 10, *no stale read* | `TestNoAnswerRestsOnAWriteThatIsNotDurable` and 1 more | `TestNoRowsChangeUnderTheLeastVersionOnceItHasBeenRead` and 2 more |
| 3 | a refusal does not wait for what it saw | 3, *no stale read* | `TestNoAnswerRestsOnAWriteThatIsNotDurable` and 2 more |  |
| 4 | one restarted replica decides | 3, *no stale read* | the model | `TestStatusTellsOfASealThatMustWait` and 2 more |
| 4 | a restarted replica counts as continuous | 8, *no stale read* | `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` and 2 more | `TestASwappedDiskTrustsNothingOfItsPast` and 16 more |
| 4 | missing means empty | 10, *no stale read* | `TestADoubtfulTailMayBeLostWithItsRackBeforeItIsSecured` and 2 more; the model | `TestAcknowledgedBytesSurviveRandomFaults` and 7 more |
| 4 | a restarted node does not wait out its leases |  |  | `TestASwappedDiskTrustsNothingOfItsPast` and 1 more |
| 5 | a doubtful tail is served at once |  | `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` and 1 more | `TestStories` |
| 5 | a lost tail is never given up |  | `TestADoubtfulTailIsOnThreeRacksBeforeItIsShown` and 2 more |  |
| 6 | replay applies a resent record twice | 5, *no stale read* | `TestALogLeavesABadReplicaWithoutAFailover` and 2 more | `TestOrderRecords` and 2 more |
| 6 | a hedge skips the records that are in flight to another extent | 3, *writes resume* | `TestARangeThatSwampsItsOwnerIsSplitAndNotPassedRound` and 1 more | `TestStories` |
| 6 | a logged write is reported as not applied | 2, *not applied* | `TestOneCutLinkAmongThreeRacksStopsNoRange` and 3 more |  |
| 6 | a write of unknown outcome is sent again | 32, *not applied* | `TestAForwardedWriteThatWasGivenUpOnDoesNotComeBack` and 6 more | `TestOutcomes` |
| 6 | an attempt that was disowned may still be applied | 41, *not applied* | `TestAWriteIsAppliedOnceWhateverBecomesOfItsForwarder` and 6 more |  |
| 6 | a checkpoint does not say which attempts it forgets | 4, *not applied* | `TestAWriteInDoubtIsAppliedOnceAndAnsweredTruly` |  |
| 6 | a write is said to be applied before it is durable | 11, *no stale read* | `TestAWriteIsNotSaidToBeAppliedBeforeItIsDurable` and 1 more |  |
| 7 | a bare majority of restarted coordinators decides |  |  | `TestDecide` and 2 more |
| 8 | etcd takes a deposed manager's changes |  |  | `TestSupersededTermIsFenced` and 1 more |
| 8 | the stream manager answers before it syncs | 5, *writes resume* | `TestAChangeToTheMapSurvivesACrashAtAnyPoint` and 1 more | `TestAnAnnouncedRebootCopiesNothing` and 15 more |
| 8 | extent nodes obey a deposed manager |  |  | `TestAFailedDiskTakesOnlyItsOwnReplicas` and 1 more |
| 8 | partition servers obey a deposed manager |  | `TestADeposedManagerChangesNothing` |  |
| 8 | a split is two transactions |  | `TestAChangeToTheMapSurvivesACrashAtAnyPoint` |  |
| 9 | the children of a split count as one listing | 48, *panic* | `TestOneCutLinkAmongThreeRacksStopsNoRange` and 2 more | `TestMergeListsEachExtentOnce` and 1 more |
| 9 | a blob extent goes while it is being read |  | `TestAHeldBlobOutlivesItsRowAndItsManager` and 2 more | `TestOnlyGarbageThatTheMirrorKnowsOfIsDeletedWhileItIsBehind` and 3 more |
| 9 | a write may refer to a collected extent |  | `TestACollectionCannotTakeABlobFromUnderItsWrite` and 1 more |  |
| 9 | the collector overlooks writes since its snapshot |  | `TestAWriteMayCommitAtAnyPointOfACollection` |  |
| 9 | the collector believes deletes that are not durable |  | `TestTheCollectorActsOnlyOnDeletesThatAreDurable` |  |
| 10 | checksums are not checked | 1, *writes resume* | `TestABadBlockIsReadAroundAndReplaced` | `FuzzBlocks` |
| 10 | a bad replica is not replaced | 23, *verify is clean* | `TestADoubtfulTailIsOnThreeRacksBeforeItIsShown` and 5 more | `TestAReplicaWhoseDiskIsSwappedDuringItsCreationIsMissed` and 25 more |
| 11 | a new owner forgets the checkpoint's time | 5, *time rises* | `TestTimeRisesThoughEveryClockGoesBack` and 1 more | `TestALeaseThatWasShownAsOverStaysSoThoughTheTimeIsSetBack` and 2 more |
| 11 | a new owner forgets the log's time | 5, *time rises* | `TestTimeRisesThoughEveryClockGoesBack` and 1 more | `TestALeaseThatWasShownAsOverStaysSoUnderAnOwnerWhoseClockIsBehind` |
| 11 | a range opens on an unchecked clock | 1, *no wrong clock* | `TestANodeThatStartsWithAWrongClockDoesNotActOnIt` | `TestAWrongWallClockNeverDatesAWrite` |
| 12 | a new owner forgets the floors | 20, *deleted is gone* | `TestADeletedTableIsGoneFromEveryRangeItEverHad` and 2 more | `TestAMergeKeepsTheStrictestOfEachRoot` |
| 12 | a delete reaches only the first range |  |  | `TestATableOfManyRangesIsDeletedByOneRequestWhileItIsInUse` and 1 more |
| 13 | a server takes any number of requests |  |  | `TestOnlyTheHeaviestIsRefusedMemory` and 2 more |
| 13 | work is served in order of arrival |  |  | `TestOverloadShedsOnlyTheHeaviestAndServesTheRestPromptly` and 2 more |
| 13 | an owner runs commands without waiting for their turn |  |  | `TestARangesBacklogIsTakenInStepsAndHoldsUpNoOtherRange` and 1 more |
| 13 | a log that is refused takes new extents without a pause |  | `TestALogThatIsRefusedEverywhereDoesNotRaceThroughExtents` |  |
| 13 | a request may be held past the promised time | 16, *answers in time* | `TestWithTwoRacksUpOnlyTheKeysOfADoubtfulTailCannotBeRead` and 12 more | `TestOutcomes` |
| 14 | an owner does not look at a write's deadline as it logs it | 43, *final reads* | `TestAWriteThatWasGivenUpOnDoesNotComeBack` and 4 more | `TestAnOwnerThatWasSuspendedTakesNoWriteFromBefore` and 2 more |
| 14 | a write's life is counted from its receipt | 5, *not applied* | `TestAFrontEndGoesRoundItsCutLinkToAnOwner` and 2 more | `TestDeadline` |
| 14 | the time that a request spent in a socket is not counted | 16, *final reads* | `TestAWriteThatWasGivenUpOnDoesNotComeBack` and 1 more |  |
| 14 | a write is sent for a client that has hung up | 41, *final reads* | `TestAForwardedWriteThatWasGivenUpOnDoesNotComeBack` and 4 more |  |
| 14 | a write is sent for a client that may have hung up unseen |  |  | `TestOnlyWritesNeedTheirCallerToBeThere` |
| 14 | an unknown outcome is reported while its attempt lives |  | `TestAnUnknownOutcomeIsNotReportedWhileTheAttemptLives` and 1 more |  |
| 15 | a block's checksum does not cover its position |  |  | `FuzzBlocks` |
| 15 | a journal batch is believed at any offset |  |  | `TestReplayTellsTornFromCorrupt` |
| 15 | a hung disk is not reported |  |  | `TestAnOldCopyDoesNotDestroyTheReplicaOnADiskThatIsOutOfOrder` and 3 more |
| 15 | files that were removed under a node are not missed |  |  | `TestAFailedDiskTakesOnlyItsOwnReplicas` and 2 more |
| 15 | a coordinator's database may lack records |  |  | `TestADatabaseThatLacksRecordsIsNotBelieved` and 1 more |
| 15 | a coordinator's database may lack its last changes |  |  | `TestNoStalePageHidesChanges` and 2 more |
| 15 | a coordinator whose store has parted from the others' goes on |  |  | `TestARunningMemberWithABadDiskIsReplaced` |
| 16 | a replica without a record is garbage |  |  | `TestExtentsForgottenInAForcedRecoveryAreKept` and 4 more |
| 16 | an extent that no set is known to list is garbage |  |  | `TestAMissingRecordDeletesNothing` |
| 16 | a deletion leaves no record | 43, *garbage goes* | `TestOwnersDieWhileTheirLogsAreHedging` and 2 more | `TestAnOwnerCountsAsDeposedOnlyOnceAReplicaOfItsLogHasBeenFenced` and 1 more |
| 16 | the managers act on changes that the nodes could not rebuild |  |  | `panic` |
| 16 | an owner is told of seals that the nodes could not rebuild |  |  | `TestATakeoverGoesOnWithoutTheMirrorOnlyIfItsOwnerHasNoLog` and 2 more |
| 16 | the mirror's earlier replicas go before its snapshot is taken |  |  | `TestChangesFromBeforeAForcedRecoveryAreNotMixedIn` |
| 17 | heartbeats alone keep an owner |  | `TestAFailoverUnderLoadCostsNoErrorAndNoDelayOfTheRouters` and 4 more | `TestOwnerFailures` and 5 more |
| 17 | probes are always small |  | `TestAnOwnersLinksFailPartlyForMinutes` | `TestAFaultyNodeIsFoundAndNoOther` |
| 17 | one rack can condemn a node |  | `TestOneCutLinkAmongThreeRacksStopsNoRange` | `TestNobodyIsCondemned` and 1 more |
| 17 | a front-end needs the accounts' range |  |  | `TestKeysWorkWhileEitherTheirRangeOrTheCoordinatorsAnswer` |
| 12 | accounts are confirmed though they have changed |  |  | `TestNewKeysWorkAtOnceAndOldOnesStopInTime` |
| 18 | a node takes requests that name another |  |  | `TestOnlyTheNodeThatARequestNamesServesIt` |
| 18 | a verdict on an address holds for whichever node has had it |  | `TestTheSuccessorOfARemovedNodeKeepsItsReplicas` |  |
| 19 | a request that has changed something may still be refused |  |  | `TestARenameThatHasLostItsLockDoesNotSucceed` and 4 more |
| 19 | a write does not depend on what its request has read |  |  | `TestAWriteIsRefusedOnceItsPremiseHasCeasedToHold` |
| 20 | a want of descriptors counts as damage |  |  | `TestShortageOfDescriptorsLeavesNoHarm` |
| 20 | the cluster's time follows a step of the clocks | 3, *no wrong clock* |  | `TestTheTimeRunsOnWhileEveryClockIsWrong` and 3 more |

Random runs alone miss about half of these in 50 seeds: most need one event within a millisecond of another. At c3c8e17 nothing noticed that
an append's lease was not noted, and that now has a test. Safety no longer rests on leases, so only a package's own tests notice the three changes that touch nothing else. Not broken here: the separate lanes for control traffic (rule 13).
Rules 18 to 20 reach further than their rows, and the rest has [the tests of their bugs](bugs/README.md).

## Faults that `strake chaos` caught

Each of these faults was put into the system, and a run of `strake chaos` of 30 to 45 s on four nodes caught it:

| what was broken | faults | checks that failed |
| --- | --- | --- |
| An owner reads without checking its lease | `cut,pause` | `rows`, `blobs`, `leases`, `names`, `listings` |
| The router resends a write of unknown outcome | `kill,cut-one-way` | `rows`, `blobs`, `appends`, `messages`, `listings`, `outcomes`, `versions`, `answers` |
| The collector drops extents that are up to a quarter live | `reshape` | `read-back`, `appends` |
| A new owner forgets which names were deleted | `reshape` | `names`, but only once the load had learnt to move a range between a delete and the next request |

These bugs were put back, and a run of 15 to 20 s caught each:

| bug | what was run | faults | checks that failed |
| --- | --- | --- | --- |
| [lapsed-lease](bugs/lapsed-lease.md) | The nodes of ee19a51 | none | `lapses` |
| [refused-append](bugs/refused-append.md) | Those, and then nodes that let an append replace another | none | `files`, and with the first `outcomes` |
| [rename-race](bugs/rename-race.md) | Nodes whose writes pass a rename's intent lock | none | `files` |
| [self-copy](bugs/self-copy.md) | Nodes whose copy does not depend on what it read | none | `files` |
| [reused-address](bugs/reused-address.md) | Nodes that ignore the name in a request and in a verdict | `swapped-address` | `nodes` |
