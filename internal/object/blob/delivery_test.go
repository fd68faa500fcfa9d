package blob

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/must"
)

func TestADeliveryOutlastsAnUpgradeAndARestore(t *testing.T) {
	var displaced Displacement
	delivery := func(p Properties, container string) Delivery {
		in := Container{Name: container}
		var m Movable
		m.Properties = p
		return m.DeliveryTo(Ref{Container: in, Name: "old"}, Ref{Container: in, Name: "new"}, displaced)
	}
	h := head{Properties: Properties{Type: BlockBlob, Modified: 1000, modifiedOffset: 10, relabelledAfter: 5, Immutability: Immutability{Until: 7, ends: 8}}}
	before := string(must.Get(hex.DecodeString("26ae964e5c484b53ef2b9976829d6e8fe5a9c4229101d1ec01f29cf6132b5fa7"))) // As format 7 stored it.
	after := delivery(h.Properties, "lake")
	if !after.Is(before) {
		t.Error("a digest of format 7 is not known")
	}

	row := partition.Row{Value: appendEncoded([]byte{formatVersion}, &record{fields: &h})}
	row.Value = must.Get(ShiftTimers((&rowStore{boundary: []byte("old")}).key(headRow), row, time.Hour))
	must.Get(parseRow(row, &h))
	if !delivery(h.Properties, "copy").Is(after.Digest) {
		t.Error("a restore has changed the digest")
	}
	displaced = Displacement{"lake", "lake", Ticks(time.Hour / tick), 0}
	if !delivery(h.Properties, "copy").Is(before) {
		t.Error("a restored rename does not know a digest from before format 8")
	}
	if h.Modified++; delivery(h.Properties, "copy").Is(after.Digest) {
		t.Error("a write has not changed the digest")
	}
}

func TestARestoredRecordKeepsItsFirstNamesAndTheSumOfItsShifts(t *testing.T) {
	log, random := RenameLog{newFixture(t).store}, rand.New(rand.NewPCG(1, 2))
	for kind := FileRename; kind <= MoreReplaced; kind++ {
		want := Rename{ID: "id", Kind: kind, Suspended: kind%2 == 0, Source: Path{"lake", "old"}, Destination: Path{"pond", "new"}, MovesUpTo: 1 << 50, Replaces: []uint64{1}}
		record := want
		want.Displaced = Displacement{Source: "lake", Destination: "pond"}
		for range 20 {
			shift, apart := Ticks(random.Int64N(1<<40)-1<<39), Ticks(random.Int64N(1<<40)-1<<39)
			want.Displaced.Apart += apart
			want.Source.Container, want.Destination.Container = fmt.Sprint(random.Int()), fmt.Sprint(random.Int())
			want.MovesUpTo, want.Displaced.Shift = want.MovesUpTo+shift, want.Displaced.Shift+shift
			must.Succeed(t, log.Restore(t.Context(), record.Between(want.Source.Container, want.Destination.Container, time.Duration(apart)*tick), time.Duration(shift)*tick))
			must.Succeed(t, record.UnmarshalBinary(must.Get(must.Get(log.All(t.Context()))[0].MarshalBinary())))
			must.Succeed(t, log.Drop(t.Context(), "id"))
			if !reflect.DeepEqual(record, want) {
				t.Fatalf("got %+v, want %+v", record, want)
			}
		}
	}
}
