package main

// partitionManagerMutations break the partition manager.
var partitionManagerMutations = []mutation{
	{17, "heartbeats alone keep an owner",
		one("partition/manager/server_table.go", "s.presence = liveness.Down", "")},

	{20, "the calendar follows a step of the clocks",
		one("partition/clustertime/calendar.go", "p.synchronised().agreedCalendar()\n\tif c.provisional && ", "p.agreedCalendar()\n\tif ")},
	{20, "clocks that are not synchronised measure an outage",
		one("partition/clustertime/settle.go", " || !v.synchronised || ", " || ")},
	{20, "run time steps when a machine that was missed comes back",
		one("partition/clustertime/settle.go", "k.boots[id] = Boot{Machine: boot.Machine}", "k.boots[id] = boot")},
	{20, "a leader settles the time by heartbeats that waited for its election",
		one("partition/clustertime/settle.go", "!p.prompt().isComplete()", "!p.isComplete()")},
	{20, "a slow answer hides a fall of run time",
		one("partition/clustertime/follower.go", "next == s.basis && kept <= most", "s.known && kept <= most")},
	{20, "a server ends timers by the middle of a round trip",
		one("partition/clustertime/follower.go", "time.Duration(told.Run)-now.Uptime,", "time.Duration(told.Run)-(asked.Uptime+now.Uptime)/2,")},
	{20, "timers start from a run time that the leader has settled low",
		one("partition/clustertime/keeper.go", "max(0, b.most-k.run)", "max(0, b.least-k.run)")},
	{20, "a calendar that may lack a pause is not in doubt",
		one("partition/clustertime/calendar.go", "off = c.shortfall", "off = 0")},
	{11, "late heartbeats set a prompt server's time back",
		one("partition/clustertime/settle.go", "!agreeing.prompt().hasMajority()", "!agreeing.hasMajority()")},

	{20, "a leader believes its own clock's jump",
		one("partition/clustertime/keeper.go", "gap > MaxTickInterval {", "false && gap > MaxTickInterval {")},
}
