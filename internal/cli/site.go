package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/object/site"
)

func siteCommand() *cobra.Command {
	return group("site", "Replicate an account to a second cluster, and fail it over",
		linkCommand(), failoverCommand(),
		onSite("status NAME", "Show this cluster's role for an account, and the Last Sync Time", func(site.Site, context.Context, string) error { return nil }),
		promoteCommand(),
		onSite("resume NAME", "Have a primary take writes again, after a planned failover that cannot be finished", site.Site.Resume),
		unlinkCommand(),
	)
}

// siteOf describes a cluster whose leader has answered.
func siteOf(ctx context.Context, client *admin.Client, name string) (site.Site, error) {
	client.LearnFormat(ctx)
	registry, err := client.Accounts(ctx)
	if err != nil {
		return site.Site{}, err
	}
	client.Coordinators(ctx) // The directory may not know of every removal.
	here, err := client.Described().Site(registry, name)
	here.Frontends, here.Audit = frontendsOf(client), &site.Audit{Leader: client.Leader}
	return here, err
}

func onSite(use, short string, act func(site.Site, context.Context, string) error) *cobra.Command {
	return onAccounts(use, short, func(cmd *cobra.Command, a accounts, args []string) error {
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		here, err := siteOf(ctx, a.client, args[0])
		if err == nil {
			err = act(here, ctx, args[0])
		}
		return a.showSite(cmd, args[0], err)
	})
}

// withPair calls act with an account's site in one cluster, and that in the cluster of another directory.
func withPair(ctx context.Context, from *admin.Client, toDir, name string, act func(context.Context, site.Pair) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	to, done, err := openCluster(ctx, toDir)
	if err != nil {
		return err
	}
	defer done()
	if to.Cluster.ID == from.Cluster.ID {
		return errors.New("--dir and --to name the same cluster")
	}
	if err := to.AwaitLeader(ctx); err != nil {
		return fmt.Errorf("the cluster in %s: %w", toDir, err)
	}
	pair := site.Pair{Account: name}
	if pair.From, err = siteOf(ctx, from, name); err != nil {
		return err
	}
	if pair.To, err = siteOf(ctx, to, name); err != nil {
		return err
	}
	return act(ctx, pair)
}

func onPair(use, short, long string, act func(context.Context, site.Pair) error) *cobra.Command {
	var toDir string
	cmd := onAccounts(use, short, func(cmd *cobra.Command, a accounts, args []string) error {
		return a.showSite(cmd, args[0], withPair(cmd.Context(), a.client, toDir, args[0], func(ctx context.Context, pair site.Pair) error {
			return act(ctx, pair)
		}))
	})
	cmd.Long = short + ".\n\n" + long + "\nIf the command is interrupted, run it again."
	cmd.Flags().StringVar(&toDir, "to", "", "the other cluster's directory")
	return require(cmd, "to")
}

func linkCommand() *cobra.Command {
	f := new(linkFlags)
	cmd := onPair("link NAME", "Start to replicate an account to another cluster",
		"The account goes on serving while the other cluster is seeded. Each cluster must be able to reach the other's front-ends.\nRun it again when those have changed. That also replaces the secret by which the two clusters know each other.",
		f.link)
	cmd.Flags().BoolVar(&f.allowHTTP, "allow-http", false, "go on even if the account's keys and data cross the network in the clear")
	cmd.Flags().BoolVar(&f.discard, "discard", false, "first delete all that the account holds in the other cluster, which must have been linked with this one")
	cmd.Flags().BoolVar(&f.discardPrimary, "discard-primary", false, "like --discard, even if the other cluster was the account's primary last")
	return cmd
}

type linkFlags struct{ discard, discardPrimary, allowHTTP bool }

func (f *linkFlags) link(ctx context.Context, pair site.Pair) error {
	if !f.allowHTTP && slices.ContainsFunc(slices.Concat(pair.From.Endpoints, pair.To.Endpoints), crossesNetworkInClear) {
		return errors.New("a cluster does not serve HTTPS, so the account's keys would cross the network in the clear; give --allow-http to go on")
	}
	pair.DiscardPrimary = f.discardPrimary
	return pair.Link(ctx, f.discard || f.discardPrimary)
}

func crossesNetworkInClear(endpoint string) bool {
	address, err := url.Parse(endpoint)
	return err != nil || address.Scheme != "https" && address.Hostname() != "localhost" && !net.ParseIP(address.Hostname()).IsLoopback()
}

func failoverCommand() *cobra.Command {
	return onPair("failover NAME", "Make the other cluster the account's primary, and this one its secondary, losing nothing",
		"Writes get 503 meanwhile. Afterwards, send the clients to the other cluster.",
		func(ctx context.Context, pair site.Pair) error { return pair.FailOver(ctx) })
}

