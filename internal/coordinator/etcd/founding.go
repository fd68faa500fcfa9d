package etcd

import (
	"context"
	"time"
)

// listenBeforeFounding lets the running nodes of an earlier founding call, as they do several times a second.
const listenBeforeFounding = 2 * time.Second

// Memory is what a coordinator knows of its cluster apart from its state, and even if it has none.
type Memory interface {
	Founding() uint64  // 0 if it has known none.
	SureToBeNew() bool // Whoever set it up vouches that there has been none.

	// Keep records the founding of its state, and fails if it has known another. Replace is for a rebuild.
	Keep(founding uint64) error
	Replace(founding uint64) error

	// CheckDisk fails if its directory is another's now, or a bare mount point.
	CheckDisk() error
}

// seemsFounded is for a member that has forgotten everything, as on a machine that was reinstalled. Nodes that
// remember will call it, unless they cannot find it because every seat has been given to another machine.
func (c *Coordinator) seemsFounded() bool {
	roster := c.config.Roster.Current()
	return !c.config.Memory.SureToBeNew() && (c.config.Endpoint.HasMetFounded() || roster.Version > uint64(len(roster.Seats)))
}

// foundingOf is that of a running member, which has yet to record it in its first moments.
func (c *Coordinator) foundingOf(ctx context.Context, m *member) (uint64, error) {
	if founding := c.config.Memory.Founding(); founding != 0 {
		return founding, nil
	}
	g, err := m.readGuard(ctx)
	return g.Founding, err
}

// hesitate delays a founding, unless the cluster is sure to be new.
func (c *Coordinator) hesitate(d decision) decision {
	if d.action == found && !c.config.Memory.SureToBeNew() {
		d.reason, d.grace = "listening for nodes that have been in this cluster before, and founding it if none calls", listenBeforeFounding
	}
	return d
}
