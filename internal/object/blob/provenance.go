package blob

import (
	"context"
	"errors"
	"strings"

	"strake/internal/base"
	"strake/internal/object/catalog"
	"strake/internal/partition"
)

// importedMark starts the Origin.Delivery of a blob that an import has made. It stands alone until the blob is complete.
const importedMark = "\x00import"

// The writes that an import may ask of the operator.
const (
	DeletesBlob catalog.Remedy = 1 << iota
	DeletesClientsSnapshot
	SetsHold
	SetsPolicy
	DeletesAllSnapshots
)

// remedy describes a write that an import may have asked for.
type remedy struct {
	kind catalog.Remedy

	// What it deletes, if that is one snapshot.
	name     string
	snapshot Ticks
}

func (a *Deletion) remedy(name string) remedy {
	switch {
	case a.Moved:
		return remedy{}
	case a.Snapshot != 0:
		return remedy{DeletesClientsSnapshot, name, a.Snapshot}
	case a.Sweep == OnlySnapshots:
		return remedy{kind: DeletesAllSnapshots}
	}
	return remedy{kind: DeletesBlob}
}

// admitWrite is Place.AdmitWrite. No import asks for the delete of a snapshot that it has copied itself.
func (t Container) admitWrite(ctx context.Context, place *catalog.Place, key []byte) error {
	if t.remedy.snapshot != 0 && place.Offers(key) {
		status, err := Ref{Container: t, Name: t.remedy.name}.Stat(ctx, t.remedy.snapshot, Conditions{})
		if err == nil {
			if from, _ := status.Imported(); from.Snapshot != "" {
				t.remedy.kind = 0
			}
		} else if _, missing := errors.AsType[*partition.Refusal](err); !missing {
			return err
		}
	}
	return place.AdmitWrite(ctx, key, t.remedy.kind)
}

// Provenance says what an imported blob is a copy of, in another store.
type Provenance struct {
	ETag     string
	Snapshot string // Empty unless it was a snapshot there.
	Sum      uint64 // Of the content.

	modified Ticks // The copy's own ETag when it was complete.
}

func (p *Provenance) code(c *codec) {
	text(c, &p.ETag)
	text(c, &p.Snapshot)
	number(c, &p.Sum)
	number(c, &p.modified)
}

// Imported reports whether an import was the last to write the blob. If that has not completed it, the Provenance is zero.
func (p *Properties) Imported() (from Provenance, ok bool) {
	encoded, ok := strings.CutPrefix(p.Origin.Delivery, importedMark)
	if !ok || encoded == "" {
		return Provenance{}, ok
	}
	if _, err := decode([]byte(encoded), &from); err != nil || from.modified != p.Modified {
		return Provenance{}, false
	}
	return from, true
}

// takeFromImport makes a blob that an import has not completed the clients', once one writes to it.
func takeFromImport(b *rows, p *Properties) {
	if p.Origin.Delivery == importedMark && b.trailer.delivery != importedMark {
		p.Origin.Delivery = ""
	}
}

// Importing returns a Ref whose writes make a blob for CompleteImport.
func (r Ref) Importing() Ref { return r.Delivering(importedMark) }

// Completion is what an import says of a blob once it has written all of it.
type Completion struct {
	Conditions        Conditions
	From              Provenance
	Created, Modified Ticks // The original's, in whole seconds.

	// AsSnapshot says that the blob is complete already, and that a new snapshot of it, with that metadata, is to have the provenance.
	AsSnapshot bool
	Metadata   []byte

	File bool // The original answers to its name with a slash before it.
}

// The bits of a Completion's flags.
const completesSnapshot, completesFile = 1, 2

func (a *Completion) code(c *codec) {
	a.Conditions.code(c)
	a.From.code(c)
	number(c, &a.Created)
	number(c, &a.Modified)
	var flags uint8
	if a.AsSnapshot {
		flags |= completesSnapshot
	}
	if a.File {
		flags |= completesFile
	}
	number(c, &flags)
	if c.decoding {
		a.AsSnapshot, a.File = flags&completesSnapshot != 0, flags&completesFile != 0
	}
	c.bytes(&a.Metadata)
}

// CompleteImport gives the blob its original's times, from which expiry and retention then count. No front-end sends it.
func (r Ref) CompleteImport(ctx context.Context, completion *Completion) (Receipt, error) {
	return r.write(ctx, completeImportCommand, completion, nil)
}

var completeImportCommand = define(partition.Command{Op: 0x5a, Name: "blob.complete-import", Effect: partition.Writes}, completeImport)

func completeImport(b *rows, a *Completion) (Receipt, error) {
	if a.AsSnapshot {
		return takeSnapshot(b, &a.Conditions, func(taken *Properties) {
			a.From.modified = taken.Modified
			taken.Metadata, taken.Origin.Delivery = a.Metadata, importedMark+string(encode(&a.From))
		})
	}
	h, err := b.writable(&a.Conditions, anyType)
	if err != nil {
		return Receipt{}, err
	}
	if h.Origin.Delivery != importedMark {
		return Receipt{}, errCondition
	}
	b.touch(&h.Properties)
	// The fraction of a second keeps apart the ETags of two states that the original had within one second.
	h.Modified = min(b.now, max(1, a.Modified+b.now%base.TicksPerSecond))
	h.Created = min(h.Modified, max(1, a.Created))
	h.MarkAsFile(a.File, b.tx.Format())
	a.From.modified = h.Modified
	h.Origin.Delivery = importedMark + string(encode(&a.From))
	b.announce(PropertiesUpdated, "SetBlobProperties", h)
	return b.save(h), nil
}