func promoteCommand() *cobra.Command {
	var confirmed, acceptLoss bool
	var flags *accessFlags
	const short = "Have a secondary take over from a primary that is lost"
	cmd := onAccounts("promote NAME", short, func(cmd *cobra.Command, a accounts, args []string) error {
		if !confirmed {
			return errors.New("writes after the Last Sync Time may be lost, as is any that the old primary still takes: keep clients from it, and give --primary-is-lost")
		}
		choice, err := flags.choose(cmd, a.client)
		if err != nil {
			return err
		}
		return a.showSite(cmd, args[0], promote(cmd, a, args[0], choice, acceptLoss))
	})
	cmd.Long = short + `.

The account is served here only once its access has been kept or renewed. That concerns no other
account, and none of this cluster's issuers. If the command is interrupted, run it again.`
	flags = addAccessFlags(cmd)
	cmd.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "go on even if this cluster may have forgotten writes in a recovery of its own, or lacks the bytes of blobs")
	cmd.Flags().BoolVar(&confirmed, "primary-is-lost", false, "confirm that no client can reach the old primary")
	return cmd
}

func promote(cmd *cobra.Command, a accounts, name string, choice account.Choice, acceptLoss bool) error {
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	here, err := siteOf(ctx, a.client, name)
	before, loadErr := account.Load(ctx, a.Executor, account.Snapshot{})
	if err := cmp.Or(err, loadErr); err != nil {
		return err
	}
	here.AcceptDataLoss, here.RenewAccess = acceptLoss, choice == account.Renew
	if err := here.Seize(ctx, name); err != nil {
		return err
	}
	if here.RenewAccess && name == a.cluster.Account {
		recordOwnKeys(cmd, a.client)
	}
	after := readForWarning(cmd, a.client)
	if said := explainPromotedAccess(before, after, name, here.RenewAccess); said != "" {
		newProgress(cmd).say("%s strake account keys %s shows the keys.", said, name)
	}
	warnOfHeldRules(cmd, after)
	return nil
}

func unlinkCommand() *cobra.Command {
	var discard bool
	cmd := onSite("unlink NAME", "Stop replicating an account from this cluster, and drop the changes that are yet to be sent", func(here site.Site, ctx context.Context, name string) error {
		if discard {
			return here.Discard(ctx, name)
		}
		return here.Unlink(ctx, name)
	})
	cmd.Flags().BoolVar(&discard, "discard", false, "at a secondary, delete its copy and leave the account empty")
	return cmd
}

// showSite prints an account's link, unless the command has failed.
func (a accounts) showSite(cmd *cobra.Command, name string, err error) error {
	if err != nil {
		return err
	}
	found, err := a.find(cmd, name)
	if err != nil {
		return err
	}
	var link replication.Link
	if found.Link != nil {
		link = *found.Link
	}
	lastSync, err := site.LastSync(cmd.Context(), a.Executor, name, link)
	if err != nil {
		return err
	}
	described := map[string]any{"account": name, "role": link.Site.Role.String(), "term": link.Site.Term, "seeding": link.Seeding, "deposed": link.Deposed}
	described["state"], described["untold_sites"] = link.State(), len(link.Partings)
	if lastSync != 0 {
		described["last_sync_time"] = lastSync.Time().Truncate(time.Second) // As Last-Modified is, or a later write could seem earlier.
	}
	return show(cmd, described, func(w io.Writer) {
		fmt.Fprintf(w, "This cluster:\t%s, in term %d\n", link.Site.Role, link.Site.Term)
		fmt.Fprintf(w, "State:\t%s\n", link.State())
		if len(link.Partings) > 0 {
			fmt.Fprintln(w, "Not told yet:\ta cluster whose link has ended is out of reach, and may serve the account to its old keys until it hears")
		}
		switch {
		case link.State().Is(replication.Claimed, replication.Wiping):
		case link.Ended:
			fmt.Fprintln(w, "The other cluster:\thas ended the link")
		case link.State().Is(replication.Seeding, replication.Filling):
			fmt.Fprintln(w, "The secondary:\tis being seeded")
		case link.Deposed:
			fmt.Fprintln(w, "The other cluster:\thas been promoted")
		case lastSync != 0:
			fmt.Fprintf(w, "Last Sync Time:\t%s\n", lastSync.Time().Format(time.RFC3339))
		}
	})
}

func printSites(w io.Writer, sites []admin.SiteStatus) {
	for _, s := range sites {
		fmt.Fprintf(w, "Second site:\t%s is %s here; %d changes wait, for up to %.1f s\n", s.Account, s.Role, s.Changes, s.LagSeconds)
	}
}
