package cli

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/object/account"
	"strake/internal/object/site"
)

// A second cluster on this machine has its ports so far above the first's.
const secondSitePorts = 1000

var errSites = errors.New("--sites must be 1 or 2")

func secondSiteDir(first string) string {
	if absolute, err := filepath.Abs(first); err == nil {
		first = absolute
	}
	return first + "-second"
}

// upTwoSites is local.Up for two clusters. It links their account the first time, and leaves it as it is afterwards.
func upTwoSites(ctx context.Context, options local.Options, log *slog.Logger, ready func(first, second *admin.Cluster)) error {
	running, ctx := errgroup.WithContext(ctx)
	upSecond := func(first *admin.Cluster) error {
		other := options
		other.Dir, other.Port = secondSiteDir(options.Dir), firstPort(first)+secondSitePorts
		return local.Up(ctx, other, log.With("site", "second"), func(second *admin.Cluster) {
			running.Go(func() error {
				err := linkOnce(ctx, options.Dir, other.Dir)
				if err == nil {
					ready(first, second)
				}
				return err
			})
		})
	}
	running.Go(func() error {
		return local.Up(ctx, options, log, func(first *admin.Cluster) { running.Go(func() error { return upSecond(first) }) })
	})
	return running.Wait()
}

func firstPort(cluster *admin.Cluster) (port int) {
	if endpoint, err := url.Parse(cluster.BlobEndpoint(cluster.Account)); err == nil {
		port, _ = strconv.Atoi(endpoint.Port()) // Package local has written it.
	}
	return port
}

func linkOnce(ctx context.Context, fromDir, toDir string) error {
	from, done, err := openCluster(ctx, fromDir)
	if err != nil {
		return err
	}
	defer done()
	return withPair(ctx, from, toDir, from.Cluster.Account, func(ctx context.Context, pair site.Pair) error {
		accounts, err := account.Load(ctx, pair.From.Accounts.Executor, account.Snapshot{})
		if err != nil || accounts.LinkOf(pair.Account).Site.Term > 0 {
			return err
		}
		return pair.Link(ctx, false)
	})
}
