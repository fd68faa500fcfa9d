package main

// objectMutations break the object commands.
var objectMutations = []mutation{
	{12, "a delete reaches only the first range", []edit{
		{"object/catalog/min_versions.go", "left.Start = end", "left.Start = end[:0]"},
		{"object/catalog/min_versions.go", "partition.Boundaries(executor, within)...", "partition.Boundaries(executor, within)[:0]..."},
	}},

	{12, "a rise of a minimum version spares the name that it is for",
		one("partition/server/guards/spared.go", "max(forAll, s[sparedKey{guard.Scope, string(resource)}])", "forAll")},

	{12, "a request is checked against the minimum versions only once",
		one("partition/server/guards/guards.go", "passed.changes == changes &&", "passed.changes != 0 &&")},
	{12, "a write is spared by the name of its first key alone",
		one("partition/server/commit.go", "Check(&j.request, e.spansKeys,", "Check(&j.request, false,")},

	{19, "a container's retention is confirmed before it is in force",
		one("object/catalog/place.go", " || !bytes.Equal(current.Policy, p.Policy)", "")},

	{19, "a container's delete is not called off by a new retention period",
		one("object/catalog/rules.go", "if a.closure.version != 0 {", "if false {")},

	{19, "a container's delete looks for holds only before it shuts requests out",
		one("object/catalog/catalog.go", "err = c.admit(closing, account, d, shut.entry)", "")},

	{19, "a blob gets a tag whose entry may have been retired",
		one("object/blob/tagging.go", "now >= t.indexed.until ||", "false && now >= t.indexed.until ||")},

	{19, "a blob is undeleted without its entries",
		one("object/blob/tagging.go", "if h.Deleted == 0 {", "if true {")},

	{16, "an entry is retired though a write has renewed it",
		one("object/tagindex/write.go", " && old.deadline <= moment", "")},

	{16, "an entry is judged by an owner that has yet to reach its deadline",
		one("object/blob/index_upkeep.go", "base.TicksOf(tx.RunTime()) >= q.deadline && ", "")},

	{19, "a lookup among several values skips retired entries",
		one("object/tagindex/lookup.go", "!(exact && isRetired(row))", "!isRetired(row)")},

	{19, "a lookup outlasts the retired entries",
		one("object/tagindex/lookup.go", "> maxLookupTime {", "> maxLookupTime && false {")},

	{19, "an index is built before every write adds its entries",
		one("object/blob/index_upkeep.go", "entry, err := t.Catalog.RunAndEnforce(", "entry, _, err := t.Catalog.Run(")},

	{12, "a build completes the index of another container of the name",
		one("object/blob/index_upkeep.go", "entry.Generation == b.generation && ", "")},

	{19, "an index is trusted after a forced recovery",
		one("object/tagindex/lookup.go", "if index.Outdated(tx.LeastVersion()) {", "if index.Outdated(0) {")},

	{9, "a pack writes an old append blob's bytes into a new one",
		one("object/blob/pack.go", " || h.id != run.layoutID", "")},

	{9, "a pack rewrites segments that a version shares",
		one("object/blob/pack.go", "within.From < shared", "within.From < shared*0")},

	{11, "rows expire by the calendar alone",
		one("object/account/row_rules.go", "now.Add(offset), ", "now.Add(0*offset), ")},

	{12, "a stalled leader deletes rows by a rule that has been removed",
		one("object/lifecycle/lifecycle.go", "s.known.Version < place.Settings", "false")},

	{11, "an immutability policy ends by the calendar alone",
		one("object/blob/immutability.go", "TicksOf(tx.RunTime()) < m.ends || ", "")},

	{12, "a revoked role raises no minimum version",
		one("object/account/revocation.go", "|| losesRole ||", "|| false && losesRole ||")},

	{12, "a replaced key raises no minimum version",
		one("object/account/commands.go", "err == nil && stored.withdrawsAccessOf(old)", "false && stored.withdrawsAccessOf(old)")},

	{12, "a change of rules raises no minimum version in its own range",
		one("object/catalog/revocation.go", "tx.RaiseMinVersionFor(v.minVersion, scope.Within.Start)", "")},

	{12, "an interrupted revocation is forgotten",
		one("object/catalog/revocation.go", "return finishRevocations(ctx, executor, keys.Prefixed(revocationKey(home, nil)))", "return nil")},

	{12, "a deleted container's rules admit requests to the next of its name",
		one("object/catalog/closure.go", "c.service.RulesScope(account, a.entry.Name).Within", "keys.Prefixed(c.service.Prefix(account, a.entry.Name, a.entry.Generation))")},

	{12, "a queue does not compare the version of its rules",
		one("object/queue/rules.go", "c.Version != RulesVersion(p.Access)", "c.Version == 0 && len(p.Metadata) == 0")},

	{12, "a restore keeps the keys that old files have seeded",
		one("object/account/import.go", "r.Keys[slot], r.Seeded[slot] = nil, false", "r.Seeded[slot] = false")},

	{12, "a loss closes no account",
		one("object/account/closed.go", "return confirmed >= s.LeastVersion() || ", "return true || ")},

	{12, "a decision to keep access outlasts the next loss",
		one("object/account/closed.go", "d.LeastVersion == s.LeastVersion() && (", "d.LeastVersion != 0 && (")},

	{12, "a file's key that the account never had is ignored",
		one("object/account/seed.go", "cmp.Or(r.checkAgrees(a), errUnchanged)", "errUnchanged")},

	{19, "a write does not depend on what its request has read",
		one("object/blob/precondition.go", "p.state != stateOf(now) {", "false {")},

	{24, "a failed fetch is taken for damage to a backup",
		one("backup/fetch.go", "case offset == failedAt:", "case offset >= failedAt:")},
	{16, "a prune takes a copy's backups for later ones of the original",
		one("backup/retain.go", "later.Lineage.Run != m.Lineage.Run", "false")},

	{9, "segments go with the first version that shares them",
		one("object/blob/sharing.go", "b.retireSegments(l, needed)", "b.retireSegments(l, min(needed, 0))")},

	{9, "a page blob shares its segments",
		one("object/blob/protection.go", "h.Type != PageBlob {", "true {")},

	{14, "a write in steps replaces a blob that has been written since",
		one("object/blob/baseline.go", "err != nil || state == b.trailer.baseline {", "err != nil || state != \"\" {")},

	{19, "a transfer is committed without some of its parts",
		one("object/blob/transfer.go", "err == nil && stored.parts != t.parts {", "false {")},
}
