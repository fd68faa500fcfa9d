package node

import (
	"context"
	"log/slog"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/migrate"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// CheckFormat fails if a directory has a sound label of a format that this build cannot open. It changes nothing.
func CheckFormat(dir string) error {
	l, err := decodeLabelFile(dir)
	if err != nil { // The node deals with a label that is missing or damaged.
		return nil
	}
	return l.checkFormat(dir)
}

// prepareMigration comes before the node changes any disk. It notifies alive while it waits for other nodes.
func (n *identity) prepareMigration(ctx context.Context, alive wait.Signal) error {
	l, _ := readLabelFile(n.config.DataDir, n.config) // Without a label the configuration tells the format, if it names one.
	configured := n.config.Coordinators.Format
	n.migrated.Store(l.Format == migrate.From || configured == migrate.From)
	copied, _ := readLabelFile(n.config.labelCopyDir(), n.config)
	if stored := max(l.Format, copied.Format, configured); stored != 0 && !migrate.IsNeeded(stored) {
		return nil
	}
	if err := CheckFormat(n.config.DataDir); err != nil {
		return err
	}
	known, _ := n.config.Coordinators.Merge(l.Membership)
	endpoint := n.earlyEndpoint(known)
	defer AwaitPorts(n.config)
	defer endpoint.Close()
	warnAt := time.Now().Add(dataDirHungAfter)
	return migrate.AwaitStop(ctx, endpoint, n.config.Network.bind(n.config.Network.RPCPort), n.config.ID, known, func(silent []string) {
		alive.Notify()
		if time.Now().After(warnAt) {
			n.log.Warn(`this node may have an earlier format, and waits until most coordinators run this version; see "Upgrade with every node stopped" in docs/operations/upgrade.md`, "silent", silent)
			warnAt = time.Now().Add(warnEvery)
		}
	})
}

// earlyEndpoint is for questions that a node asks before it has opened a disk. It has no address, and names no incarnation.
func (n *identity) earlyEndpoint(known coordinator.Membership) *rpc.Endpoint {
	var network rpc.TCP
	if n.credentials != nil {
		network.TLS = n.credentials.own.Mutual(n.credentials.authority, known.Refuses)
	}
	endpoint := rpc.NewEndpoint("", network, slog.New(slog.DiscardHandler))
	endpoint.Identify(rpc.Identity{Cluster: admin.WireID(n.config.Cluster + n.config.Move)})
	return endpoint
}

// predatesIncarnations is true of format 2, which recorded the incarnation only in the data directory's label.
func (l *label) predatesIncarnations() bool { return l.Format == migrate.From }

// awaitMigration keeps a front-end from serving until its cluster's rows have been rewritten. It fails only if ctx ends.
func (p *process) awaitMigration(ctx context.Context) error {
	if !p.migrated.Load() {
		return nil
	}
	return migrate.Await(ctx, p.leader)
}
