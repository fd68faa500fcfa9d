package backup

import (
	"fmt"
	"slices"
	"strings"

	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

const maxNamedHollow = 100

// findings are what loading has noticed in the rows of blobs.
type findings struct {
	// Hollow are the first few blobs with bytes that their cluster had lost before the backup, in order.
	Hollow []string `cbor:"Hollow,omitempty"`

	// Guarded has the From of each container's mapping that has a hold or a policy.
	Guarded map[string]bool `cbor:"Guarded,omitempty"`
}

func (f *findings) addHollow(path string) {
	if at, found := slices.BinarySearch(f.Hollow, path); !found && len(f.Hollow) < maxNamedHollow {
		f.Hollow = slices.Insert(f.Hollow, at, path)
	}
}

func (f *findings) addGuarded(from string) {
	if f.Guarded == nil {
		f.Guarded = map[string]bool{}
	}
	f.Guarded[from] = true
}

func (f *findings) add(other findings) {
	for _, path := range other.Hollow {
		f.addHollow(path)
	}
	for from := range other.Guarded {
		f.addGuarded(from)
	}
}

// addedTo returns a manifest's doubt, with the hollow blobs too.
func (f *findings) addedTo(doubt string) string {
	if len(f.Hollow) == 0 {
		return doubt
	}
	lack := fmt.Sprintf("lacks bytes that its cluster had lost, so that these blobs are missing or fail to read: %q", f.Hollow)
	if len(f.Hollow) == maxNamedHollow {
		lack += ", and perhaps others"
	}
	return strings.TrimPrefix(doubt+", and "+lack, ", and ")
}

func (e extentFiles) lacks(span stream.Span) bool { return span.End() > e.byID[span.Extent].Length }

func (l *loader) noteHollow(key []byte) {
	l.reply.Findings.addHollow(string(keys.Tenant(key)) + "/" + blob.PathOf(key))
}

// salvage returns one of a blob's rows without the bytes that the backup lacks.
func (l *loader) salvage(key []byte, row partition.Row) (partition.Row, error) {
	if !slices.ContainsFunc(row.Spans, l.files.lacks) {
		return row, nil
	}
	if !blob.IsUnacknowledged(key) {
		l.noteHollow(key)
	}
	return blob.WithoutLost(key, row, l.files.lacks)
}
