package blob

import (
	"time"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A restore into a cluster whose run time differs from that of the backup's moves every stored run time by the difference.

// ShiftTimers returns the value of one of a blob's rows, with its run times moved on. It does not touch the row's ExpiresAt.
func ShiftTimers(key []byte, row partition.Row, shift time.Duration) ([]byte, error) {
	by := Ticks(shift / tick)
	var fields message
	var times []*Ticks
	switch _, name := keys.Split(key); name[0] {
	case snapshotRow, versionRow, headRow:
		h := new(head)
		fields, times = h, []*Ticks{&h.Lease.Until, &h.KeptUntil, &h.Superseded, &h.Immutability.ends}
	case stageRow:
		s := new(stage)
		fields, times = s, []*Ticks{&s.lease.Until}
	case intentLockRow:
		k := new(intentLock)
		fields, times = k, []*Ticks{&k.since}
	case sweepRow:
		s := new(pendingSweep)
		fields, times = s, []*Ticks{&s.keptUntil}
	case departureRow:
		d := new(departure)
		if _, err := parseRow(row, d); err != nil || d.at == 0 {
			return row.Value, err
		}
		fields, times = d, []*Ticks{&d.at}
	default:
		return row.Value, nil
	}
	pieces, err := parseRow(row, fields)
	if err != nil {
		return nil, err
	}
	for _, t := range times {
		t.shift(by)
	}
	if h, isHead := fields.(*head); isHead {
		h.modifiedOffset -= by
	}
	return appendEncoded([]byte{formatVersion}, &record{fields, pieces}), nil
}

// ShiftContainerTimers moves on the run times in a container's entry.
func ShiftContainerTimers(entry *catalog.Entry, shift time.Duration) error {
	s, err := StatusOf(*entry)
	if err != nil {
		return err
	}
	s.Lease.Until.shift(Ticks(shift / tick))
	s.store(entry)
	if entry.Retained {
		entry.Keep += shift
	}
	return nil
}

// shift moves a time, unless there is none.
func (t *Ticks) shift(by Ticks) {
	if *t != 0 {
		*t += by
	}
}
