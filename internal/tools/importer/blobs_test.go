package importer

import (
	"testing"

	"strake/internal/object/blob"
	"strake/internal/tools/importer/source"
)

func TestNoSnapshotIsCopiedAgainOverABlobThatTheSourceHasArchived(t *testing.T) {
	snapshot, current := new(source.Blob), new(source.Blob)
	snapshot.Address.Snapshot, current.Properties.AccessTier = "earlier", string(blob.Archive)
	b := &blobCopy{pass: &Pass{Verify: true}, theirs: original{snapshot, current}, ours: new(copied)}
	if _, err := b.copy(t.Context(), snapshot, blob.Attributes{}); err != errArchived {
		t.Errorf("got %v", err)
	}
}
