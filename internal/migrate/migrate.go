// Package migrate brings a cluster of format 2, 6 or 7, at which no node of this build serves, to format 8. There is no way back.
// No other package knows the layouts of format 2.
//
// A node that finds such a format waits until the earlier release has stopped, and then raises its disks' labels. That is all that
// formats 6 and 7 need, since every package reads what they stored. For format 2, the coordinators also translate the stream manager's
// records as they read them, and the leader has every range rewrite its rows of blobs, containers and queues. Rows from a backup
// are translated as they are restored.
//
// Invariants:
//  1. No label is raised until a majority of the coordinators have been seen to run this build, or one has been raised.
//  2. Every label, record and row says which form it has, so each step can be repeated, and a crash may come at any point.
//  3. The leader stores that rows are to be rewritten before any record that shows this can be replaced.
//  4. A blob's snapshots are rewritten before its head, and a command refuses a row of format 2.
//     So a request that comes too early may fail, but gets no wrong answer.
//  5. Rewriting a row changes no ETag, time, expiry or span.
package migrate

import "strake/internal/format"

// From is the format whose records and rows this package translates.
const From format.Version = 2

// to is the format that a migrated cluster has. It must not rise with later formats: a node's configuration keeps the
// format that it was written with, so a node that loses its disk would finalize an upgrade that is under way.
const to = format.V8

// Format returns the format that a cluster has once this build has opened it.
func Format(stored format.Version) format.Version {
	if stored == From || stored == 6 || stored == 7 {
		return to
	}
	return stored
}

// IsNeeded reports whether a cluster of that format must be stopped before this build opens it.
func IsNeeded(stored format.Version) bool { return Format(stored) != stored }
