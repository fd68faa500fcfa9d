package main

// siteMutations break the replication of an account to a second site.
var siteMutations = []mutation{
	{6, "the secondary applies a repeat",
		one("object/site/apply.go", "i.Stamp() <= last || ", "")},

	{6, "the secondary applies a repeat whose mark has gone",
		one("object/site/apply.go", " || i.Stamp() < syncedBelow.Get(a.tx.MinVersions(), a.link)", "")},

	{2, "a promoted site applies the old primary's changes", []edit{
		{"object/site/apply.go", "siteRole.Term != term || siteRole.Role != partition.Secondary", "siteRole.Term == 0"},
		{"object/site/apply.go", "args.Uint() < tx.SiteRole(account).Version()", "false"},
	}},
	{2, "a range applies changes of a term that it has not reached",
		one("object/site/apply.go", "siteRole.Term != term || siteRole.Role != partition.Secondary", "siteRole.Term == 0")},

	{11, "the secondary applies changes from its own future",
		one("object/site/apply.go", "i.Stamp() > a.latest", "false")},

	{12, "a renewal of access does not reach the secondary's containers",
		one("object/site/renewal.go", "if !u.Renewed {", "if true {")},

	{11, "a write commits before the closed timestamp of a Last Sync Time",
		one("partition/server/rangetime/clock.go", " || at < c.closed.load()", "")},
	{11, "the Last Sync Time passes the closed timestamp of a range whose events are behind",
		one("object/site/last_sync.go", "min(present, changes.closed())", "present")},
	{11, "the Last Sync Time passes the closed timestamp of a range that is behind",
		one("object/site/linker.go", "min(arrived, mark.closed())", "arrived")},

	{1, "a watermark passes entries that are still waiting", []edit{
		{"object/site/watermark.go", "return w.ShortOf(w)", "return 0"},
	}},

	{12, "the old primary serves reads until its front-ends next read the accounts",
		one("object/account/revocation.go", "return stopsServing || ", "return stopsServing && false || ")},

	{12, "the secondary's front-ends keep a container's old rules",
		one("object/site/receive.go", "for _, w := range replica.Writes {", "for _, w := range replica.Writes[:0] {")},

	{1, "a link wipes what a client wrote before the second site was frozen",
		one("object/site/link.go", "err = p.checkCanWipe(ctx, latest, to, discard)", "_ = discard")},
}
