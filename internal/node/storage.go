package node

import (
	"cmp"
	"context"

	"strake/internal/admin"
	"strake/internal/admission"
	"strake/internal/backup"
	"strake/internal/frontend"
	"strake/internal/frontend/rest"
	"strake/internal/health"
	"strake/internal/host"
	"strake/internal/membership/nodes"
	"strake/internal/migrate"
	"strake/internal/object"
	"strake/internal/object/account"
	"strake/internal/object/events"
	"strake/internal/object/quota"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/internal/partition/router"
	"strake/internal/partition/server"
	"strake/internal/rpc"
	"strake/internal/stream/client"
	streammanager "strake/internal/stream/manager"
)

// addMonitor has the node probe its peers, and answer their probes. Coordinators serve no requests, and take no part.
func (p *process) addMonitor() error {
	takesPart, exitPort := p.config.Has(admin.Extent) || p.config.Has(admin.Partition) || p.config.Has(admin.Frontend), 0
	if takesPart {
		exitPort = p.platform.OpenExitPort(p.config.Network.Listen)
	}
	p.monitor = health.NewMonitor(health.Config{
		Self: p.self, Endpoint: p.endpoint, Leader: p.leader, Overloaded: p.platform.Overloaded(), Backlog: p.platform.SchedulingDelay(),
		Stolen: p.platform.Stolen(), SpareProcessors: p.platform.IdleProcessors(), ServesClients: p.config.Has(admin.Frontend),
		LinkTraffic: p.platform.LinkTraffic(p.config.Network.Host),
		RestAfter:   health.DefaultRestAfter, ExitPort: exitPort, AwaitExit: host.AwaitExit,
	})
	p.sources.Clock = p.endpoint.Clock()
	p.parts = append(p.parts, part{name: "clock watch", run: infallible(func(ctx context.Context) { health.WatchClock(ctx, p.endpoint, p.log) })})
	if takesPart {
		p.parts = append(p.parts, part{name: "health monitor", run: infallible(p.monitor.Run)})
	}
	return nil
}

// addServing adds the roles that use streams, which share one client.
func (p *process) addServing() error {
	if !p.config.Has(admin.Partition) && !p.config.Has(admin.Frontend) {
		return nil
	}
	streams := client.New(client.Config{
		Self: p.self, Endpoint: p.endpoint, Leader: p.leader, Health: p.monitor, Window: p.window,
		DecodeBytes: p.config.memoryBudget() / decodeDivisor, Log: p.log.With("role", "stream-client"),
	})
	p.sources.Streams = streams.Stats
	p.parts = append(p.parts, part{"stream client", infallible(streams.Run), waitingUntil(streams.Informed, "the stream manager has not answered it")})
	routes := router.New(router.Config{
		Endpoint: p.endpoint, Leader: p.leader, Health: p.monitor, NoForwarding: p.outside.noForwarding, Log: p.log.With("role", admin.Frontend),
		WallClock: p.outside.wallClock,
	})
	if p.config.Has(admin.Partition) {
		p.addPartitionServer(streams, routes)
	}
	if p.config.Has(admin.Frontend) {
		return p.addFrontend(streams, routes)
	}
	p.parts = append(p.parts, part{name: "router", run: infallible(routes.Run)}) // By the time that it needs a map, no coordinator may lead.
	return nil
}

// addPartitionServer takes the router through which the server delivers events, and keeps quotas without a leader.
func (p *process) addPartitionServer(streams *client.Client, executor *router.Router) {
	delivery := events.New(events.Config{Executor: executor, Dial: p.platform.DialOutside, Log: p.log.With("role", "events")})
	p.sources.Events = delivery.Stats
	p.parts = append(p.parts, part{name: "delivery of events", run: infallible(delivery.Run)})
	application := object.Application(executor)
	application.Consumers = delivery.Consumers()
	courier := site.NewCourier(p.platform.DialOutside, p.format)
	p.parts = append(p.parts, part{name: "courier", run: infallible(courier.Run)})
	application.Consumers[partition.ReplicaChannel] = site.NewShipper(executor, streams, courier).Consumer()
	application.Commands = append(application.Commands, migrate.Commands()...)
	fallback := backup.NewHaltWatcher(p.endpoint, p.leader, executor, p.log.With("role", admin.Partition))
	p.parts = append(p.parts, part{name: "fallback of backups", run: infallible(fallback.Run)})
	application.HeldUp = fallback.HeldUp
	s := server.New(server.Config{
		Self: p.self, Endpoint: p.endpoint, Format: p.format, Leader: p.leader, Streams: streams, Application: application,
		Admission: p.admission, Health: p.monitor, MemoryBytes: p.config.serverMemory(), WallClock: p.outside.wallClock,
		Synchronised: p.outside.synchronised, Uptime: p.outside.uptime,
		Log:            p.log.With("role", admin.Partition),
		IdleProcessors: p.platform.IdleProcessors(), ServesClients: p.config.Has(admin.Frontend),
	})
	p.sources.Server, p.cedeMemory = s.Stats, s.CedeMemory
	p.parts = append(p.parts, part{"partition server", infallible(s.Run), waitingUntil(s.Ready, "the partition manager has not answered it")})
	enforcer := quota.Enforcer{Estimator: quota.Estimator{Endpoint: p.endpoint, Leader: p.leader}, Executor: executor, Log: p.log.With("role", "quotas")}
	quotas := &quota.Fallback{
		Enforcer: enforcer, Has: s.Has, Routes: func() []partition.Route { return router.Routes(executor) },
		FreeCapacityBytes: func() int64 { return streams.FreeCapacityBytes() + streams.HardDisks.RoomBytes() },
		HardBytes:         streams.HardDisks.RoomBytes,
		MeasureRoom: func(ctx context.Context) (bytes int64, known, complete bool) {
			reports, complete := client.AskReports(ctx, streams)
			bytes, known = streammanager.FreeCapacityOf(reports)
			return bytes + streams.HardDisks.RoomBytes(), known, complete // Nothing moves there without a leader.
		},
	}
	p.parts = append(p.parts, part{name: "enforcer's fallback", run: infallible(quotas.Run)})
}

