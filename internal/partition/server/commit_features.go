package server

import (
	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/server/guards"
	"strake/internal/rpc"
)

// This file has what recoveries, second sites, discards and outboxes add to a commit. A plain write passes through it untouched.

var errSiteRoleChanged = rpc.Errorf(rpc.Unavailable, "a tenant's role has changed while the command ran")

// checkPreconditionsLocked fails a write if something that its command went by has changed since. Its router sends it again.
func (p *commitPipeline) checkPreconditionsLocked(j *job, e *effects) error {
	switch {
	case p.versions.CrossesBaseLocked(&j.request, e.base):
		return guards.ErrBaseRaised
	case e.siteRoles != p.versions.SiteRoles.Load():
		return errSiteRoleChanged
	case p.discards.hide(e.record.Batch):
		p.flushWanted.Notify()
		return errBeneathDiscard
	}
	return nil
}

// emission is an outbox entry that has no stamp yet.
type emission struct {
	boundary []byte
	channel  partition.Channel
	row      []byte // As it is stored.
}

// dateEntriesLocked adds a command's outbox entries to its record. Commands do not commit in the order of their own times, so each entry takes one here.
func (p *commitPipeline) dateEntriesLocked(e *effects) {
	for _, m := range e.emitted {
		e.record.At, e.record.TouchesOutbox = p.clock.ForWrite(p.clock.Cluster.Uptime()), true
		e.record.Batch.Put(partition.AppendEntryRow(m.boundary, m.channel, base.Ticks(e.record.At.Timestamp())), m.row)
	}
}
