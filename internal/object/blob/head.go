package blob

import (
	"bytes"
	"cmp"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// head is a blob, or one of its snapshots or previous versions. Its properties come first in its row,
// after their length, so that a listing can pass them on without decoding them.
type head struct {
	Properties
	layout
	key []byte // Of its row.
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

// headKey is the key of a snapshot or, if that is zero, of the version or the blob that was addressed.
func (b *rows) headKey(snapshot Ticks) []byte {
	switch {
	case snapshot != 0:
		return b.key(snapshotRow, int64(snapshot))
	case b.version != 0:
		return b.key(versionRow, int64(b.version))
	}
	return b.key(headRow)
}

// loadHead returns the head at key, even a soft-deleted one, or nil. Every writer comes this way,
// so it is here that an intent lock stops them.
func (b *rows) loadHead(key []byte) (*head, error) {
	h := &head{key: key}
	tail, found, err := b.get(key, h)
	if err != nil || !found {
		return nil, err
	}
	h.tail = tail
	if b.locked && bytes.Equal(key, b.key(headRow)) {
		b.tagGuard.loaded(h)
		err = b.admitPastIntentLock()
	} else if !b.locked && isHeadKey(key) {
		err = b.admitReader(&h.Properties)
	}
	return h, err
}

func isHeadKey(key []byte) bool {
	_, row := keys.Split(key)
	return row[0] == headRow
}

// parseHead is loadHead for a cursor's row.
func parseHead(cursor partition.Cursor) (h *head, err error) {
	h = &head{key: bytes.Clone(cursor.Key())}
	h.tail, err = parseCurrent(cursor, h)
	return h, err
}

// findHead returns the head at headKey, or nil if there is none or it has been soft-deleted.
func (b *rows) findHead(snapshot Ticks) (*head, error) {
	h, err := b.loadHead(b.headKey(snapshot))
	if err == nil && h == nil && snapshot == 0 && b.version != 0 { // It may be the current version.
		if h, err = b.loadHead(b.key(headRow)); h != nil && h.Version != b.version {
			h = nil
		}
	}
	if err == nil && h != nil && snapshot != 0 {
		_, err = applySweep(&b.rowStore, snapshot, &h.Properties)
	}
	if b.now == 0 { // A read asks only now, so that it sees no lease from its future.
		b.readClock()
	}
	if h != nil {
		b.tx.DependOn(h.Lease.lapses())
	}
	if h != nil && h.Deleted != 0 {
		b.softDeleted, h = h, nil
	}
	return h, err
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
	return h, withCacheControl(t.admitRead(&h.Properties, b.run), h.CacheControl)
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
	kind := modifying
	if want == AppendBlob { // Only appends and seals ask for that type.
		kind = appending
	}
	return h, cmp.Or(k.admitWrite(&h.Properties, b.run), b.precondition.check(&h.Properties), b.admitChange(h, kind))
}

// replaceable locks the blob, and returns its head, which is nil if there is
// none, if the conditions allow a new blob in its place.
func (b *rows) replaceable(k *Conditions) (*head, error) {
	b.lock()
	old, err := b.findHead(0)
	if err == nil && old == nil && b.precondition.unlocked {
		err = b.admitPastIntentLock()
	}
	if err == nil {
		err = b.admitResumed()
	}
	switch {
	case err != nil:
		return nil, err
	case old == nil:
		s, err := b.stages.leasedStage()
		b.stagedLease = s.lease
		return nil, cmp.Or(err, k.admitFirst(s.lease, b.run), b.precondition.check(&Properties{}), b.admitBaseline(nil))
	}
	return old, cmp.Or(k.admitCreate(&old.Properties, b.run), b.precondition.check(&old.Properties), b.admitChange(old, replacing), b.admitBaseline(old))
}

// replaceableBy is replaceable for a new blob of a type, which any old one must have too.
func (b *rows) replaceableBy(k *Conditions, want Type) (*head, error) {
	old, err := b.replaceable(k)
	if err == nil && old != nil && old.Type != want {
		return nil, errWrongType
	}
	return old, err
}

// overwritable is replaceableBy for new content, which cannot replace an archived blob, and gets the old
// one's tier unless it has its own. An import's copy takes its original's type and tier, whatever was there.
func (b *rows) overwritable(k *Conditions, want Type, tier *Tier) (*head, error) {
	if b.trailer.delivery == importedMark {
		return b.replaceable(k)
	}
	old, err := b.replaceableBy(k, want)
	switch {
	case err != nil || old == nil:
		return nil, err
	case old.Tier == Archive:
		return nil, errArchived
	}
	*tier = cmp.Or(*tier, old.Tier)
	return old, nil
}

// replace puts a new blob in the place of old, which may be nil. The lease and
// the snapshots stay; uncommitted blocks go.
func (b *rows) replace(old *head, p Properties, pieces []Piece) (Receipt, error) {
	return b.replaceWith(old, p, b.layouts.newLayout(pieces, b.now))
}

// replaceWith is replace for a blob whose pieces have been stored.
func (b *rows) replaceWith(old *head, p Properties, l layout) (_ Receipt, err error) {
	h := &head{Properties: p, layout: l, key: b.key(headRow)}
	if h.Immutability, err = b.immutabilityOfNew(); err != nil {
		return Receipt{}, err
	}
	h.Created, h.Lease, h.TierChanged, h.History = b.now, b.stagedLease, 0, History{Version: b.history().newVersion()}
	if h.Tier != "" {
		h.TierChanged = b.now
	}
	if old != nil {
		h.Lease = old.Lease
	}
	if renamed := p.Origin.Delivery != "" && p.Origin.Delivery != importedMark; old != nil && !renamed {
		h.Created = old.Created
	}
	b.noteDeparture(old)
	if err := b.history().supersede(old); err != nil {
		return Receipt{}, err
	}
	if _, err := b.stages.dropStage(); err != nil {
		return Receipt{}, err
	}
	return b.saveAndAnnounce(Created, cmp.Or(b.creation, "CopyBlob"), h), nil
}

// saveAndAnnounce is saveModified for a change that has an event.
func (b *rows) saveAndAnnounce(kind ChangeKind, operation string, h *head) Receipt {
	receipt := b.saveModified(h)
	b.announce(kind, operation, h)
	return receipt
}

// saveModified stores the blob's head with a new ETag.
func (b *rows) saveModified(h *head) Receipt {
	h.Lease = h.Lease.afterWrite(b.run)
	b.touch(&h.Properties)
	takeFromImport(b, &h.Properties)
	return b.save(h)
}

// touch gives a blob a new ETag, and starts its age again.
func (b *rows) touch(p *Properties) {
	p.Modified, p.modifiedOffset, p.relabelledAfter = b.now, b.now-b.timerStart(), 0
}

// noteRelabelled follows a change that leaves the ETag alone. Each moves ChangedAt on, even within one tick.
func (b *rows) noteRelabelled(p *Properties) {
	p.relabelledAfter = max(p.relabelledAfter+1, b.run-p.WrittenAt())
}

// ChangedAt is WrittenAt, or the run time of any later undelete, or change of tags or tier.
func (p *Properties) ChangedAt() Ticks { return p.WrittenAt() + p.relabelledAfter }

// WrittenAt is Modified in run time. Unlike timestamps, these compare across ranges after a step of the calendar.
func (p *Properties) WrittenAt() Ticks { return p.Modified - p.modifiedOffset }

func (b *rows) save(h *head) Receipt {
	var expires time.Time
	if h.Deleted != 0 {
		expires = h.KeptUntil.Time()
	}
	b.tagGuard.saving(h, &b.trailer, b.run)
	b.putUntil(h.key, h, h.tail, expires)
	receipt := Receipt{Type: h.Type, Modified: h.Modified, Size: h.Size, Blocks: h.Blocks, Sequence: h.Sequence, Lease: h.Lease, Now: b.run}
	if h.Version == b.now {
		receipt.Version = h.Version
	}
	return receipt
}
