package node

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/internal/coordinator"
	"strake/internal/coordinator/etcd"
	"strake/internal/object/account"
	rangemanager "strake/internal/partition/manager"
	"strake/internal/rpc"
	"strake/internal/stream"
	streammanager "strake/internal/stream/manager"
	"strake/internal/wait"
)

const (
	// A leader that has heard from no storage node for this long may be cut off
	// from them, though not from its peers, and lets another coordinator try.
	deafAfter            = 4 * time.Second
	silenceCheckInterval = time.Second
)

func (p *process) addCoordinator() error {
	if !p.config.Has(admin.Coordinator) {
		return nil
	}
	streams := streammanager.NewService(streammanager.Config{Endpoint: p.endpoint, Log: p.log.With("role", "stream-manager")})
	ranges := rangemanager.NewService(rangemanager.Config{Endpoint: p.endpoint, WallClock: p.outside.wallClock, Log: p.log.With("role", "partition-manager")})
	recorder := dashboard.NewService(p.adminClient())
	config := etcd.Config{
		ID: p.self.ID, Dir: filepath.Join(p.config.DataDir, "coordinator"), Roster: p.roster, WrapRaft: p.outside.raft,
		Endpoint: p.endpoint, RaftBind: p.config.Network.bind(p.config.Network.RaftPort), Log: p.log.With("role", admin.Coordinator),
	}
	if t := p.config.TLS; t != nil {
		config.TLS = &etcd.TLS{Config: p.internalTLS, CAFile: t.CAFile, CertFile: t.CertFile, KeyFile: t.KeyFile}
	}
	var member *etcd.Coordinator
	config.Lead = func(term coordinator.Term) error {
		streamManager, err := streams.Start(term)
		if err != nil {
			return err
		}
		rangeManager, err := ranges.Start(term, streamManager)
		if err != nil {
			return err
		}
		recorder.Start(term, rangeManager.Status)
		go p.watchSilence(term.Context(), member)
		go p.watchQuotas(term.Context())
		return nil
	}
	member, err := etcd.New(config)
	if err != nil {
		return err
	}
	p.sources.Coordinator, p.sources.Cluster = member.Condition, recorder.Status
	p.parts = append(p.parts, part{"coordinator", member.Run, func() string { return member.Condition().Waiting }})
	return nil
}

func (p *process) watchQuotas(term context.Context) {
	account.Warden{
		Scales: account.Scales{Endpoint: p.endpoint, Leader: p.leader}, Executor: p.adminClient().Executor(term), Log: p.log.With("role", "warden"),
	}.Run(term)
}

// watchSilence deals with the two ways in which the leader may itself be the cause of nodes'
// silence: they do not know its address, or it is cut off from them.
func (p *process) watchSilence(term context.Context, member *etcd.Coordinator) {
	for wait.Sleep(term, silenceCheckInterval) == nil {
		status, err := stream.Status.Call(term, p.endpoint.Peer(p.self.Addr), rpc.None{})
		if err != nil {
			continue
		}
		p.remindOfRoster(term, status.Nodes)
		if deaf(status.Nodes) {
			p.log.Warn("no storage node has been heard from lately; handing leadership on")
			member.Abdicate()
		}
	}
}

// remindOfRoster reaches a node whose every known coordinator has been replaced.
func (p *process) remindOfRoster(ctx context.Context, nodes []stream.NodeStatus) {
	roster := p.roster.Current()
	if roster.Version <= 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	var telling sync.WaitGroup
	for _, n := range nodes {
		if n.Silence > silenceCheckInterval/2 && n.Duty != stream.Removed {
			telling.Go(func() { _, _ = coordinator.TellRoster.Call(ctx, p.endpoint.Peer(n.Node.Addr), roster) }) // Most are simply down.
		}
	}
	telling.Wait()
}

func deaf(nodes []stream.NodeStatus) bool {
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n stream.NodeStatus) bool { return n.Silence < deafAfter })
}
