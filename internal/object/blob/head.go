package blob

import (
	"strake/internal/partition"
	"strake/internal/wire"
)

// head is a blob or one of its snapshots. Its properties come first in its row,
// after their length, so that a listing can pass them on without decoding them.
type head struct {
	Properties
	layout
}

func (h *head) code(c *codec) {
	if c.decoding {
		c.in.Uint()
		h.Properties.code(c)
	} else {
		c.out = wire.AppendBytes(c.out, encode(&h.Properties))
	}
	number(c, &h.id)
	number(c, &h.born)
	number(c, &h.tailFrom)
}

// encodedProperties returns the part of a head's row that holds its properties.
func encodedProperties(row partition.Row) ([]byte, error) {
	value, err := payload(row.Value)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(value)
	return r.Bytes(), r.Err()
}

func (b *rows) headKey(snapshot Ticks) []byte {
	if snapshot == 0 {
		return b.key(headRow)
	}
	return b.key(snapshotRow, int64(snapshot))
}

// findHead returns the head of a snapshot, or of the blob if that is zero, or nil.
func (b *rows) findHead(snapshot Ticks) (*head, error) {
	h := new(head)
	tail, found, err := b.get(b.headKey(snapshot), h)
	if b.now == 0 { // A read asks only now, so that it sees no lease from its future.
		b.now = TicksOf(b.tx.Now())
	}
	if err != nil || !found {
		return nil, err
	}
	h.tail = tail
	return h, nil
}

// head is findHead for something that must exist.
func (b *rows) head(snapshot Ticks) (*head, error) {
	h, err := b.findHead(snapshot)
	if err == nil && h == nil {
		return nil, errNotFound
	}
	return h, err
}

// readable returns the target's head if its conditions allow a read.
func (b *rows) readable(t *target) (*head, error) {
	h, err := b.head(t.snapshot)
	if err != nil {
		return nil, err
	}
	return h, t.admitRead(&h.Properties, b.now)
}

// anyType stands for a blob of whatever type.
const anyType Type = 0

// writable locks the blob, and returns its head if the conditions allow a change.
func (b *rows) writable(k *Conditions, want Type) (*head, error) {
	b.lock()
	h, err := b.head(0)
	switch {
	case err != nil:
		return nil, err
	case want != anyType && h.Type != want:
		return nil, errWrongType
	case h.Tier == Archive:
		return nil, errArchived
	}
	return h, k.admitWrite(&h.Properties, b.now)
}

// replaceable locks the blob, and returns its head, which is nil if there is
// none, if the conditions allow a new blob in its place.
func (b *rows) replaceable(k *Conditions) (*head, error) {
	b.lock()
	old, err := b.findHead(0)
	switch {
	case err != nil:
		return nil, err
	case old == nil:
		return nil, k.admitCreate(nil, b.now)
	}
	return old, k.admitCreate(&old.Properties, b.now)
}

// replace puts a new blob in the place of old, which may be nil. The lease and
// the snapshots stay; uncommitted blocks go.
func (b *rows) replace(old *head, p Properties, pieces []Piece) (Receipt, error) {
	h := &head{Properties: p, layout: b.newLayout(pieces, b.now)}
	h.Created, h.Lease, h.TierChanged = b.now, Lease{}, 0
	if h.Tier != "" {
		h.TierChanged = b.now
	}
	if old != nil {
		h.Created, h.Lease = old.Created, old.Lease
		if err := b.dropLayout(&old.layout); err != nil {
			return Receipt{}, err
		}
	}
	if _, err := b.dropStage(); err != nil {
		return Receipt{}, err
	}
	return b.saveModified(h), nil
}

// saveModified stores the blob's head with a new ETag.
func (b *rows) saveModified(h *head) Receipt {
	h.Modified, h.Lease = b.now, h.Lease.afterWrite(b.now)
	return b.save(h, 0)
}

func (b *rows) save(h *head, snapshot Ticks) Receipt {
	b.put(b.headKey(snapshot), h, h.tail, 0)
	return Receipt{
		Type: h.Type, Modified: h.Modified, Size: h.Size, Blocks: h.Blocks, Sequence: h.Sequence,
		Snapshot: snapshot, Lease: h.Lease, Now: b.now,
	}
}