// handOver has the manager move this node's ranges elsewhere, which spares their
// clients a failover. Whatever has not moved in time fails over as usual.
func (p *process) handOver(ctx context.Context) {
	if p.sources.Server == nil || p.sources.Server().Ranges == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if _, err := partition.Drain.Call(ctx, p.leader, partition.DrainRequest{Server: p.self.ID, UntilRestart: true}); err != nil {
		p.log.Info("not all ranges were handed over", "error", err)
	}
}

func (p *process) addFrontend(streams *client.Client, routes *router.Router) error {
	log := p.log.With("role", admin.Frontend)
	(&backup.Worker{Streams: streams, Executor: routes, Requests: p.countRequests}).Serve(p.endpoint)
	config := frontend.Config{
		Executor: routes, Format: p.format, Clock: p.endpoint.Clock(), Streams: streams, Encrypted: streams.Encrypted, Admission: p.admission,
		TLS: p.admission.Handshakes(p.publicTLS, admission.Anonymous), MemoryBytes: p.config.serverMemory(), BlobHosts: p.config.BlobHosts, AccessLog: p.accessLog, Log: log,
	}
	config.AskBlobHosts = func(ctx context.Context) ([]string, error) {
		return nodes.ListBlobHosts.Call(ctx, p.leader, rpc.None{})
	}
	proxies, err := rest.ParseTrustedProxies(p.config.TrustedProxies)
	if err != nil {
		return err
	}
	config.TrustedProxies, config.Spans = proxies, p.spans
	for _, a := range p.config.Accounts {
		decoded, err := a.decode()
		if err != nil {
			return err
		}
		config.Accounts = append(config.Accounts, decoded)
	}
	configured, checkConfigured := p.addConfiguredAccounts(routes, config.Accounts)
	config.CheckAccounts = checkConfigured
	config.AskDecision = func(ctx context.Context) (account.Decision, error) {
		return account.AskDecision.Call(ctx, p.leader, rpc.None{})
	}
	clients := p.config.Network.ForClients()
	blob, blobErr := p.listen(clients, clients.BlobPort)
	queue, queueErr := p.listen(clients, clients.QueuePort)
	table, tableErr := p.listen(clients, clients.TablePort)
	if err := cmp.Or(blobErr, queueErr, tableErr); err != nil {
		return err
	}
	f := frontend.New(config)
	account.ServeFrontend(p.endpoint, configured, f.ReloadAccounts, f.StoreKeyUse)
	admin.ServeTraffic(p.endpoint, f.Meter())
	p.sources.Router, p.sources.Traffic, p.traffic = routes.Stats, f.Meter().Totals, f.Stats
	serve := func(ctx context.Context) error {
		if err := p.awaitMigration(ctx); err != nil {
			return err
		}
		return f.Serve(ctx, frontend.Listeners{Blob: blob, Queue: queue, Table: table})
	}
	p.parts = append(p.parts,
		part{"router", infallible(routes.Run), waitingUntil(routes.Ready, "it has no range map yet")},
		part{"front-end", serve, waitingUntil(f.Ready, "it has not read the accounts yet")})
	return nil
}

// countRequests adds up those of the front-end and of the partition server.
func (p *process) countRequests() (count int64) {
	for _, service := range p.traffic() {
		count += int64(service.Requests)
	}
	if p.sources.Server != nil {
		count += p.sources.Server().Commands
	}
	return count
}

func infallible(run func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}
