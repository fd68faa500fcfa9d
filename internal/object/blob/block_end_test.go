package blob

import (
	"maps"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/loading"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func TestABlockThatARestoreMayHaveShortenedIsNotCommitted(t *testing.T) {
	restored := partition.Guard{Scope: string(loading.NewRestore()), Version: 1}
	linked := partition.SiteRoles.Guard("account", partition.SiteRole{Term: 1, Role: partition.Primary})
	promoted := partition.SiteRoles.Guard("account", partition.SiteRole{Term: 2, Role: partition.Primary})
	var direct partition.Guard
	const long = leastInnerPieceBytes
	for name, tc := range map[string]struct {
		before, mark        partition.Guard // The first, if set, is that of a range whose backup this release restores.
		format              format.Version
		lastBytes           int
		old, loses, commits bool // An old block has no stored length.
	}{
		"whole, from a backup":               {linked, restored, format.V10, long, true, false, true},
		"shortened, and then restored again": {restored, restored, format.V10, long, true, true, false},
		"shortened":                          {direct, restored, format.V10, long, true, true, false},
		"shortened, and then replicated":     {direct, promoted, format.V10, long, true, true, false},
		"shortened, with its length":         {direct, restored, format.V10, long, false, true, false},
		"whole, with its length":             {direct, restored, format.V10, long, false, false, true},
		"whole, and ending in a short part":  {direct, restored, format.V10, long - 1, true, false, true},
		"never restored":                     {direct, linked, format.V10, long, true, false, true},
		"during the upgrade":                 {direct, restored, format.V9, long, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.ok(f.put(Creation{Type: BlockBlob}))
			must.Succeed(t, f.upload(0, string(make([]byte, long))))
			must.Succeed(t, f.ref.PutBlock(t.Context(), []byte("8 bytes."), Body{"id", long, make([]byte, tc.lastBytes)}, Conditions{}))
			var boundary []byte
			must.Succeed(t, f.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
				if _, name := keys.Split(key); MayHaveSpans(key) && name[0] == blockRow {
					pieces := must.Get(parseRow(row, &none{}))
					if tc.old {
						pieces[0].sum = 0
					}
					if tc.loses {
						pieces = pieces[:1]
					}
					boundary, row.Value, row.Spans = keys.Boundary(key), appendEncoded([]byte{formatVersion}, &record{&none{}, pieces}), spansOf(pieces)
				}
				if tc.before != direct {
					row = must.Get(WithBlockLength(key, row, maps.All(map[string]uint64{tc.before.Scope: tc.before.Version})))
				}
				return key, row, nil
			}))
			must.Get(f.store.Execute(t.Context(), &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
				tx.Lock()
				tx.RaiseMinVersion(tc.mark)
				return nil, nil
			}}, partition.Request{Key: boundary}))
			f.store.Format = format.NewGate(tc.format)

			if m := must.Get(f.ref.Movable(t.Context(), MoveOptions{})); len(m.Pieces) > 0 != tc.commits {
				t.Errorf("a rename takes %d pieces", len(m.Pieces))
			}
			_, err := f.ref.PutBlockList(t.Context(), []BlockChoice{{[]byte("8 bytes."), Latest}}, Attributes{}, Conditions{})
			if tc.commits && err != nil || !tc.commits && refusalCode(err) != refusalCode(errBlockList) {
				t.Errorf("the commit got %v", err)
			}
		})
	}
}
