package node

import (
	"context"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/wait"
)

// addFormat records a finalized upgrade in the membership and on every disk, however the node has heard of it.
// An earlier release then refuses each of those disks.
func (p *process) addFormat() error {
	p.parts = append(p.parts, part{name: "format", run: infallible(func(ctx context.Context) {
		for version := format.V7; version <= format.Newest && wait.For(ctx, p.format.Reached(version)); version++ {
			version = p.format.Version()
			p.membership.Adopt(coordinator.Membership{Format: version})
			for _, label := range p.diskLabels.Range {
				go label.(*labelKeeper).raiseFormat(version) // One disk may hang.
			}
		}
		<-ctx.Done()
	})})
	return nil
}

func (k *labelKeeper) raiseFormat(version format.Version) {
	if k.current().Membership.Format < version {
		k.update(func(l *label) { l.Membership.Format = max(l.Membership.Format, version) })
	}
}
