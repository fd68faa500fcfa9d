package replication

import (
	"slices"

	"strake/internal/partition"
)

// State names what a site is to an account. It is derived from the Link, and is never stored. See docs/reference/sites.md.
type State string

// States.
const (
	Unlinked State = "unlinked"

	Seeding  State = "seeding" // It is the primary, and its secondary is Filling.
	Primary  State = "primary"
	Draining State = "draining" // It is giving way in a planned failover, and only passes on events.
	Stopped  State = "stopped"  // It is giving way, and only sends its last changes.
	Deposed  State = "deposed"  // The other site has been promoted without it.

	Claimed   State = "claimed" // A link has shut its clients out, and has deleted nothing yet.
	Wiping    State = "wiping"
	Filling   State = "filling" // It is the secondary, and has only part of the account.
	Secondary State = "secondary"
	Detached  State = "detached" // It was the secondary, and the other site has ended the link.

	TakingOver State = "taking-over" // It is becoming the primary in a planned failover.
	Seizing    State = "seizing"     // It is becoming Promoted.
	Promoted   State = "promoted"    // It has taken over without the other site, and replicates nothing.
)

// transitions has the states that may follow each, besides itself.
var transitions = map[State][]State{
	Unlinked:   {Seeding, Claimed},
	Seeding:    {Primary, Deposed, Unlinked},
	Primary:    {Draining, Deposed, Unlinked},
	Draining:   {Stopped, Primary, Deposed, Unlinked},
	Stopped:    {Secondary, Draining, Primary, Deposed, Unlinked},
	Deposed:    {Wiping, Unlinked},
	Claimed:    {Wiping, Unlinked},
	Wiping:     {Filling, Unlinked},
	Filling:    {Secondary, Wiping},
	Secondary:  {TakingOver, Seizing, Detached, Wiping},
	Detached:   {Seizing, Wiping},
	TakingOver: {Primary, Seizing, Deposed, Wiping},
	Seizing:    {Promoted, Wiping},
	Promoted:   {Seeding, Claimed, Deposed, Unlinked},
}

// MayBecome reports whether one change of a link may lead from s to next.
func (s State) MayBecome(next State) bool { return next == s || next.Is(transitions[s]...) }

// NeedsAllDataFor reports whether the change from s to next rests on the site's having lost nothing since Link.LeastVersion.
func (s State) NeedsAllDataFor(next State) bool {
	switch s {
	case next:
		return false
	case Stopped:
		return next == Secondary
	case TakingOver:
		return next.Is(Primary, Seizing)
	}
	return next.Is(Seeding, Filling, TakingOver, Seizing, Promoted)
}

// Is reports whether s is one of the given states.
func (s State) Is(states ...State) bool { return slices.Contains(states, s) }

// Sends reports whether the site is the primary of a link, if only while it gives way.
func (s State) Sends() bool { return s.Is(Seeding, Primary, Draining, Stopped) }

// IsAlone reports whether the site takes writes, and replicates none.
func (s State) IsAlone() bool { return s.Is(Unlinked, Promoted) }

// IsCopy reports whether all that the site holds has come from another, or has been given up.
func (s State) IsCopy() bool { return s.Is(Wiping, Filling, Secondary, Detached) }

// State is that of the link, which may be nil.
func (l *Link) State() State {
	if l == nil {
		return Unlinked
	}
	role := l.Site.Role
	arriving := role == partition.Frozen && l.Site.Step == 0
	switch {
	case role == partition.Alone && len(l.Secret) == 0:
		return Unlinked
	case role == partition.Alone:
		return Promoted
	case role == partition.Primary && l.Seeding:
		return Seeding
	case role == partition.Primary:
		return Primary
	case role == partition.Draining:
		return Draining
	case role == partition.Secondary && l.Seeding:
		return Filling
	case role == partition.Secondary && l.Ended:
		return Detached
	case role == partition.Secondary:
		return Secondary
	case arriving && l.Seeding && len(l.Secret) == 0:
		return Claimed
	case arriving && l.Seeding:
		return Wiping
	case arriving && l.Outranks(l.Secret):
		return Seizing
	case arriving:
		return TakingOver
	case l.Deposed:
		return Deposed
	}
	return Stopped
}
