package node

import (
	"context"
	"log/slog"
	"time"

	"strake/internal/admin"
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
func (p *process) prepareMigration(ctx context.Context, alive wait.Signal) error {
	l, _ := readLabelFile(p.config.DataDir, p.config) // Without a label the configuration tells the format, if it names one.
	configured := p.config.Coordinators.Format
	p.migrated.Store(l.Format == migrate.From || configured == migrate.From)
	copied, _ := readLabelFile(p.config.labelCopyDir(), p.config)
	if stored := max(l.Format, copied.Format, configured); stored != 0 && !migrate.IsNeeded(stored) {
		return nil
	}
	if err := CheckFormat(p.config.DataDir); err != nil {
		return err
	}
	known, _ := p.config.Coordinators.Merge(l.Membership)
	var network rpc.TCP
	if p.credentials != nil {
		network.TLS = p.credentials.own.Mutual(p.credentials.authority, known.Refuses)
	}
	endpoint := rpc.NewEndpoint("", network, slog.New(slog.DiscardHandler))
	defer awaitPorts(p.config)
	defer endpoint.Close()
	endpoint.Identify(rpc.Identity{Cluster: admin.WireID(p.config.Cluster + p.config.Move)})
	warnAt := time.Now().Add(dataDirHungAfter)
	return migrate.AwaitStop(ctx, endpoint, p.config.Network.bind(p.config.Network.RPCPort), p.config.ID, known, func(silent []string) {
		alive.Notify()
		if time.Now().After(warnAt) {
			p.log.Warn(`this node may have an earlier format, and waits until most coordinators run this version; see "Upgrade with every node stopped" in docs/operations/upgrade.md`, "silent", silent)
			warnAt = time.Now().Add(warnEvery)
		}
	})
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
