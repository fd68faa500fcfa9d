package known

// Intermittent lists the tests whose bug need not show in every run, each with the reason.
// Every other marked test fails if its bug does not show. An entry covers the test's subtests too.
var Intermittent = map[string]string{
	"TestWritesAreServedInTimeThoughARackIsLostFromBusyLinks":           "it depends on how evenly the splits divide the load",
	"TestAFailoverUnderAVerySlowLeaderPassesOverServersThatLackTheTime": "it depends on how slow the commits are that it draws",
	"TestManyBlobsAreWrittenWithoutALeader":                             "the room that is left depends on which extents are open when the leader dies",
	"TestTwoMembersOfThreeCommitThoughTheLeaderLosesLargePackets":       "it depends on etcd's elections, in real time",
	"TestOwnersThatWaitForAStarvedLeaderAreNotFailedOver":               "it depends on which changes are under way when each leader resigns",
	"TestACrowdOfPacedUploadsIsRefusedEarlyOrNotAtAll":                  "it depends on the order in which the chunks of the crowd get memory",
}
