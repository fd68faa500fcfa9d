package blob

import (
	"iter"
	"sync"

	"strake/internal/format"
	"strake/internal/object/loading"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A restore by release 0.8.0 or earlier dropped the pieces of an uncommitted block whose bytes were lost.
// A block that may lack some counts as not uploaded. See journal/bugs/large-blob-refused.md.

const (
	// No release has ended a piece before this many bytes, unless it was its block's last.
	leastInnerPieceBytes = 64 << 10

	// A sum above this is no block's length, but the checksum of an append to a file, whose flush names the length.
	mostBlockBytes = 1 << 33
)

// hasNoGap reports whether a block has its first piece, and all others up to some point.
func (k block) hasNoGap() bool {
	return len(k) > 0 && len(k[0].blockID) > 0 && lengthOf(k) == sizeOf(k)-k[0].Offset
}

// showsItsEnd reports whether a block's row proves that no piece followed its last.
func (k block) showsItsEnd() bool {
	return k[0].sum == uint64(lengthOf(k)) || k[0].sum > mostBlockBytes || k[len(k)-1].Length < leastInnerPieceBytes
}

// mayBeRestored reports whether a row may have come by a restore, here or at another site, given its range's minimum versions.
func mayBeRestored(key []byte, versions iter.Seq2[string, uint64]) bool {
	at := partition.SiteRoles.Collect(versions, nil)[string(keys.Tenant(key))]
	return at.Term > 1 || at.Role == partition.Secondary || loading.HasFilled(versions)
}

// wholeness returns a test of uncommitted blocks. Before format 10 it doubts no end, since an earlier release may just have stored the block.
func (b *stages) wholeness() func(block) bool {
	doubts := sync.OnceValue(func() bool {
		return b.tx.Format().AtLeast(format.V10) && mayBeRestored(b.boundary, b.tx.MinVersions().All)
	})
	return func(k block) bool { return k.hasNoGap() && (k.showsItsEnd() || !doubts()) }
}

// WithBlockLength returns a row of a backup as it is to be restored: an uncommitted block that is beyond doubt there gets its length.
func WithBlockLength(key []byte, row partition.Row, minVersions iter.Seq2[string, uint64]) (partition.Row, error) {
	if _, name := keys.Split(key); len(row.Spans) == 0 || !MayHaveSpans(key) || name[0] != blockRow {
		return row, nil
	}
	pieces, err := parseRow(row, &none{})
	if k := block(pieces); err == nil && k.hasNoGap() && k[0].sum == 0 && !mayBeRestored(key, minVersions) {
		k[0].sum = uint64(lengthOf(k))
		row.Value = appendEncoded([]byte{formatVersion}, &record{&none{}, k})
	}
	return row, err
}
