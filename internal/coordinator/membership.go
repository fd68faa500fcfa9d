package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"strake/internal/format"
	"strake/internal/membership"
	"strake/internal/rpc"
)

// Member is one coordinator's place. A cluster's members are fixed for life;
// replacing a coordinator gives its member new addresses and an empty disk.
type Member struct {
	// A coordinator's name. There are three or five. It is required.
	ID string `json:"id" toml:"id" cbor:"id"`
	// Its `host:rpc_port`. It is required.
	Addr string `json:"address" toml:"address" cbor:"address"` // Of its rpc endpoint.
	// Its `host:raft_port`. It is required.
	RaftAddr string `json:"raft_address" toml:"raft_address" cbor:"raft_address"` // Where its etcd hears from the others.
}

// Peer is for calls from e that only this coordinator may take.
func (s Member) Peer(e *rpc.Endpoint) *rpc.Peer { return e.Peer(s.Addr).Named(s.ID) }

// Membership lists the coordinators. Only an operator makes a new one. It spreads by
// gossip rather than through etcd, because it is needed to find etcd, and when
// etcd has lost its majority.
type Membership struct {
	// Rises each time that a coordinator is replaced. The default is 0.
	Version uint64 `json:"version" toml:"version" cbor:"version"`
	// One entry for each coordinator.
	Members []Member `json:"seats" toml:"seats" cbor:"seats"`

	// These only grow, whatever the Version. They are here because every node must know them, even without a leader.

	// The cluster's format when the file was written. A node learns of a later one by itself. The default is the oldest that the build serves at.
	Format format.Version `json:"format" toml:"format" cbor:"format"`
	// One entry for each node or certificate that has been shut out.
	Removed []Removal `json:"removed,omitempty" toml:"removed,omitempty" cbor:"removed,omitempty"`
	// One entry for each time that a coordinator has been replaced.
	Replacements []Replacement `json:"replacements,omitempty" toml:"replacements,omitempty" cbor:"replacements,omitempty"`
}

// Removal shuts a node out of the cluster for good.
type Removal struct {
	// A node that has been shut out for good.
	ID string `json:"id,omitempty" toml:"id,omitempty" cbor:"id,omitempty"` // Empty for a coordinator, whose replacement has its name.
	// The key of a certificate that has been revoked.
	KeyID string `json:"key_id,omitempty" toml:"key_id,omitempty" cbor:"key_id,omitempty"` // Empty without TLS.

	// A replacement at format 6 also revokes the member's certificates from before its own Generation, since it may not know of them all.
	// With or without TLS, that also says whose addresses for the member are the later.

	// A coordinator that was replaced at format 6.
	MemberID string `json:"seat,omitempty" toml:"seat,omitempty" cbor:"Seat,omitempty"`
	// That of its replacement. The certificates and addresses of earlier ones are void. The default is 0.
	Generation int64 `json:"generation,omitempty" toml:"generation,omitempty" cbor:"Generation,omitempty"`
}

// Removes reports whether the node with that ID has been removed.
func (r Membership) Removes(id string) bool {
	return slices.ContainsFunc(r.Removed, func(removal Removal) bool { return removal.ID == id })
}

// Revokes reports whether a removal names that very key.
func (r Membership) Revokes(keyID string) bool {
	return slices.ContainsFunc(r.Removed, func(removal Removal) bool { return removal.KeyID == keyID })
}

// Merge returns r with those of heard's members that are newer, the later format, and the removals and replacements of both.
// A member's replacements count for more than the Version, which one that knew nothing of the last may not have passed.
func (r Membership) Merge(heard Membership) (merged Membership, changed bool) {
	merged = r
	if len(heard.Members) == len(r.Members) {
		merged.Version, merged.Members = max(r.Version, heard.Version), slices.Clone(r.Members)
		for i, member := range heard.Members {
			if cmp.Or(cmp.Compare(heard.Generation(member.ID), r.Generation(member.ID)), cmp.Compare(heard.Version, r.Version)) > 0 {
				merged.Members[i] = member
			}
		}
	}
	merged.Format = max(r.Format, heard.Format)
	if !slices.Equal(heard.Removed, r.Removed) {
		for _, removal := range heard.Removed {
			if !slices.Contains(merged.Removed, removal) {
				merged.Removed = append(slices.Clip(merged.Removed), removal)
			}
		}
	}
	merged = merged.mergeReplacements(heard.Replacements)
	grown := len(merged.Removed) > len(r.Removed) || len(merged.Replacements) > len(r.Replacements)
	return merged, grown || merged.Version > r.Version || merged.Format > r.Format || !slices.Equal(merged.Members, r.Members)
}

// Addrs returns the coordinators' rpc addresses.
func (r Membership) Addrs() []string {
	addrs := make([]string, len(r.Members))
	for i, member := range r.Members {
		addrs[i] = member.Addr
	}
	return addrs
}

// Index returns the position of the member with that ID, or -1.
func (r Membership) Index(id string) int {
	return slices.IndexFunc(r.Members, func(member Member) bool { return member.ID == id })
}

// Quorum is the least number of members that make a majority.
func (r Membership) Quorum() int { return len(r.Members)/2 + 1 }

