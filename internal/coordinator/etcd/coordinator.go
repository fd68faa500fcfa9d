// Package etcd runs a coordinator: one member of an embedded etcd cluster, which
// gives the managers a coordinator.Term for as long as it is the Raft leader.
//
// Raft assumes that a disk never forgets. Ours may be emptied, damaged or put
// back from an old copy, and a member cannot tell that its own is old. So etcd
// never simply restarts here. Each start first obtains an image that is known to
// be complete (rejoin.go), and builds a fresh directory from it (install.go).
// Membership never changes, so a majority is always a majority of all members.
//
// Invariants:
//  1. A member votes and acknowledges only once its log holds every committed
//     entry that it may have acknowledged before it restarted.
//  2. That holds with any one disk old, whichever members stop and start. It also
//     holds with empty or damaged disks, of which a minority can be replaced
//     while the rest run.
//  3. A new cluster is founded only on an operator's command, and only if no member has data or knows of an
//     earlier incarnation. Every member must answer, but for a minority that the command names.
//     Only a rebuild gives a member the state of another incarnation than its own.
//  4. A database is believed, and copied, only if every record that its guard implies is there
//     and passes its checksum. A member that finds its own damaged stops voting, and rejoins.
//  5. A member that cannot run the managers, or whose links are bad, leads only while no other can.
//  6. Nothing of a member that has crashed runs on (crash.go).
package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/links"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	askingOthers = "asking the other coordinators for the latest state"

	// stopTimeout is how long a damaged member may take to stop, before its process starts afresh instead.
	stopTimeout = 10 * time.Second
)

// Config describes one coordinator.
type Config struct {
	ID         string // Of its member.
	Dir        string
	Memory     Memory
	Membership *coordinator.MembershipKeeper
	Endpoint   *rpc.Endpoint // Already identified with its cluster.
	RaftBind   string        // The local address behind the member's RaftAddr.
	TLS        *tls.Config   // Nil for none.
	Log        *slog.Logger

	// WrapRaft, if not nil, stands in front of the Raft port, to inject faults.
	WrapRaft func(http.Handler) http.Handler

	// StallDisk, if not nil, is called now and then with the database locked, to inject faults.
	StallDisk func(context.Context)

	// Nodes and Backlog are as in links.Config.
	Nodes   func() []string
	Backlog func() time.Duration

	// Hindrance, if not nil, says what keeps this coordinator's managers from working, if another's might.
	Hindrance func() string

	// Standby makes managers that have no state yet.
	Standby func() coordinator.Standby
}

// Coordinator is a running member, or one that is on its way to being so.
type Coordinator struct {
	config  Config
	self    coordinator.Member
	disk    disk
	exports exports
	permits permits
	port    raftPort
	links   *links.Monitor

	member       atomic.Pointer[member] // Nil until it has rejoined.
	term         atomic.Pointer[term]   // Set once the managers have started.
	waiting      atomic.Pointer[string]
	startFailure atomic.Pointer[startFailure]
	hindrance    atomic.Pointer[startFailure]

	replacing sync.Mutex // Held while the next disk is built, and before diskMu.
	received  []byte     // The pieces of a rebuild so far.

	diskMu    sync.Mutex // Held while the disk is read, or replaced and started.
	inspected *report    // Of the disk, while etcd does not run on it.
	untidy    error      // Why the disk could not be tidied. Until it has been it may be between two states, and has no say.
}

// New makes a coordinator and serves its procedures. It does nothing until Run.
func New(config Config) (*Coordinator, error) {
	membership := config.Membership.Current()
	index := membership.Index(config.ID)
	if index < 0 {
		return nil, fmt.Errorf("%s has no seat among the coordinators", config.ID)
	}
	c := &Coordinator{config: config, self: membership.Members[index], disk: disk(config.Dir), permits: permits{log: config.Log}}
	c.port = raftPort{endpoint: config.Endpoint, membership: config.Membership, memory: config.Memory, tls: config.TLS, wrap: config.WrapRaft, log: config.Log}
	if err := c.checkMember(); err != nil {
		return nil, err
	}
	c.untidy = c.tidyOwnDisk()
	c.setWaiting(askingOthers)
	c.links = links.NewMonitor(links.Config{
		ID: config.ID, Endpoint: config.Endpoint, Membership: config.Membership, Fitness: c.fitness, Nodes: config.Nodes, Backlog: config.Backlog,
		FrameBytes: func() int { return links.FrameBytes(c.self.Addr) },
	})
	coordinator.Hello.Serve(config.Endpoint, c.serveHello)
	coordinator.AllowRecovery.Serve(config.Endpoint, c.permits.serveAllowRecovery)
	coordinator.Lineage.Serve(config.Endpoint, c.serveLineage)
	coordinator.AllowFounding.Serve(config.Endpoint, c.permits.serveAllowFounding)
	coordinator.Halt.Serve(config.Endpoint, c.serveHalt)
	coordinator.Resume.Serve(config.Endpoint, c.serveResume)
	coordinator.Install.Serve(config.Endpoint, c.serveInstall)
	coordinator.Incarnation.Serve(config.Endpoint, c.serveIncarnation)
	tellOfTerm.Serve(config.Endpoint, c.serveTerm)
	askForReport.Serve(config.Endpoint, c.serveReport)
	askForImage.Serve(config.Endpoint, c.serveImage)
	askForChunk.Serve(config.Endpoint, c.exports.serveChunk)
	return c, nil
}

