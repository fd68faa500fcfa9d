package blob

import (
	"bytes"

	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// NewCoolRows implements partition.Application.Cool. Bytes that a cool blob shares with a hot one count as cool.
func NewCoolRows() func(key []byte, row partition.Row) bool {
	var boundary []byte
	layouts := map[Ticks]bool{} // Those of the blob's cool heads, which come before its segments.
	return func(key []byte, row partition.Row) bool {
		if !MayHaveSpans(key) || partition.IsEntryKey(key) || tagindex.IsEntry(key) {
			return false
		}
		of, name := keys.Split(key)
		if !bytes.Equal(of, boundary) {
			boundary = append(boundary[:0], of...)
			clear(layouts)
		}
		switch {
		case len(name) == 0:
		case name[0] == segmentRow && len(name) == 1+2*numberBytes:
			return layouts[Ticks(lastNumber(key[:len(key)-numberBytes]))]
		case name[0] <= headRow && mayBeCool(row.Value):
			var h head
			if _, err := parseRow(row, &h); err == nil && h.Tier.isCool() { // Whoever reads a row that is malformed is told of it.
				layouts[h.id] = true
				return true
			}
		}
		return false
	}
}

// mayBeCool spares most rows their decoding.
func mayBeCool(value []byte) bool {
	return bytes.Contains(value, []byte("\x04Co")) || bytes.Contains(value, []byte("\x07"+Archive))
}
