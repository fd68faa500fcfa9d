package main

// admissionMutations break admission and scheduling.
var admissionMutations = []mutation{
	{13, "a server takes any number of requests",
		one("partition/scheduler/scheduler.go", "pool.TryAcquire(t.work)\n\tif err != nil {", "pool.TryAcquire(t.work)\n\tif err != nil && t.work.Cost > maxPoolBytes {")},
	{13, "work is served in order of arrival", []edit{
		{"admission/queue.go", "maphash.String(tenantSeed, work.Tenant)", "maphash.String(tenantSeed, \"\")"},
		{"admission/queue.go", "n, work.Group,", "n, 0,"},
		{"admission/queue.go", "n, work.Flow,", "n, 0,"},
	}},
	{13, "a router sends whatever its window",
		one("partition/credit/window.go", "return used == 0 ||", "return used >= 0 ||")},
	{13, "an owner does not count its answers",
		one("partition/credit/budget.go", "if !c.Local {", "if false {")},
	{13, "a stalled range may hold all of a server's credit",
		one("partition/credit/budget.go", "a.undelivered(&b.answers) <= assured", "a.undelivered(&b.answers) < 0*assured")},
	{13, "an owner runs commands without waiting for their turn",
		one("partition/scheduler/scheduler.go", "t.scheduler.controller.Submit(work, t)", "t.Admitted(nil)")},
}
