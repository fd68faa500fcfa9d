// Package node turns a configuration into a process that plays some roles.
//
// Invariants:
//  1. One process at a time runs a node, and only on that node's own disk.
//  2. If a role fails the process ends, so a node is never half alive. If etcd crashes, all of it starts afresh.
//  3. Roles stop in the reverse of the order in which they depend on each other.
//  4. A node belongs to one incarnation, and takes no disk of another, nor a bare mount point for one of its own.
//  5. It talks only to nodes of its own lineage, and opens no disk that holds replicas of another branch.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/admin/metrics"
	"strake/internal/admission"
	"strake/internal/clock"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream/window"
	"strake/internal/traffic"
	"strake/internal/wait"
)

// stopTimeout bounds a graceful stop. An abrupt one loses nothing.
const stopTimeout = 4 * time.Second

// handoverTimeout bounds the attempt, before that, to move the node's ranges elsewhere. The two
// together stay within the ten seconds after which container runtimes kill by default.
const handoverTimeout = 5 * time.Second

// process is what a node's roles share.
type process struct {
	identity

	platform    Platform
	self        rpc.Node
	disks       *diskKeeper       // Nil without the extent role.
	accessLog   *accesslog.Log    // Nil unless it is configured.
	spans       rest.SpanExporter // Likewise.
	internalTLS *tls.Config       // These two are nil without TLS.
	publicTLS   *tls.Config
	outside     surroundings
	format      *format.Gate
	leader      *coordinator.Leader
	membership  *coordinator.MembershipKeeper
	admission   *admission.Controller
	monitor     *health.Monitor
	window      *window.Window
	parts       []part // Each may depend on those before it.

	// The roles fill these in as they are added.
	sources    metrics.Sources
	traffic    func() map[rest.Kind]traffic.Stats
	cedeMemory func(bytes int64)

	membershipChanged wait.Signal
	stopping          atomic.Bool
	exposedKey        atomic.Value // As in admin.Health.
}

// part is something that runs for as long as the process does.
type part struct {
	name    string
	run     func(context.Context) error
	waiting func() string // If not nil, what it has yet to do before it serves.
}

// RunOn is Run without what belongs to an operating system's process: the pid file, signals and the tuning
// of Go's runtime. Many nodes can therefore run in one process, each on a Platform of its own.
func RunOn(ctx, hurry context.Context, platform Platform, config *Config, log *slog.Logger) error {
	return run(ctx, hurry, platform, config, log, func(*process) {})
}

// run wires the roles together and plays them. addOwnParts adds the parts that only the caller needs.
func run(ctx, hurry context.Context, platform Platform, config *Config, log *slog.Logger, addOwnParts func(*process)) error {
	p, err := newProcess(ctx, platform, config, log)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer p.endpoint.Close()
	for _, add := range []func() error{p.addMonitor, p.addAccessLog, p.addTracing, p.addAdmin, p.addClientCertificate, p.addCoordinator, p.addMembership, p.addFormat, p.addExtentNode, p.addServing, p.addAccessAdoption} {
		if err := add(); err != nil {
			return err
		}
	}
	addNames(p)
	addOwnParts(p)
	// Peers get in only now, so that none is told that a role of ours does not exist.
	if err := p.endpoint.Listen(config.Network.bind(config.Network.RPCPort)); err != nil {
		return err
	}
	log.Info("started", "version", Version(), "rack", config.Rack, "roles", config.Roles, "address", p.self.Addr)
	return p.runParts(ctx, hurry)
}

func newProcess(ctx context.Context, platform Platform, config *Config, log *slog.Logger) (p *process, err error) {
	p = &process{identity: identity{config: config, log: log}, platform: platform, membershipChanged: wait.NewSignal(), admission: admission.New()}
	p.lineage.left = wait.NewSignal()
	p.sources.Admission = p.admission.Stats
	p.self = rpc.Node{ID: config.ID, Rack: config.Rack, Addr: config.Network.Addr(config.Network.RPCPort)}
	if config.TLS != nil {
		if p.credentials, err = openCredentials(config); err != nil {
			return nil, err
		}
		p.internalTLS, p.publicTLS = p.credentials.own.Mutual(p.credentials.authority, p.revoked), p.credentials.forClients()
	}
	if err := p.openDataDir(ctx); err != nil {
		return nil, err
	}
	if err := p.findSurroundings(); err != nil {
		return nil, err
	}
	known := p.label.Load().current()
	p.endpoint = rpc.NewEndpoint(p.self.Addr, p.outside.network, log)
	p.admission.Follow(p.endpoint.Loops())
	p.window = window.New(p.endpoint)
	p.format = format.NewGate(known.Membership.Format)
	p.endpoint.SetFormat(p.format)
	p.endpoint.SetClock(clock.NewDeadline(clock.Machine(func() time.Duration { _, uptime := platform.Uptime(); return uptime })))
	p.endpoint.SetName(config.ID)
	p.endpoint.Identify(rpc.Identity{Cluster: admin.WireID(config.Cluster + config.Move)})
	p.identify()
	p.announceLineage()
	p.leader = coordinator.NewLeader(p.endpoint, known.Membership.Addrs())
	p.membership = coordinator.NewMembershipKeeper(known.Membership, func(membership coordinator.Membership) {
		log.Info("the roster has changed", "coordinators", membership.Addrs(), "format", membership.Format, "removed_nodes", len(membership.Removed))
		p.format.Hear(membership.Format)
		p.leader.SetCoordinators(membership.Addrs())
		p.endpoint.HangUp(p.hasRevokedPeer)
		p.copyLabel(membership)
		p.membershipChanged.Notify()
	})
	p.membership.StoreWith(func() {
		p.label.Load().update(func(l *label) { l.Membership = p.membership.Current() })
	})
	if p.lateDataDir != nil {
		go p.takeLateDataDir()
	}
	return p, nil
}

func (p *process) runParts(ctx, hurry context.Context) (err error) {
	failures := make(chan error, len(p.parts))
	var stoppers []func()
	for _, part := range p.parts {
		partCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		stopped := make(chan struct{})
		stoppers = append(stoppers, func() { cancel(); <-stopped })
		go func() {
			defer close(stopped)
			if err := part.run(partCtx); partCtx.Err() == nil {
				failures <- fmt.Errorf("%s: %w", part.name, cmp.Or(err, errors.New("stopped by itself")))
			}
		}()
	}
	select {
	case err = <-failures:
	case <-ctx.Done():
		p.log.Info("stopping")
	}
	p.stopping.Store(true)
	if err == nil && hurry.Err() == nil {
		p.handOver(hurry)
	}
	allStopped := make(chan struct{})
	go func() {
		defer close(allStopped)
		for _, stop := range slices.Backward(stoppers) {
			stop()
		}
	}()
	select {
	case <-allStopped:
	case <-time.After(stopTimeout):
		p.log.Warn("not waiting any longer for the roles to stop")
	}
	return err
}
