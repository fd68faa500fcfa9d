package partition

import (
	"time"

	"strake/internal/base"
	"strake/internal/wire"
)

// This file has the partition layer's part in replicating a tenant to a second site. A range knows the tenant's SiteRole.
// At the primary it adds all that a command writes to the outbox, and at the secondary it refuses to write.

const (
	// MarkChannel is not delivered. An entry's key on it names a hidden row that a consumer keeps for itself.
	MarkChannel Channel = 0

	// ReplicaChannel has a Replica for each partition key that a command has written.
	ReplicaChannel Channel = 4

	// MaxReplicatedWriteBytes bounds what one command of a replicated tenant writes, since its record holds that twice.
	MaxReplicatedWriteBytes = 7 << 20
)

// Role is the part that a cluster plays for a tenant. The numbers are stored.
type Role uint8

// Roles.
const (
	Alone     Role = 0 // It takes writes, and replicates none.
	Primary   Role = 1 // It takes writes, and replicates them.
	Draining  Role = 2 // It takes and replicates only the writes that Application.Drains accepts.
	Frozen    Role = 3 // It takes none.
	Secondary Role = 4 // It takes only those of the other site.
)

func (r Role) String() string {
	return [...]string{"alone", "primary", "draining", "frozen", "secondary"}[r]
}

// TakesWrites reports whether clients may write.
func (r Role) TakesWrites() bool { return r == Alone || r == Primary }

// ErrNotPrimary refuses a write at a site that takes none.
var ErrNotPrimary = &Refusal{Code: "ServerBusy", Detail: "This site is not the account's primary at present."}

// ErrDiverged stops a link for good.
var ErrDiverged = &Refusal{Code: "Diverged", Detail: "Since the link was made, this site has had a rebuild of its coordinators, a forced recovery " +
	"or a forced seal, so the sites are no longer known to agree. The other site may have the only copy of what this one has lost. " +
	"If that is the secondary, promote it or copy from it first. Then unlink the account at the primary, and link it again with --discard."}

// Divergences has, for each tenant, the least Tx.LeastVersion at which its secondary reports ErrDiverged.
var Divergences = NewNumberRegister[uint64]("$diverged/")

// SiteRoles has that of each tenant.
var SiteRoles = NewRegister("$site/", SiteRole.Version, SiteRoleOf)

// SiteRole is a tenant's role at one site.
type SiteRole struct {
	Term uint32 `cbor:"Term"` // It rises when the link is made, reversed or ended. In each, only one site is ever the primary.
	Step uint32 `cbor:"Step"` // It rises with each change of role within a term.
	Role Role   `cbor:"Role"`
}

const roleBits, termShift = 3, 32

// Version encodes the role, so that a later one is greater.
func (s SiteRole) Version() uint64 {
	return uint64(s.Term)<<termShift | uint64(s.Step)<<roleBits | uint64(s.Role)
}

// SiteRoleOf reverses SiteRole.Version.
func SiteRoleOf(version uint64) SiteRole {
	return SiteRole{uint32(version >> termShift), uint32(version) >> roleBits, Role(version & (1<<roleBits - 1))}
}

// Then is the next step in the same term.
func (s SiteRole) Then(role Role) SiteRole { return SiteRole{s.Term, s.Step + 1, role} }

// Replica is what one command wrote to one partition key.
type Replica struct {
	Term         uint32
	LeastVersion uint64 // The range's, as in Tx.
	Writes       []ReplicaWrite
}

// WriteKind says what a ReplicaWrite does. The numbers are stored.
type WriteKind uint8

// Kinds of write.
const (
	PutRow      WriteKind = 1
	DeleteRow   WriteKind = 2
	DiscardRows WriteKind = 3 // From Row up to the row that Value names.
)

// ReplicaWrite is one write. Rows are named without their partition key.
type ReplicaWrite struct {
	Kind       WriteKind
	Row, Value []byte
	ExpiresAt  time.Time
	Spans      []ReplicaSpan
}

// ReplicaSpan stands for one of a row's spans, whose address means nothing at another site.
type ReplicaSpan struct {
	Index  int // Among the entry's own spans, which keep the bytes alive until it has been delivered.
	Length int64

	// If the command took it from a row of the same partition key, the other site has the bytes already.
	// They lie Offset into span number FromIndex of the row From, as that was before the command.
	Borrowed  bool
	From      []byte
	FromIndex int
	Offset    int64
}

const replicaFormat = 1

// AppendTo encodes the replica.
func (r *Replica) AppendTo(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, replicaFormat), uint64(r.Term)), r.LeastVersion)
	for _, w := range r.Writes {
		var expires base.Ticks
		if !w.ExpiresAt.IsZero() {
			expires = base.TicksOf(w.ExpiresAt)
		}
		b = wire.AppendBytes(wire.AppendBytes(append(b, byte(w.Kind)), w.Row), w.Value)
		b = wire.AppendUint(wire.AppendUint(b, uint64(expires)), uint64(len(w.Spans)))
		for _, s := range w.Spans {
			b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, uint64(s.Index)), uint64(s.Length)), s.Borrowed)
			if s.Borrowed {
				b = wire.AppendUint(wire.AppendUint(wire.AppendBytes(b, s.From), uint64(s.FromIndex)), uint64(s.Offset))
			}
		}
	}
	return b
}

// ParseReplica reverses AppendTo. The result aliases encoded.
func ParseReplica(encoded []byte) (Replica, error) {
	in := wire.NewReader(encoded)
	if in.Byte() != replicaFormat {
		return Replica{}, wire.ErrMalformed
	}
	r := Replica{Term: uint32(in.Uint()), LeastVersion: in.Uint()}
	for in.Len() > 0 {
		w := ReplicaWrite{Kind: WriteKind(in.Byte()), Row: in.Bytes(), Value: in.Bytes()}
		if expires := base.Ticks(in.Uint()); expires != 0 {
			w.ExpiresAt = expires.Time()
		}
		for range in.Count() {
			s := ReplicaSpan{Index: int(in.Uint()), Length: int64(in.Uint()), Borrowed: in.Bool()}
			if s.Borrowed {
				s.From, s.FromIndex, s.Offset = in.Bytes(), int(in.Uint()), int64(in.Uint())
			}
			w.Spans = append(w.Spans, s)
		}
		r.Writes = append(r.Writes, w)
	}
	return r, in.Err()
}
