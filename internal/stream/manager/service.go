package manager

import (
	"context"
	"log/slog"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
)

// Config is what a Service needs.
type Config struct {
	Endpoint *rpc.Endpoint
	Health   *health.Detector // Started for each term before the manager is. If nil, only heartbeats count.
	Log      *slog.Logger

	// ShutOut reports whether a node has been removed from the cluster for good. If nil, none has. It must not block.
	ShutOut func(id string) bool

	// Replaced is like it, and reports whether a coordinator of that name has been given another machine.
	Replaced func(id string) bool

	// BeforeLoss is called before any extent is sealed by force, and can prevent that by failing. It is told whether a log is among them. It may be nil.
	BeforeLoss func(ctx context.Context, ofLog bool) error

	// KeptRows reports whether no row has gone back between two least versions. It may be nil.
	KeptRows func(from, to uint64) (bool, error)

	// MasterKeys may be nil if the cluster is not encrypted. A new one is if they hold a key.
	MasterKeys *keyring.Masters

	// NoMirror keeps the manager's own writes off the nodes' disks, for tests that time those exactly.
	NoMirror bool
}

// Service answers the stream manager's procedures on one coordinator, through
// any number of terms.
type Service struct {
	config      Config
	leaderState coordinator.LeaderState[Manager]
}

// NewService registers the procedures, which answer NotLeader outside a term.
func NewService(config Config) *Service {
	if config.Replaced == nil {
		config.Replaced = func(string) bool { return false }
	}
	if config.ShutOut == nil {
		config.ShutOut = func(string) bool { return false }
	}
	if config.BeforeLoss == nil {
		config.BeforeLoss = func(context.Context, bool) error { return nil }
	}
	s := &Service{config: config}
	endpoint, leaderState := config.Endpoint, &s.leaderState
	collectorOf := func(m *Manager) *collector { return m.collector }
	usagesOf := func(m *Manager) *usageTracker { return m.usages }
	spaceOf := func(m *Manager) *spaceTracker { return m.space }
	publisherOf := func(m *Manager) *nodeListPublisher { return m.publisher }
	verifierOf := func(m *Manager) *verifier { return m.verifier }
	converterOf := func(m *Manager) *converter { return m.converter }
	trackerOf := func(m *Manager) *nodeTracker { return m.tracker }
	salvagerOf := func(m *Manager) *salvager { return m.salvager }
	reconcilerOf := func(m *Manager) *reconciler { return m.reconciler }
	keysOf := func(m *Manager) *keyKeeper { return m.keys }
	stream.ListMasterKeys.Serve(endpoint, s.listMasterKeys)
	stream.AskForShare.Serve(endpoint, s.tellShare)
	coordinator.Serve(endpoint, leaderState, stream.UseMasterKey, by(keysOf, (*keyKeeper).useMasterKey))
	coordinator.Serve(endpoint, leaderState, stream.DescribeEncryption, by(keysOf, (*keyKeeper).describe))
	coordinator.Serve(endpoint, leaderState, stream.Acquire, ifLatest((*Manager).acquire))
	coordinator.Serve(endpoint, leaderState, stream.Preview, (*Manager).preview)
	coordinator.Serve(endpoint, leaderState, stream.Allocate, ifLatest((*Manager).allocate))
	coordinator.Serve(endpoint, leaderState, stream.Commit, ifLatest((*Manager).commit))
	coordinator.Serve(endpoint, leaderState, stream.Confirm, ifLatest((*Manager).confirm))
	coordinator.Serve(endpoint, leaderState, stream.Locate, ifLatest((*Manager).locate))
	coordinator.Serve(endpoint, leaderState, stream.Hold, by(collectorOf, (*collector).pinForReading))
	coordinator.Serve(endpoint, leaderState, stream.Pin, by(collectorOf, (*collector).pin))
	coordinator.Serve(endpoint, leaderState, stream.ShareUsage, by(usagesOf, (*usageTracker).shareUsage))
	coordinator.Serve(endpoint, leaderState, stream.CheckSpace, by(spaceOf, (*spaceTracker).checkSpace))
	coordinator.Serve(endpoint, leaderState, stream.UseReserve, by(spaceOf, (*spaceTracker).grantReserve))
	coordinator.Serve(endpoint, leaderState, stream.EndReserveUse, by(spaceOf, (*spaceTracker).endReserveUse))
	coordinator.ServeReports(endpoint, leaderState, stream.Heartbeat, (*Manager).locked, (*Manager).heartbeat)
	coordinator.Serve(endpoint, leaderState, stream.FetchNodeList, by(publisherOf, (*nodeListPublisher).fetchNodeList))
	coordinator.Serve(endpoint, leaderState, stream.Status, (*Manager).status)
	coordinator.Serve(endpoint, leaderState, stream.Verify, by(verifierOf, (*verifier).verify))
	coordinator.Serve(endpoint, leaderState, stream.Drain, by(trackerOf, (*nodeTracker).drain))
	coordinator.Serve(endpoint, leaderState, stream.Undrain, by(trackerOf, (*nodeTracker).undrain))
	coordinator.Serve(endpoint, leaderState, stream.Remove, by(trackerOf, (*nodeTracker).remove))
	coordinator.Serve(endpoint, leaderState, stream.SetErasure, by(converterOf, (*converter).setPolicy))
	demoterOf := func(m *Manager) *demoter { return m.demoter }
	coordinator.Serve(endpoint, leaderState, stream.SetHardAfter, by(demoterOf, (*demoter).setAge))
	coordinator.Serve(endpoint, leaderState, stream.Demote, by(demoterOf, (*demoter).demote))
	datesOf := func(m *Manager) *dateKeeper { return m.dates }
	coordinator.Serve(endpoint, leaderState, stream.RaiseDateBound, by(datesOf, (*dateKeeper).raise))
	coordinator.Serve(endpoint, leaderState, stream.RecallDateBound, by(datesOf, (*dateKeeper).recall))
	coordinator.Serve(endpoint, leaderState, stream.OpenLogs, (*Manager).openLogs)
	coordinator.Serve(endpoint, leaderState, stream.ListLost, by(salvagerOf, (*salvager).listLost))
	coordinator.Serve(endpoint, leaderState, stream.ForceSeals, by(salvagerOf, (*salvager).forceSeals))
	coordinator.Serve(endpoint, leaderState, stream.WriteOff, by(reconcilerOf, (*reconciler).writeOff))
	coordinator.Serve(endpoint, leaderState, stream.DropOrphaned, (*Manager).dropOrphaned)
	return s
}

// by has a part of the Manager answer a procedure.
func by[Part, Request, Response any](
	part func(*Manager) Part, method func(Part, context.Context, Request) (Response, error),
) func(*Manager, context.Context, Request) (Response, error) {
	return func(m *Manager, ctx context.Context, request Request) (Response, error) {
		return method(part(m), ctx, request)
	}
}
