// Package loading says how far a restore has got in one range. Whatever must wait for a restore, or must not follow it, asks here.
//
// What is loaded stays hidden by other means, which outlast the phase: a staged generation for a container or a table,
// a mark in the header of a queue, and replication.Link.IsPartial for an account that a second site fills.
//
// Invariants:
//  1. A restore's phase only moves forward. Splits inherit it, and a merge keeps the later one.
//  2. Once it has ended, the range takes no command with its guard, however long that was stalled.
//  3. No backup and no second site gets a phase, so a row that names a restore holds nothing up in another cluster.
package loading

import (
	"crypto/rand"

	"strake/internal/partition"
)

// Restore is the random name of one.
type Restore string

const prefix = "restore/"

// NewRestore draws a name.
func NewRestore() Restore { return Restore(prefix + rand.Text()) }

// Phase is that of a restore in one range.
type Phase uint8

// Phases.
const (
	NotBegun Phase = iota // It may have written rows, but none that must be kept from expiring.
	UnderWay
	Ended
)

// Guard is for the restore's commands.
func (r Restore) Guard() partition.Guard { return partition.Guard{Scope: string(r)} }

func (r Restore) begunScope() string { return string(r) + "/begun" }

// In returns the phase in the range of tx.
func (r Restore) In(tx partition.Tx) Phase {
	switch {
	case !r.Guard().Passes(tx):
		return Ended
	case tx.MinVersions().Of(r.begunScope()) > 0:
		return UnderWay
	}
	return NotBegun
}

// Begin puts the restore under way, unless it has been. The caller raises no minimum version itself.
func (r Restore) Begin(tx partition.Tx) {
	if r.In(tx) == NotBegun {
		tx.RaiseMinVersion(partition.Guard{Scope: r.begunScope(), Version: 1})
	}
}

// End is for good. The caller raises no minimum version itself.
func (r Restore) End(tx partition.Tx) {
	tx.RaiseMinVersion(partition.Guard{Scope: string(r), Version: 1})
}
