package queue

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// A restore writes a queue's rows in many commands, any of which it may repeat, so meanwhile the header
// does not count them truly. It is marked as loading, and nothing but a delete changes such a queue.

var (
	errLoading = rpc.Errorf(rpc.Busy, "the queue is being restored")

	endLoad = &partition.Command{Op: 0x3f, Name: "queue.end-load", Effect: partition.Deletes, Run: runEndLoad}
)

// IsHeader reports whether a row, of any kind, is the first of a queue. The queue exists for as long as that does.
func IsHeader(key []byte) bool {
	boundary, name := keys.Split(key)
	return len(name) == 1 && name[0] == headerRow && isQueue(boundary)
}

func isQueue(boundary []byte) bool {
	return bytes.HasPrefix(boundary[len(keys.Tenant(boundary)):], []byte(service))
}

func droppedKey(boundary []byte, scope string) []byte {
	return keys.AppendRow(bytes.Clone(boundary), string(droppedRow)+scope)
}

// WasDropped reports whether a partition key, of any kind, is that of a queue which was deleted while a restore
// was loading it. That restore must write no more of it: the keys of its messages have been discarded.
func WasDropped(tx partition.Tx, boundary []byte, scope string) (dropped bool, err error) {
	if isQueue(boundary) {
		_, dropped, err = tx.Get(droppedKey(boundary, scope))
	}
	return dropped, err
}

// IsLoading reports whether a row, of any kind, is the first of a queue that a restore had not finished.
func IsLoading(key []byte, row partition.Row) bool {
	var h header
	return IsHeader(key) && h.parse(row) == nil && h.loading
}

// AsLoading returns a row, of any kind, as a restore must write it. It refuses to replace a queue that is in service.
func AsLoading(tx partition.Tx, key []byte, row partition.Row, scope string) (partition.Row, error) {
	if !IsHeader(key) {
		return row, nil
	}
	if present, exists, err := tx.Get(key); err != nil {
		return row, err
	} else if exists && !IsLoading(key, present) {
		return row, rpc.Errorf(rpc.Invalid, "%s is in service, since a client has made it or an earlier run has finished it; save its messages, delete it, and run the restore again",
			keys.Boundary(key))
	}
	var h header
	err := h.parse(row)
	h.loading, h.scope = true, scope
	return partition.Row{Value: h.append(nil)}, err
}

// ShiftTimers returns a row of a queue with its run times moved on, as a restore into a cluster with another run time needs.
// It does not touch the row's ExpiresAt. Keys keep their order.
func ShiftTimers(key []byte, row partition.Row, shift time.Duration) (_, value []byte, err error) {
	const kindInIncarnation = 1 + 8
	by := ticks(shift / tick)
	switch _, name := keys.Split(key); {
	case IsHeader(key):
		var h header
		err = h.parse(row)
		for i := range h.holds {
			h.holds[i].first, h.holds[i].last = h.holds[i].first+by, h.holds[i].last+by
		}
		return key, h.append(nil), err
	case len(name) <= kindInIncarnation || name[0] != incarnationRow:
		return key, row.Value, nil
	case name[kindInIncarnation] == holdRow:
		h, err := parseHold(key, row)
		h.expires = h.expires.plus(by)
		key = bytes.Clone(key)
		binary.BigEndian.PutUint64(key[len(key)-holdSuffixBytes:], uint64(h.until+by))
		return key, h.append(nil), err
	}
	m, err := parseMessage(numberOf(key), row)
	m.expires = m.expires.plus(by)
	return key, m.append(nil), err
}

// EndLoad puts a restored queue into service. Nothing may be able to load its rows any more.
func (c Client) EndLoad(ctx context.Context, name Name) error {
	_, err := c.run(ctx, endLoad, name, nil, nil)
	return err
}

func runEndLoad(tx partition.Tx, request partition.Request) ([]byte, error) {
	q, exists, err := open(tx, request.Key, partition.Deletes)
	defer q.close()
	if err == nil && exists && q.loading {
		q.loading = false
		q.leap()
		// The expiry only brings the collector back, for the messages that it has had to pass over.
		tx.Put(q.rowKey(headerRow), partition.Row{Value: q.header.append(nil), ExpiresAt: tx.RunTime()})
	}
	return nil, err
}
