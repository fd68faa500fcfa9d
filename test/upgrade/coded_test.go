package upgrade_test

import (
	"testing"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/internal/tools/chaos/nemesis"
)

// With seven racks the run has each blob extent coded as soon as it is sealed, and in the end reads every blob without three racks' fragments.
// By then all that 0.8.0 stored has been encrypted.
func TestBlobsAreCodedThroughoutARollingUpgrade(t *testing.T) {
	tr := beginIn(t, atFormat8, []string{"a", "b", "c", "d", "e", "f", "g"}, 6, nemesis.Kill, nemesis.EmptyDisk, nemesis.Reshape)
	decodeAndRepair := func() {
		tr.play(nemesis.ErasureOff, nemesis.NodeNamed("an1"), failover)
		tr.play(nemesis.EmptyDisk, nemesis.NodeNamed("gn1"), 0)
	}
	nodes := tr.storageNodes()
	tr.roll(tr.new, nodes[:3]...)
	decodeAndRepair()
	tr.roll(tr.new, tr.IDs(admin.Coordinator)...)
	decodeAndRepair()
	tr.roll(tr.old, tr.IDs(admin.Coordinator)...)
	decodeAndRepair()
	tr.roll(tr.new, nodes[3:]...)
	tr.roll(tr.new, tr.IDs(admin.Coordinator)...)
	tr.JSON(nil, "upgrade", "finalize")
	tr.awaitFinalized()
	var state stream.Encryption
	tr.JSON(&state, "encryption", "on")
	if state.PlainExtents > 0 || state.CurrentBytes == 0 {
		t.Errorf("encryption leaves %+v", state)
	}
}
