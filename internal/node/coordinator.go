package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"path/filepath"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/internal/admin/usage"
	"strake/internal/backup"
	"strake/internal/base"
	"strake/internal/coordinator"
	"strake/internal/coordinator/etcd"
	"strake/internal/health"
	"strake/internal/membership/nodes"
	"strake/internal/migrate"
	"strake/internal/object/account"
	"strake/internal/object/events"
	"strake/internal/object/lifecycle"
	"strake/internal/object/quota"
	"strake/internal/object/site"
	rangemanager "strake/internal/partition/manager"
	"strake/internal/rpc"
	"strake/internal/stream"
	streammanager "strake/internal/stream/manager"
)

func (p *process) addCoordinator() error {
	if !p.config.Has(admin.Coordinator) {
		return nil
	}
	masterKeys, err := p.config.openMasterKeys(!p.lacksDataDir(), p.noteExposedKey)
	if err != nil {
		return err
	}
	masterKeys.Others = p.otherCoordinators
	coordinator.ServeCallers(p.endpoint)
	detector := health.NewDetector(p.endpoint, p.log.With("role", "health"))
	ranges := rangemanager.NewService(rangemanager.Config{Endpoint: p.endpoint, Format: p.format, Health: detector, WallClock: p.outside.wallClock, Log: p.log.With("role", "partition-manager")})
	reopening := account.NewReopenService(p.endpoint)
	streams := streammanager.NewService(streammanager.Config{
		Endpoint: p.endpoint, Health: detector, MasterKeys: masterKeys, Log: p.log.With("role", "stream-manager"),
		ShutOut:  func(id string) bool { return p.membership.Current().Removes(id) },
		Replaced: func(id string) bool { return len(p.membership.Current().Predecessors(id)) > 0 },
		KeptRows: reopening.KeptRows,
		BeforeLoss: func(ctx context.Context, ofLog bool) error {
			if ofLog {
				return ranges.RaiseLeastVersion(ctx)
			}
			return reopening.KeepOpenAcross(ctx, ranges.RaiseLeastVersionWith)
		},
	})
	backups, leadFallbacks := backup.NewRegisterService(p.endpoint), quota.ServeFallbacks(p.endpoint)
	migrations := migrate.NewService(p.endpoint, p.log.With("role", "migration"))
	registries := nodes.NewService(p.endpoint, p.membership.Current)
	recorder := dashboard.NewService(p.self.ID, p.adminClient())
	config := etcd.Config{
		ID: p.self.ID, Dir: filepath.Join(p.config.DataDir, "coordinator"), Membership: p.membership, Memory: coordinatorMemory{p},
		Hindrance: streams.Hindrance, Nodes: streams.NodesToProbe, Backlog: p.platform.SchedulingDelay(),
		WrapRaft: p.outside.raft, StallDisk: p.outside.stallDisk,
		Endpoint: p.endpoint, RaftBind: p.config.Network.bind(p.config.Network.RaftPort), Log: p.log.With("role", admin.Coordinator),
	}
	config.TLS = p.internalTLS
	config.Standby = func() coordinator.Standby {
		streamStandby, rangeStandby, register := streams.Standby(), ranges.Standby(), backups.Standby()
		registry, notebook := registries.Standby(), new(dashboard.Notebook)
		migration := migrations.Standby(streamStandby)
		var decision account.Decision
		var lossless site.Lossless
		bookmarks := lifecycle.NewBookmarks()
		var pulse func()
		followers := []coordinator.Follower{migration, rangeStandby, register, &decision, &lossless, bookmarks, registry, notebook}
		return coordinator.Standby{Pulse: func() { pulse() }, Check: streamStandby.CheckKeys, Settle: ranges.Settle, Followers: followers, Lead: func(term coordinator.Term) error {
			detector.Start(term)
			migration.Lead(term)
			streamManager, err := streamStandby.Lead(term)
			if err != nil {
				return err
			}
			rangeManager, err := rangeStandby.Lead(term, streamManager)
			if err != nil {
				return err
			}
			pulse = func() {
				detector.Pulse()
				streamManager.Pulse()
				rangeManager.Pulse()
			}
			register.Lead(term)
			leadFallbacks(term)
			registry.Lead(term)
			recording := recorder.Start(term, registry, notebook, rangeManager.Status)
			go p.remindOfMembership(term.Context(), registry)
			reopener := reopening.Lead(term, decision, func() uint64 {
				streamManager.EndLoss()
				return ranges.LeastVersion()
			})
			bookmarks.Lead(term.Submit)
			go p.watchAccounts(term, migration, reopener, lossless, bookmarks, recording)
			return nil
		}}
	}
	learnRun := coordinator.ServeRun(p.endpoint, p.self.ID, p.membership)
	p.parts = append(p.parts, part{name: "run ID", run: infallible(func(ctx context.Context) {
		learnRun(ctx)
		<-ctx.Done()
	})})
	member, err := p.platform.NewMember(config)
	if err != nil {
		return err
	}
	p.sources.Coordinator, p.sources.Cluster, p.sources.Usage = member.Condition, recorder.Status, recorder.Usage
	p.parts = append(p.parts, part{name: "majority watch", run: infallible(func(ctx context.Context) { recorder.WatchMajority(ctx, member.Condition) })})
	p.parts = append(p.parts, part{name: "coordinator's reserve", run: infallible(member.KeepReserve)})
	p.parts = append(p.parts, part{"coordinator", member.Run, func() string { return member.Condition().Unready() }})
	return nil
}

