package server

import (
	"bytes"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
)

// An inherited log may end in an unconfirmed tail: records that were perhaps acknowledged, and perhaps on one disk. They can be
// neither shown nor hidden until they are on three racks again, and the range stays Opening until then. But a read
// that meets none of their keys has the same answer whatever becomes of them, so it need not wait for a third rack.

// readAroundAfter is far longer than securing the records takes while three racks are well.
const readAroundAfter = 500 * time.Millisecond

var errUnconfirmed = rpc.Errorf(rpc.Unavailable, "the answer depends on a write that is not yet on three racks")

// unconfirmedKeys are those that an unconfirmed tail writes or discards. Nil has none. A minimum version that it raises
// needs no place here: like that of a pending write, it only sends a front-end back to the catalog.
type unconfirmedKeys struct {
	written   [][]byte // In order.
	discarded []keys.Interval
}

// keysOf is for records that have been applied.
func keysOf(tail [][]byte) *unconfirmedKeys {
	d := &unconfirmedKeys{}
	for _, encoded := range tail {
		record, _ := records.Parse(encoded) // It has been parsed before.
		written, discarded := record.Batch.Keys()
		d.written, d.discarded = append(d.written, written...), append(d.discarded, discarded...)
	}
	slices.SortFunc(d.written, bytes.Compare)
	return d
}

func (d *unconfirmedKeys) has(key []byte) bool {
	first, found := d.first(keys.Interval{Start: key})
	return found && bytes.Equal(first, key)
}

// first returns the lowest of them that lies within.
func (d *unconfirmedKeys) first(within keys.Interval) (key []byte, found bool) {
	if d == nil {
		return nil, false
	}
	if i, _ := slices.BinarySearchFunc(d.written, within.Start, bytes.Compare); i < len(d.written) && within.Contains(d.written[i]) {
		key, found = d.written[i], true
	}
	for _, discarded := range d.discarded {
		if both := within.Intersect(discarded); !both.Empty() && (!found || bytes.Compare(both.Start, key) < 0) {
			key, found = bytes.Clone(both.Start), true
		}
	}
	return key, found
}

// readAround lets reads in after a while, if the range is still opening then. All that they need must be in place.
func (r *Range) readAround(tail [][]byte) *time.Timer {
	return time.AfterFunc(readAroundAfter, func() {
		written := keysOf(tail)
		r.commits.atLogEnd(func(last uint64) {
			if r.life.state() == partition.Opening {
				r.logger.Warn("serving only the reads that avoid the last writes, until those are on three racks", "records", len(tail))
				r.adoptBaseLocked(last)
				r.life.unconfirmed.Store(written)
			}
		})
	})
}
