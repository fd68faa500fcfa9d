package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/internal/admin/metrics"
	"strake/internal/experiment"
	"strake/internal/format"
	"strake/internal/membership/nodes"
	"strake/internal/rpc"
)

// adminClient looks at the cluster through the node's own connections.
func (p *process) adminClient() *admin.Client {
	return &admin.Client{Endpoint: p.endpoint, Leader: p.leader, Membership: p.membership}
}

// addAccessLog comes first, so that it is written out after the last request.
func (p *process) addAccessLog() (err error) {
	if p.config.AccessLog != nil {
		p.accessLog, err = accesslog.Open(*p.config.AccessLog)
		p.parts = append(p.parts, part{name: "access log", run: infallible(func(ctx context.Context) { p.accessLog.Run(ctx, p.log) })})
	}
	admin.TellCommand.Serve(p.endpoint, func(_ context.Context, c admin.Command) (rpc.None, error) {
		p.log.Info("an operator has begun a command", "operator", c.Operator, "command", c.Name, "arguments", c.Args)
		if p.accessLog != nil {
			p.accessLog.Record(&accesslog.Entry{Time: time.Now(), Operator: c.Operator, Service: "admin", Operation: c.Name, Key: c.Args})
		}
		return rpc.None{}, nil
	})
	return err
}

// addAdmin comes before the roles, so that its port answers until they have stopped.
func (p *process) addAdmin() error {
	listener, err := p.listen(p.config.Network, p.config.Network.AdminPort)
	if err != nil {
		return err
	}
	if experiment.Built {
		if err := experiment.Process.Check(experiment.Resting()); err != nil {
			return fmt.Errorf("STRAKE_SWITCHES: %w", err)
		}
		p.log.Warn("this build is for experiments", "switches_on", experiment.Resting())
		admin.ServeSwitches(p.endpoint, &experiment.Process)
	}
	p.sources.Health = p.health
	var secured *tls.Config
	if p.credentials != nil {
		p.credentials.serve(p.endpoint)
		secured = p.credentials.forAdminPort()
	}
	admin.AskHealth.Serve(p.endpoint, func(context.Context, rpc.None) (admin.Health, error) {
		health := p.health()
		if p.disks != nil && health.Waiting == "" { // This bears on the verdict, and not on a load balancer.
			health.Waiting = p.disks.unfinished()
		}
		return health, nil
	})
	p.parts = append(p.parts, part{name: "admin port", run: func(ctx context.Context) error {
		return admin.Serve(ctx, listener, admin.ServerConfig{
			Token: p.config.AdminToken, TLS: secured, Health: p.health, Log: p.log,
			Dashboard: dashboard.Handler(dashboard.FromLeader{Client: p.adminClient()}), Metrics: metrics.Handler(p.sources),
		})
	}})
	if !p.config.Has(admin.Coordinator) {
		var blobHost string
		if p.config.Has(admin.Frontend) {
			blobHost = p.config.Network.ForClients().Addr(p.config.Network.BlobPort)
		}
		self := nodes.Introduction{Node: p.self, Roles: p.config.Roles, BlobHost: blobHost}
		introduce := func(ctx context.Context) { self.Repeat(ctx, p.leader) }
		p.parts = append(p.parts, part{name: "introductions", run: infallible(introduce)})
	}
	return nil
}

func (p *process) health() admin.Health {
	health := admin.Health{ID: p.self.ID, Rack: p.self.Rack, Roles: p.config.Roles, Version: Version(), NewestFormat: format.Newest, SharedWith080: format.V8, SharedWith090: format.V9, State: p.monitor.Own()}
	health.Strained = p.monitor.TurnsClientsAway()
	health.ExposedKey, _ = p.exposedKey.Load().(string)
	scheme := "http"
	if p.credentials != nil {
		expiry, due := p.credentials.expiry()
		scheme, health.CertificateExpiry, health.CertificateDue = "https", expiry.Unix(), due.Unix()
	}
	health.Dashboard = scheme + "://" + p.config.Network.Addr(p.config.Network.AdminPort) + "/"
	if p.traffic != nil {
		health.Traffic = p.traffic()
	}
	if p.stopping.Load() {
		health.Waiting = "it is stopping"
	}
	for _, part := range p.parts {
		if part.waiting != nil && health.Waiting == "" {
			health.Waiting = part.waiting()
		}
	}
	return health
}
