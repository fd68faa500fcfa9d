package main

// frontendMutations break front-ends.
var frontendMutations = []mutation{
	{13, "a loop waits for a client that does not read",
		one("frontend/httpd/conn.go", "c.caller.loopHandle.Leave(); return false", "return false")},

	{13, "an idle connection is never closed",
		one("frontend/httpd/conn.go", "c.coroutine.WakeBy(c.idleUntil)", "")},

	{17, "a front-end needs the accounts' range",
		one("frontend/auth/directory.go", "return v.accounts != nil }", "return v.accounts != nil && time.Since(v.loaded) < 27*time.Second }")},

	{12, "a command carries no credentials",
		one("frontend/credential/carried.go", "request.Credentials = c.appendGuard(request.Credentials, version)", "")},

	{12, "an answer that no owner gave is not confirmed",
		one("frontend/handler.go", "cmp.Or(h.auth.Confirm(r), err)", "cmp.Or(err)")},

	{12, "the chunks of an upload carry no credentials",
		one("frontend/blob/sender.go", "c.r.ChunkContexts()", "c.r.FreshContext")},

	{12, "a download is not confirmed",
		one("frontend/auth/revocation.go", "return a.checker.ConfirmAgain(credentials)", "_ = credentials\nreturn nil")},

	{12, "a group outlasts its token in a user delegation key",
		one("frontend/auth/delegated_groups.go", "return overrun <= a.DelegateFor", "return true")},

	{12, "a signature's expiry is not checked after a pause",
		one("frontend/credential/credential.go", "v.LapsesAt != 0 && jumped >= v.LapsesAt", "false")},

	{12, "an old copy of the rules may refuse a request",
		one("frontend/auth/rules.go", "if err == nil || isFresh {", "if true {")},

	{19, "a request that has changed something may still be refused",
		one("frontend/datalake/errors.go", "err == nil || !p.changed.Load() {", "true {")},

	{19, "a retry is judged before its rename has been finished",
		one("frontend/datalake/claim.go", "(c.begun || c.resumed != nil) && c.repeats(claimant)", "c.repeats(claimant)")},

	{19, "a rename stores no record",
		one("frontend/datalake/record.go", "slices.Sort(n.plan.replaces)", "if true {\nreturn nil\n}\nslices.Sort(n.plan.replaces)")},

	{19, "a rename that has not begun is finished",
		one("frontend/datalake/resume.go", "err != nil || !hasBegun(&record.Rename, &destination) {", "err != nil {")},

	{14, "finishing a rename moves later writes",
		one("frontend/datalake/resumption.go", "max(m.ChangedAt(), m.StagedAt) > r.MovesUpTo || ", "")},

	{14, "finishing a rename replaces later writes",
		one("frontend/datalake/resumption.go", " || r.isNew(m, existing)", "")},

	{14, "finishing a rename drops later appends",
		one("frontend/datalake/move.go", ".Resuming(n.resumed.BeganAtDestination())", "")},

	{14, "finishing a rename brings back a copy that was deleted",
		one("object/blob/put.go", "b.noteDeparture(h)", "")},

	{12, "a merge is finished into a later directory of the same name",
		one("frontend/datalake/resumption.go", " && !destination.implicit && destination.Created == r.MergesInto", "")},

	{14, "finishing a rename deletes a file that has changed",
		one("frontend/datalake/resume.go", "!ours || !m.delivery.Is(digest) {", "false && (!ours || !m.delivery.Is(digest)) {")},
}
