package account

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
)

// dropRules takes the public access and the stored policies, at this site only, for as long as isDue succeeds. That may fail with errUnchanged.
//
// Each drop is guarded by the version of the rows at which it was found due. Another renewal shuts it out by replacing the keys,
// and whoever keeps access by shutOutRenewals. Rules that are set before either has reached their range are safe by access.CheckUnchanged.
func (g opener) dropRules(ctx context.Context, name string, isDue func(Snapshot) error) (err error) {
	known := *cmp.Or(g.latest, new(Snapshot))
	permit := func(ctx context.Context) (partition.Guard, error) {
		s, err := Load(ctx, g.Executor, known)
		if err != nil {
			return partition.Guard{}, err
		}
		known = s
		return partition.Guard{Scope: KeyScope(name).Name, Version: s.Version}, isDue(s)
	}
	services := []func(context.Context, string, access.Permit) error{
		catalog.New(catalog.Containers, g.Executor).DropAccess, catalog.New(catalog.Tables, g.Executor).DropAccess, queue.Client{Executor: g.Executor}.DropAccess,
	}
	for attempts := 0; len(services) > 0; {
		switch err := services[0](ctx, name, permit); {
		case err == nil:
			services = services[1:]
		case err == errUnchanged:
			return nil
		case errors.Is(err, access.ErrOvertaken) && attempts < maxAttempts:
			attempts++
		default:
			return err
		}
	}
	return nil
}

// shutOutRenewals follows the opening of accounts with their access kept. That must work without a range that is lost for good,
// so it passes over one that does not answer. There a renewal that was under way may still take rules from before the loss.
func (g opener) shutOutRenewals(ctx context.Context, names ...string) {
	const timeout, accountsAtOnce = 5 * time.Second, 32
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s, err := g.load(ctx)
	if err != nil {
		return
	}
	var raising errgroup.Group
	raising.SetLimit(accountsAtOnce)
	for _, name := range names {
		raising.Go(func() error {
			scope := KeyScope(name)
			return catalog.RaiseMinVersion(ctx, g.Executor, partition.Guard{Scope: scope.Name, Version: s.Version}, scope.Within)
		})
	}
	_ = raising.Wait()
}
