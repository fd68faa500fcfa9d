package node

import (
	"context"

	"strake/internal/format"
	"strake/internal/wait"
)

// addFormat records a finalized upgrade on every disk. An earlier release then refuses each of them.
func (p *process) addFormat() error {
	p.parts = append(p.parts, part{name: "format", run: infallible(func(ctx context.Context) {
		for next := format.Oldest + 1; next <= format.Newest && wait.For(ctx, p.format.Reached(next)); next++ {
			next = p.format.Version()
			for _, label := range p.diskLabels.Range {
				go label.(*labelKeeper).raiseFormat(next) // One disk may hang.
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
