package blob

import (
	"cmp"
	"context"
	"time"

	"strake/internal/partition/keys"
)

// Protection is what an account keeps of the things that it deletes and overwrites. It travels
// with each command, so an owner never looks it up. The zero Protection keeps nothing.
type Protection struct {
	Versioning bool `cbor:"Versioning"` // What is overwritten or deleted stays as a previous version.

	// How long what has been deleted can be undeleted. Without versioning, so can what is overwritten.
	KeepBlobs      time.Duration `cbor:"KeepBlobs"`
	KeepContainers time.Duration `cbor:"KeepContainers"`

	PermanentDelete bool `cbor:"PermanentDelete"` // A soft-deleted snapshot or version may be deleted before its time.
}

// Settings are those of an account that travel with its writes.
type Settings struct {
	Protection
	Watches []Watch
}

// Protections tells what accounts keep, and who hears of their changes.
type Protections interface {
	// SettingsSince returns an account's Settings as of that version of the accounts, or a later one.
	SettingsSince(ctx context.Context, account string, version uint64) (Settings, error)
}

// code covers what a command on a blob needs.
func (p *Protection) code(c *codec) {
	c.flag(&p.Versioning)
	number(c, &p.KeepBlobs)
	c.flag(&p.PermanentDelete)
}

// History is a head's place among what is kept of its blob.
type History struct {
	Deleted   Ticks // When it was soft-deleted, or zero.
	KeptUntil Ticks // In run time, if it was.

	Version    Ticks // Its ID, or zero if it was written without versioning.
	Superseded Ticks // The run time at which it ceased to be the current version, or zero.
}

// code puts Deleted first, so that isDeleted need decode nothing else.
func (h *History) code(c *codec) {
	number(c, &h.Deleted)
	if h.Deleted != 0 {
		number(c, &h.KeptUntil)
	}
	number(c, &h.Version)
	if h.Version != 0 {
		number(c, &h.Superseded)
	}
}

func isDeleted(encodedProperties []byte) bool {
	return len(encodedProperties) > 0 && encodedProperties[0] != 0
}

// history is the part of a command that keeps what it overwrites or deletes, as the account's Protection says.
type history struct{ *rows }

func (b *rows) history() history { return history{b} }

// newVersion is the ID of a current version that this command makes, or zero.
func (b history) newVersion() Ticks {
	if b.protection.Versioning {
		return b.now
	}
	return 0
}

// keepsVersionOf reports whether the blob is to stay as a previous version. One that has been
// given an ID does even after versioning is turned off, since a client may hold that ID.
func (b history) keepsVersionOf(h *head) bool { return b.protection.Versioning || h.Version != 0 }

// keepVersion stores a head as a previous version, which takes over its segments. It returns the version's ID.
func (b history) keepVersion(h head) Ticks {
	if _, imported := h.Imported(); imported && h.Version == 0 {
		// It has its original's time, which may be before the IDs of earlier states. A failed scan does no harm, since a later ID is always right.
		if later := b.tx.Scan(keys.Interval{Start: b.key(versionRow, int64(h.Modified)), End: b.key(versionRow + 1)}); later.Next() || later.Err() != nil {
			h.Version = b.now - 1
		}
	}
	h.Version, h.Superseded, h.Lease = cmp.Or(h.Version, h.Modified), b.timerStart(), Lease{}
	h.key = b.key(versionRow, int64(h.Version))
	b.save(&h)
	return h.Version
}

// branch leaves a previous version behind, if one is due, of a blob whose content is to stay.
func (b history) branch(h *head) error {
	if !b.keepsVersionOf(h) {
		return nil
	}
	version := b.keepVersion(*h)
	h.Version = b.newVersion()
	if h.Type != PageBlob { // A page blob's segments are rewritten in place.
		b.layouts.share(&h.layout, version)
		return nil
	}
	pieces, err := b.layouts.pieces(h, 0, h.Size)
	h.layout = b.layouts.newLayout(pieces, h.born)
	return err
}

// supersede disposes of the head whose row is about to be overwritten, if there is one.
func (b history) supersede(old *head) error {
	switch {
	case old == nil && b.softDeleted != nil:
		b.softDeleted.key = b.key(snapshotRow, int64(b.softDeleted.Deleted))
		b.save(b.softDeleted)
	case old == nil:
	case b.keepsVersionOf(old):
		b.keepVersion(*old)
	case b.protection.KeepBlobs > 0:
		old.key = b.key(snapshotRow, int64(b.now))
		b.softDelete(old)
	default:
		return b.layouts.dropLayout(old)
	}
	return nil
}

// remove deletes a blob, a snapshot or a version: softly, if the account keeps those.
func (b history) remove(h *head) error {
	if key := b.liveKey(h); key != nil {
		b.delete(key)
	}
	if b.protection.KeepBlobs == 0 {
		return b.destroy(h)
	}
	b.softDelete(h)
	return nil
}

// markLive is for a head that is new, or has been undeleted.
func (b history) markLive(h *head) {
	if key := b.liveKey(h); key != nil {
		b.put(key, &none{}, nil, 0)
	}
}

// liveKey is the key of the row that says that a snapshot is live. It is nil for any other head.
func (b history) liveKey(h *head) []byte {
	if _, name := keys.Split(h.key); name[0] == snapshotRow {
		return b.key(liveRow, lastNumber(h.key))
	}
	return nil
}

func (b history) softDelete(h *head) {
	h.Deleted, h.KeptUntil, h.Lease = b.now, TicksOf(b.tx.TimerStart().Add(b.protection.KeepBlobs)), Lease{}
	b.save(h)
}

func (b history) destroy(h *head) error {
	b.delete(h.key)
	return b.layouts.dropLayout(h)
}
