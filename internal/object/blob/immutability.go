package blob

import (
	"cmp"
	"context"

	"strake/internal/partition"
)

// LegalHold keeps a blob, a version or a snapshot as it is until it is released. The numbers are stored.
type LegalHold uint8

// Azure tells a hold that has been released from none.
const (
	NeverHeld LegalHold = 0
	Held      LegalHold = 1
	Released  LegalHold = 2
)

// Immutability is what a client has set to protect one blob, version or snapshot.
type Immutability struct {
	Hold LegalHold

	// Until is the calendar time at which its immutability policy ends, or zero if it has none.
	Until  Ticks
	Locked bool // The policy can only be extended until then.

	ends Ticks // Until in run time, as that seemed when it was set.
}

func (m *Immutability) code(c *codec) {
	number(c, &m.Hold)
	number(c, &m.Until)
	if m.Until != 0 {
		c.flag(&m.Locked)
		number(c, &m.ends)
	}
}

// Restricts reports whether there is a hold or a policy, even one that has ended.
func (m *Immutability) Restricts() bool { return m.Hold == Held || m.Until != 0 }

// policyRuns reports whether the policy has yet to end. It has ended only once both clocks say so. Run time
// covers a calendar that steps forward, and the calendar covers one that was ahead when the policy was set.
func (m *Immutability) policyRuns(tx partition.Tx) bool {
	return m.Until != 0 && (TicksOf(tx.RunTime()) < m.ends || earliestPresent(tx) < m.Until)
}

// earliestPresent is the earliest that the calendar time may be.
func earliestPresent(tx partition.Tx) Ticks {
	present, uncertainty := tx.Present()
	return TicksOf(present.Add(min(0, uncertainty)))
}

// setPolicy replaces the policy, or removes it if until is zero.
func (m *Immutability) setPolicy(tx partition.Tx, until Ticks, locked bool) error {
	binding := m.Locked && m.policyRuns(tx)
	switch {
	case binding && until == 0:
		return errPolicyLocked
	case binding && (until < m.Until || !locked):
		return errPolicyWeakened
	case until == 0:
		*m = Immutability{Hold: m.Hold}
		return nil
	case until <= earliestPresent(tx):
		return errPolicyInPast
	}
	ends := TicksOf(tx.TimerStart()) + until - earliestPresent(tx)
	if binding {
		ends = max(ends, m.ends)
	}
	m.Until, m.Locked, m.ends = until, locked, ends
	return nil
}

// A change is what a command is about to do to a head. Leases, tags and tiers may always be changed.
type change uint8

const (
	removing    change = iota // It is deleted, even softly.
	replacing                 // Another blob takes its name.
	modifying                 // Its content, its headers or its metadata change in place.
	appending                 // It is an append blob, and grows or is sealed.
	duplicating               // A snapshot is taken of it.
)

// admitChange is the one place where holds, policies and a container's retention are enforced.
func (b *rows) admitChange(h *head, kind change) error {
	if b.trailer.policy.retains(&h.Properties, b.run) && (kind != appending || !b.trailer.policy.AllowAppends) {
		return errRetained
	}
	switch m := &h.Immutability; {
	case kind == duplicating, kind == replacing && b.history().keepsVersionOf(h): // The head stays, with all that protects it.
	case m.Hold == Held:
		return errHeld
	case m.policyRuns(b.tx), m.Until != 0 && (kind == modifying || kind == appending): // As in Azure, a policy that has ended still forbids those.
		return errRetained
	}
	return nil
}

// CheckReplaceable fails if a hold, a policy or a retention keeps another blob from taking this one's name.
func CheckReplaceable(ctx context.Context, r Ref) error {
	return r.call(ctx, replaceableCommand, &none{}, nil, &none{})
}

// It writes nothing, but a read could carry an old copy of the account's Protection.
var replaceableCommand = define(partition.Command{Op: 0xbf, Name: "blob.replaceable", Effect: partition.Deletes},
	func(b *rows, _ *none) (none, error) {
		h, err := b.head(0)
		if err != nil {
			return none{}, err
		}
		return none{}, b.admitChange(h, replacing)
	})

// immutabilityOfNew returns what the request has asked for a blob that it makes.
func (b *rows) immutabilityOfNew() (Immutability, error) {
	asked := b.trailer.immutability
	m := Immutability{Hold: asked.Hold}
	err := cmp.Or(m.setPolicy(b.tx, asked.Until, asked.Locked), b.admitRestriction(asked))
	return m, err
}

// admitRestriction refuses to protect a head while its container could be deleted without a look inside.
func (b *rows) admitRestriction(m Immutability) error {
	if m.Restricts() && !b.trailer.policy.Guarded {
		return errUnguarded
	}
	return nil
}

// MakingImmutable returns a Ref whose Put, PutBlockList and Copy give the new blob that hold and policy.
func (r Ref) MakingImmutable(m Immutability) Ref {
	r.immutability = m
	return r
}

// SetLegalHold holds or releases a snapshot or, if that is zero, the Ref's version or its blob. It leaves the ETag alone.
func (r Ref) SetLegalHold(ctx context.Context, snapshot Ticks, hold LegalHold, k Conditions) error {
	r.Container.remedy.kind = SetsHold
	return r.MakingImmutable(Immutability{Hold: hold}).call(ctx, setLegalHoldCommand, &target{k, snapshot}, nil, &none{})
}

var setLegalHoldCommand = defineOnImmutability(0x55, "blob.set-legal-hold", func(_ *rows, m *Immutability, asked Immutability) error {
	m.Hold = asked.Hold
	return nil
})

// SetImmutabilityPolicy is like SetLegalHold, for a policy. If until is zero it removes that.
func (r Ref) SetImmutabilityPolicy(ctx context.Context, snapshot, until Ticks, locked bool, k Conditions) error {
	r.Container.remedy.kind = SetsPolicy
	return r.MakingImmutable(Immutability{Until: until, Locked: locked}).call(ctx, setPolicyCommand, &target{k, snapshot}, nil, &none{})
}

var setPolicyCommand = defineOnImmutability(0x56, "blob.set-immutability-policy", func(b *rows, m *Immutability, asked Immutability) error {
	if b.trailer.delivery == importedMark && m.Until < asked.Until && asked.Until <= earliestPresent(b.tx) && !m.policyRuns(b.tx) {
		m.Until, m.Locked, m.ends = asked.Until, asked.Locked, b.run // Its original has ended, and still forbids some changes.
		return nil
	}
	return m.setPolicy(b.tx, asked.Until, asked.Locked)
})

// defineOnImmutability makes a command that counts among the deletes, so that whatever a full cluster can delete it can also protect.
func defineOnImmutability(op partition.Op, name string, edit func(b *rows, m *Immutability, asked Immutability) error) *partition.Command {
	return define(partition.Command{Op: op, Name: name, Effect: partition.Deletes}, func(b *rows, t *target) (none, error) {
		b.lock()
		h, err := b.head(t.snapshot)
		if err != nil {
			return none{}, err
		}
		if err := cmp.Or(t.check(h.Modified, h.Tags), h.Lease.admit(t.LeaseID, false, onBlob, b.run)); err != nil {
			return none{}, err
		}
		if err := cmp.Or(edit(b, &h.Immutability, b.trailer.immutability), b.admitRestriction(b.trailer.immutability)); err != nil {
			return none{}, err
		}
		b.save(h)
		return none{}, nil
	})
}
