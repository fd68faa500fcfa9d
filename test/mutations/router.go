package main

// routerMutations break the router.
var routerMutations = []mutation{
	{3, "a read joins a round of stamps that were asked for before it began",
		one("partition/router/stamps.go", " && !s.closed.Load()", "")},
	{3, "a read is answered whatever its stamps say",
		one("partition/router/stamps.go", "now) == stamps.Accept", "now) != stamps.Wait")},

	{6, "a write of unknown outcome is sent again",
		one("partition/router/router.go", "return effect == partition.Reads", "return true")},

	{13, "a sweep forgets the requests whose waits are not over yet",
		one("partition/router/sweep.go", "if next != 0 {", "if false {")},
	{13, "a request that the sweep has woken goes by its loop's reading of the time",
		one("partition/router/call.go", "e.setTime(time.Now())", "e.readTime()")},
	{13, "a request may be held past the promised time",
		one("partition/router/router.go", "requestTimeout = limits.Command", "requestTimeout = limits.Command + 23*time.Second")},

	{14, "the time that a request spent in a socket is not counted",
		one("partition/router/execution.go", "e.caller.Arrived().Add(", "time.Now().Add(")},
	{14, "a write is sent for a client that has hung up",
		one("partition/router/execution.go", "e.caller != nil && e.caller.Left()", "false")},
	{14, "a write is sent for a client that may have hung up unseen",
		one("partition/router/router.go", "e.caller != nil && !e.caller.Confirm(e.endOfLife())", "false")},
	{14, "an unknown outcome is reported while its attempt lives",
		one("partition/router/resolve.go", "return earlier(d.deadAt, limit)", "return time.Now()")},
	{11, "a successor makes a success of a write that was in flight across a pause",
		one("partition/router/resolve.go", "o.err == nil && route.Assignment != sentTo", "false && route.Assignment != sentTo")},
}
