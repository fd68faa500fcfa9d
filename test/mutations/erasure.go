package main

// erasureMutations break the invariants of erasure coding. The stream manager's tests run real nodes and clients,
// so a mutation that only they would notice begins with inManager.
var erasureMutations = []mutation{
	{9, "replicas go though a fragment is missing", []edit{
		{"stream/manager/fragment_reconcile.go", "c == nil || c.broken|c.crowded != 0", "c == nil"},
	}},
	{9, "replicas go while fragments are only presumed good",
		one("stream/manager/fragment_reconcile.go", " || !f.node.isKnownToHoldAll(now)", "")},
	{9, "replicas go before the mirror knows of the fragments",
		one("stream/manager/convert.go", "n.discard(e.id, !e.broken[slot] && n.reconciled)", "n.discard(e.id, !e.broken[slot]); n.garbage[e.id] = true")},
	{9, "an extent with no replicas has three secure ones",
		one("stream/manager/settle.go", "return e.health().copies() == stream.Replicas", "return e.health().copies() == len(e.holders())")},
	{9, "a fragment that is not on record goes though its extent needs it",
		one("stream/manager/fragment_reconcile.go", "case e.sealed && e.secureInSomeForm(rc.now):", "case e.sealed:")},

	{10, "fragments are recorded though their proof failed", []edit{
		{"stream/manager/conversion.go", "	if err == nil && len(proof.Digests) != len(c.targets) {",
			"if err != nil { proof, err = stream.Proof{Length: c.extent.length, Digests: make([]uint32, len(c.targets))}, nil }\nif false {"},
	}},
	{10, "a proof does not compare the parities",
		one("stream/erasure/prove.go", "stored[index] != nil && !bytes.Equal(decoded, stored[index]) {", "stored[index] != nil { copy(decoded, stored[index]) } else if bytes.Equal(decoded, nil) {")},
	{10, "a proof does not check the writer's blocks",
		one("stream/erasure/prove.go", "blocks.bad || !blocks.endsPayload || ", "")},
	{10, "a rebuilt fragment need not have the proved digest", []edit{
		inManager,
		{"stream/extent/copy.go", "request.Digest != nil && digest != *request.Digest", "false"},
	}},
	{10, "an adopted fragment need not have the proved digest",
		one("stream/manager/fragment_copy.go", "len(found) != 1 || found[0] != want", "len(found) != 1 || found[0].Length != want.Length")},
	{10, "a duplicate counts for a fragment that is missing", []edit{
		{"stream/manager/fragment_reconcile.go", "rc.fragments.offer(e, index, n)", "rc.fragments.replace(e, max(0*index, e.coding.health().worst), n, false); delete(n.unwanted, id); rc.assessor.assess(e)"},
	}},
	{10, "decoded bytes become a replica unchecked", []edit{
		inManager,
		{"stream/extent/fragment_sources.go", "good, _ := goodPrefix(stored, stream.Position{Extent: reader.Extent, Offset: offset})", "good := len(stored)"},
	}},

	{16, "an extent with too few fragments is given up",
		one("stream/manager/fragment_reconcile.go", "case whole && e.hasCode(code):", "case e.hasCode(code) && !e.readable():\nreturn true\ncase whole && e.hasCode(code):")},
	{16, "a fragment without a record is garbage",
		one("stream/manager/fragment_reconcile.go", "e == nil && rc.meta.deleted.has(id.Whole())", "e == nil")},
	{16, "a forced seal makes garbage of the fragments",
		one("stream/manager/fragment_reconcile.go", "case e == nil || e.forced:", "case e != nil && e.forced:\ne.forced = false\nn.discard(id, false)\ncase e == nil:")},
	{16, "abandoning a branch deletes all fragments",
		one("stream/extent/abandon.go", "r.Extent.Whole() >= first", "r.Extent >= first")},
}

// inManager changes nothing.
var inManager = edit{"stream/manager/convert.go", "package manager", "package manager"}
