// Package admission decides whose work goes next, and what is refused.
//
// Work has a tenant, a class, a cost and a deadline. It waits in one kind of fair Queue, whatever it
// waits for: a process's Controller hands out processor time, each Pool hands out memory, and an
// extent node keeps a Queue for each disk.
//
// Invariants:
//  1. Work waits only while what it asks for is in short supply.
//  2. Classes that have work waiting are served in proportion to their weights. Within a class, each
//     tenant gets an equal share, and likewise each group of a tenant and each flow of a group.
//     Only at the processors does a part of a tenant's share go to its oldest work, whichever flow that is in.
//  3. Work that has been admitted is never refused afterwards.
//  4. Heartbeats, fences, leases and appends never ask for a processor, so they never wait behind data.
package admission

import (
	"time"

	"strake/internal/wait"
)

// Work describes something that wants a processor, memory or a disk.
type Work struct {
	Class  Class
	Tenant string // An account, Anonymous, or empty for the cluster's own work.

	// A tenant's share is divided among its groups, and a group's among its flows. At an owner they
	// are the range and the partition key, so that a hot one delays only itself. Either may be zero.
	Group, Flow uint64

	Size SizeClass // Of the whole request, where a client sets the pace.

	Refusals uint8 // How often in a row its caller has just been refused after a wait. See Queue.Overdue.

	Cost     int64     // In the unit of what it waits for: nanoseconds or bytes.
	Deadline time.Time // After this nobody wants it done. Zero is never.

	Abandoned <-chan struct{} // If set, it is closed when the caller leaves.

	sparing bool // It may be large and last long, so it leaves some of a pool free even if its tenant holds nothing.
}

// Anonymous is the tenant of all callers without a credential. No account can have this name.
const Anonymous = "(anonymous)"

func (w *Work) expired(now time.Time) bool {
	return !w.Deadline.IsZero() && now.After(w.Deadline) || w.Abandoned != nil && wait.Closed(w.Abandoned)
}

// Class says how urgent work is. The numbers are part of the wire format.
type Class uint8

// The classes, most urgent first.
const (
	Control    Class = iota // Heartbeats, fences and seals.
	Append                  // Appends to a log, which a write is waiting for.
	Command                 // A small step of a request that a front-end has admitted: its command, or a read for that.
	Request                 // A new request at a front-end. It yields to those that work has been spent on.
	Bulk                    // Large bodies, long scans and long transfers.
	Flush                   // Writing a memtable as tables, and other maintenance that requests will soon wait for.
	Repair                  // Copying an extent that is short of replicas.
	Compaction              // Also the collection of garbage, and moving replicas for balance.
	Scrub                   // Also deleting.
	Refusal                 // Telling a client that its request was refused. See Controller.Refuse.

	Classes = iota
)

// The first two weigh so much that they go first in effect. No class is ever starved.
var classes = [Classes]struct {
	name   string
	weight float64
}{
	Control:    {"control", 1 << 20},
	Append:     {"append", 1 << 14},
	Command:    {"command", 64},
	Request:    {"request", 32},
	Bulk:       {"bulk", 16},
	Flush:      {"flush", 16},
	Repair:     {"repair", 8},
	Compaction: {"compaction", 4},
	Scrub:      {"scrub", 1},
	Refusal:    {"refusal", 1},
}

func (c Class) String() string { return classes[c].name }