// MembershipKeeper holds the newest membership that a process has heard of.
type MembershipKeeper struct {
	mu      sync.Mutex // Held during a change.
	current atomic.Pointer[Membership]
	next    atomic.Pointer[chan struct{}]
	changed func(Membership)
	store   func()
	stored  chan struct{} // Closed once the current one has been stored.
}

// NewMembershipKeeper starts from initial, and calls changed with each newer membership in turn.
func NewMembershipKeeper(initial Membership, changed func(Membership)) *MembershipKeeper {
	k := &MembershipKeeper{changed: changed, stored: make(chan struct{})}
	close(k.stored)
	k.current.Store(&initial)
	k.next.Store(new(make(chan struct{})))
	return k
}

// Current returns the newest membership, which must not be changed.
func (k *MembershipKeeper) Current() Membership { return *k.current.Load() }

// NextChange returns a channel that is closed once Current has changed.
func (k *MembershipKeeper) NextChange() <-chan struct{} { return *k.next.Load() }

// StoreWith has store called after each change, one call at a time. It must come before any is heard.
func (k *MembershipKeeper) StoreWith(store func()) { k.store = store }

// Hear is Adopt, and returns once the outcome has been stored.
func (k *MembershipKeeper) Hear(heard Membership) { <-k.Adopt(heard) }

// Adopt acts on whatever is new in heard. It does not wait for the store, so no disk holds up a revocation.
func (k *MembershipKeeper) Adopt(heard Membership) (stored <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	merged, changed := k.Current().Merge(heard)
	if changed {
		k.current.Store(&merged)
		close(*k.next.Swap(new(make(chan struct{}))))
		k.changed(merged)
	}
	if changed && k.store != nil {
		earlier, done := k.stored, make(chan struct{})
		k.stored = done
		go func() {
			<-earlier
			k.store()
			close(done)
		}()
	}
	return k.stored
}

// What anyone may ask of any coordinator, whether or not one leads.
var (
	// Hello exchanges memberships, and asks how the coordinator is.
	Hello = rpc.Procedure[Membership, Condition]{ID: 0x0102, Name: "coordinator.hello", AnyFormat: true}

	// AllowRecovery lets a waiting coordinator go on from the best log that it can reach, though that may
	// lack committed changes. The order's number must be above the Recoveries of every coordinator.
	AllowRecovery = rpc.Procedure[membership.Order, rpc.None]{ID: 0x010f, Name: "coordinator.allow-recovery"}
)

// TellMembership gives any node the membership, and returns the one that it then has.
var TellMembership = rpc.Procedure[Membership, Membership]{ID: 0x0105, Name: "coordinator.tell-roster", AnyFormat: true}

// Incarnation asks the leader for the cluster's rpc.Identity.Incarnation.
var Incarnation = rpc.Procedure[rpc.None, uint64]{ID: 0x0104, Name: "coordinator.founding", AnyFormat: true}

// Lineage asks the leader which recoveries its state has been through.
var Lineage = rpc.Procedure[rpc.None, membership.Lineage]{ID: 0x0114, Name: "coordinator.lineage"}

// SeeIncarnations ends each message that tells an operator of two incarnations.
const SeeIncarnations = "see Foundings in docs/operations/recover.md"

// Condition answers Hello.
type Condition struct {
	ID         string     `cbor:"ID"`
	Membership Membership `cbor:"Roster"`
	Voting     bool       `cbor:"Voting"`             // It has caught up, votes, and knows of a leader.
	Leading    bool       `cbor:"Leading"`            // It runs the managers.
	Waiting    string     `cbor:"Waiting"`            // Why it is not Voting, in words for an operator.
	Recoveries uint64     `cbor:"Recoveries"`         // Forced recoveries that its disk knows of.
	NoPermit   bool       `cbor:"NoPermit,omitempty"` // It is Waiting, and has been allowed no recovery since it started.

	Warm      bool       `cbor:"Warm"`      // It stands by with the managers' state in memory.
	Trouble   string     `cbor:"Trouble"`   // Why it should not lead, even if it votes, in words for an operator.
	LinksOnly bool       `cbor:"LinksOnly"` // That is only that another has better links. The fault may be at their far end.
	Store     StoreStats `cbor:"Store"`
}

// Unready says why the coordinator is not doing its part, if it is not. One that merely should not lead is.
func (c Condition) Unready() string {
	if c.LinksOnly {
		return c.Waiting
	}
	return cmp.Or(c.Trouble, c.Waiting)
}

// FitToLead reports whether the coordinator could take over at once.
func (c Condition) FitToLead() bool { return c.Voting && c.Warm && c.Trouble == "" }

// StoreStats describes a coordinator's copy of the managers' state, as it was a moment ago.
type StoreStats struct {
	DatabaseBytes int64  `cbor:"DatabaseBytes"` // The size of its file.
	SnapshotBytes uint64 `cbor:"SnapshotBytes"` // Of all records, at the last snapshot.
	BacklogBytes  uint64 `cbor:"BacklogBytes"`  // Of the changes since that snapshot.
	Commits       uint64 `cbor:"Commits"`       // Since the cluster was founded,
	WrittenBytes  uint64 `cbor:"WrittenBytes"`  // and the bytes of their changes.
}