// watchAccounts enforces their quotas, their expiry rules and the replacement of their keys until
// the term ends, once their rows have the present format.
func (p *process) watchAccounts(leading coordinator.Term, migration *migrate.Standby, reopener *account.Reopener, lossless site.Lossless, bookmarks *lifecycle.Bookmarks, recorder *dashboard.Recorder) {
	term := leading.Context()
	executor := p.adminClient().Executor(term)
	if migration.Finish(leading, executor) != nil {
		return
	}
	estimator := quota.Estimator{Endpoint: p.endpoint, Leader: p.leader}
	publish := func(limits map[string]account.Limit) {
		recorder.NoteAccounts(usage.Accounts{Executor: executor, Limits: limits})
	}
	configured := func(ctx context.Context) []account.Account { return account.AskConfigured(ctx, p.frontends(ctx)) }
	go reopener.Run(account.Registry{Executor: executor, Random: rand.Reader}, configured, recorder.NoteClosed, p.log.With("role", "reopener"))
	go quota.Enforcer{Estimator: estimator, Executor: executor, Publish: publish, Log: p.log.With("role", "quotas")}.Run(term)
	go lossless.Finish(leading, executor)
	courier := site.NewCourier(p.platform.DialOutside, p.format)
	go courier.Run(term)
	raiseDateBound := func(ctx context.Context, at base.Ticks) error {
		_, err := stream.RaiseDateBound.Call(ctx, p.leader, at)
		return err
	}
	go site.Linker{Executor: executor, Courier: courier, Frontends: p.frontends, RaiseDateBound: raiseDateBound, Log: p.log.With("role", "linker")}.Run(term)
	go account.Revoker{Executor: executor, Log: p.log.With("role", "revoker")}.Run(term)
	servers := func(ctx context.Context) int { return len(p.frontends(ctx)) }
	go lifecycle.Runner{Executor: executor, Format: p.format, Servers: servers, Bookmarks: bookmarks, Publish: recorder.NoteRules, Log: p.log.With("role", "lifecycle")}.Run(term)
	go events.Trimmer{Executor: executor, Format: p.format, Forwarded: site.Forwarded, Log: p.log.With("role", "events")}.Run(term)
	go events.FeedCloser{Executor: executor, Log: p.log.With("role", "events")}.Run(term)
}

// frontends returns the nodes that may have that role, as the leader knows them.
func (p *process) frontends(ctx context.Context) (frontends []rpc.Caller) {
	for _, n := range cmp.Or(p.sources.Cluster(ctx), new(admin.Status)).Nodes {
		if n.IsStorage() && !n.IsRemoved() {
			frontends = append(frontends, rpc.Node{ID: n.ID, Addr: n.Addr}.Peer(p.endpoint))
		}
	}
	return frontends
}
