package importer

import (
	"context"
	"errors"
	"fmt"

	"strake/internal/frontend/rest"
	"strake/internal/object/catalog"
	"strake/internal/object/site"
	"strake/internal/partition/keys"
)

// A check may take days, and the source is given up once it has finished. So the cluster must not have lost what it compared meanwhile.

const keepSource = "keep the source, and run this again, which leaves alone only what has finished"

var errLoss = errors.New("the cluster has had a rebuild of its coordinators, a forced recovery or a forced seal since this began, which may have taken messages that were moved; " + keepSource)

func (p *Pass) readLeastVersion(ctx context.Context) (uint64, error) {
	return obtain(ctx, func(ctx context.Context) (uint64, error) { return site.LeastVersion(ctx, p.Executor, p.Account) })
}

func (p *Pass) noteLosses(ctx context.Context) (err error) {
	if p.Follows != nil {
		p.leastVersion = p.Follows.leastVersion
	} else {
		p.leastVersion, err = p.readLeastVersion(ctx)
	}
	return err
}

func (p *Pass) checkNoLoss(ctx context.Context) error {
	least, err := p.readLeastVersion(ctx)
	if err == nil && least != p.leastVersion {
		return errLoss
	}
	return err
}

// checkHasBytes is for the losses that nobody has accepted.
func (p *Pass) checkHasBytes(ctx context.Context) error {
	lost, err := obtain(ctx, func(ctx context.Context) (site.LostExtents, error) { return site.AskLostExtents(ctx, p.Leader) })
	if len(lost) == 0 {
		return err
	}
	for _, c := range p.covered {
		if c.service.kind() != rest.Blob {
			continue
		}
		prefix := keys.AppendEscaped(catalog.Containers.Prefix(p.Account, c.Name, c.here.generation), c.prefix)
		if err := lost.CheckUnused(ctx, p.Executor, keys.Prefixed(prefix)); err != nil {
			return fmt.Errorf("%w; %s", err, keepSource)
		}
	}
	return nil
}