// Run rejoins the others and then takes part, until ctx ends or the member fails. Whenever
// its disk turns out to be damaged, or it is halted, it rejoins as if it had been restarted.
func (c *Coordinator) Run(ctx context.Context) error {
	defer c.exports.closeAll()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.links.Run(ctx)
	go watchCursors(ctx)
	for {
		if err := c.rejoin(ctx); ctx.Err() != nil && c.member.Load() == nil {
			return nil
		} else if err != nil {
			return err
		}
		m := c.member.Load()
		c.setWaiting("no leader is elected; that takes a majority of the coordinators")
		err := c.takePart(ctx, m)
		if m.leads() && err != errHalted {
			c.handOver(context.WithoutCancel(ctx), m, c.anySuccessor(context.WithoutCancel(ctx)))
		}
		if !errors.Is(err, errDamaged) && err != errHalted {
			m.stop()
			return err
		}
		if err != errHalted {
			c.config.Log.Error("this coordinator stops voting, and will copy the state from the others", "error", err)
		}
		c.discard(m)
	}
}

// discard stops a member, and leaves its disk to be inspected again.
func (c *Coordinator) discard(m *member) {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.setWaiting(askingOthers)
	c.member.Store(nil)
	c.inspected = nil
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		m.stop()
	}()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if !wait.For(ctx, stopped) {
		giveUp("it does not stop")
	}
	c.untidy = c.disk.tidy()
}

// Condition says how the coordinator is.
func (c *Coordinator) Condition() coordinator.Condition {
	condition := coordinator.Condition{ID: c.self.ID, Membership: c.config.Membership.Current(), Leading: c.leading() != nil}
	if m := c.member.Load(); m != nil {
		condition.Voting = m.hasLeader()
		condition.Recoveries = m.recoveries()
		condition.Trouble = c.trouble(m)
		condition.LinksOnly = condition.Trouble != "" && c.localTrouble(m) == ""
		if f := m.follower.Load(); f != nil {
			condition.Warm = f.warm.Load()
		}
		if stats := m.prober.stats.Load(); stats != nil {
			condition.Store = *stats
		}
	}
	if !condition.Voting {
		condition.Waiting, condition.NoPermit = *c.waiting.Load(), c.permits.recovery.held.Load() == nil
	}
	return condition
}

func (c *Coordinator) fitness() links.Fitness {
	m := c.member.Load()
	if m == nil || !m.hasLeader() {
		return links.Fitness{}
	}
	leading, f := c.leading() != nil, m.follower.Load()
	able := (leading || f != nil && f.warm.Load()) && c.localTrouble(m) == ""
	return links.Fitness{Voting: true, Leading: leading, Able: able, Disk: m.prober.diskTimes()}
}

func (c *Coordinator) leading() *term {
	if t := c.term.Load(); t != nil && t.ctx.Err() == nil {
		return t
	}
	return nil
}

func (c *Coordinator) setWaiting(reason string) { c.waiting.Store(&reason) }

// checkMember fails once another machine has been given this one's member.
func (c *Coordinator) checkMember() error {
	membership := c.config.Membership.Current()
	if index := membership.Index(c.self.ID); index < 0 || membership.Members[index].Addr != c.config.Endpoint.Addr() {
		return errors.New("this coordinator has been replaced, and must not run again")
	}
	if membership.IsVoid(c.self.ID) {
		return errors.New("this coordinator has been replaced twice, each time without knowledge of the other, so neither may run: run strake coordinator replace again")
	}
	return nil
}

func (c *Coordinator) serveHello(_ context.Context, membership coordinator.Membership) (coordinator.Condition, error) {
	if stored := c.config.Membership.Adopt(membership); len(membership.Members) > 0 { // One who only asks need not wait for the disk.
		<-stored
	}
	condition := c.Condition()
	if c.member.Load() == nil && c.diskMu.TryLock() {
		defer c.diskMu.Unlock()
		if c.inspected != nil {
			condition.Recoveries = c.inspected.Term / recoveryTerms
		}
	}
	return condition, nil
}

func (c *Coordinator) serveIncarnation(context.Context, rpc.None) (uint64, error) {
	t := c.leading()
	if t == nil {
		return 0, rpc.Errorf(rpc.NotLeader, "%s does not lead", c.self.ID)
	}
	return t.incarnation, nil
}

func (c *Coordinator) serveLineage(context.Context, rpc.None) (membership.Lineage, error) {
	t := c.leading()
	if t == nil {
		return nil, rpc.Errorf(rpc.NotLeader, "%s does not lead", c.self.ID)
	}
	return t.origin.Lineage, nil
}
