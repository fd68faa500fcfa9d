// Package sites adds a second site to a chaos run. It harms the link, fails over and seeds again while the load runs,
// and interrupts each of those at a random step. The load uses both sites' front-ends, so its own checks show that a
// planned failover loses nothing. Ledgers check what the secondary shows, and what an unplanned failover keeps.
package sites

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/history"
	"strake/internal/wait"
)

const (
	// changeTimeout is how long an operator's command is run again, or a seed awaited, while faults go on.
	changeTimeout = 3 * time.Minute

	// A primary that has been deposed must freeze within freezeTime of the link's return.
	freezeTime = 15 * time.Second

	// A planned failover without faults must take less than this.
	failoverTime = 30 * time.Second
)

// Config describes two clusters that have an account of the same name, and speak plain HTTP.
type Config struct {
	Clusters [2]*admin.Client // The first is the primary at first.
	Listen   func() (net.Listener, error)
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
	Recorder *history.Recorder
	Seed     uint64
	Log      *slog.Logger
}

// Sites is two linked clusters.
type Sites struct {
	Config
	sites   [2]site.Site
	primary atomic.Int32
	link    *link
	ledgers *ledgers
	random  *rand.Rand
	stop    context.CancelFunc

	changes  int
	problems []string
}

// Begin links the clusters. The caller must call Close.
func Begin(ctx context.Context, config Config) (_ *Sites, err error) {
	s := &Sites{Config: config, link: &link{dial: config.Dial}, random: rand.New(rand.NewPCG(config.Seed, 44))}
	s.link.condition.Store(sound)
	var open context.Context
	open, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	for i := 0; i < len(s.sites) && err == nil; i++ {
		s.sites[i], err = s.reach(open, s.Clusters[i])
	}
	if err == nil {
		err = s.insist(ctx, "link", func(p site.Pair) error { return p.Link(ctx, false) })
	}
	if err == nil {
		s.ledgers, err = newLedgers(ctx, s)
	}
	if err != nil {
		s.Close()
	}
	return s, err
}

// reach describes a cluster as a site that the other reaches only through the link.
func (s *Sites) reach(ctx context.Context, c *admin.Client) (site.Site, error) {
	accounts, err := c.Accounts(ctx)
	if err != nil {
		return site.Site{}, err
	}
	var frontends []string
	for _, n := range c.Cluster.With(admin.Frontend) {
		endpoint, err := url.Parse(n.Blob)
		if err != nil {
			return site.Site{}, err
		}
		frontends = append(frontends, endpoint.Host)
	}
	listener, err := s.Listen()
	if err != nil {
		return site.Site{}, err
	}
	s.link.running.Go(func() { s.link.serve(ctx, listener, frontends) })
	return site.Site{Accounts: accounts, Endpoints: []string{fmt.Sprintf("http://%s/%s", listener.Addr(), s.account())}}, nil
}

// Close ends the link's proxies.
func (s *Sites) Close() {
	s.stop()
	s.link.running.Wait()
	if s.ledgers != nil {
		s.ledgers.http.CloseIdleConnections()
	}
}

func (s *Sites) account() string { return s.Clusters[0].Cluster.Account }

// Primary is the cluster that takes writes, or last did.
func (s *Sites) Primary() *admin.Client { return s.Clusters[s.primary.Load()] }

func (s *Sites) pair() site.Pair {
	primary := s.primary.Load()
	return site.Pair{Account: s.account(), From: s.sites[primary], To: s.sites[1-primary]}
}

// interrupted is the executor of an operator's command that dies as soon as it has sent so many commands.
type interrupted struct {
	partition.Executor
	left *atomic.Int64
}

var errInterrupted = errors.New("the command was interrupted")

func (e interrupted) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if e.left.Add(-1) < 0 {
		return nil, errInterrupted
	}
	return e.Executor.Execute(ctx, command, request)
}

func (e interrupted) Boundaries(within keys.Interval) [][]byte {
	return partition.Boundaries(e.Executor, within)
}

// Interrupt returns a pair whose commands all fail after the first so many.
func Interrupt(p site.Pair, commands int) site.Pair {
	left := new(atomic.Int64)
	left.Store(int64(commands))
	p.From.Accounts.Executor, p.To.Accounts.Executor = interrupted{p.From.Accounts.Executor, left}, interrupted{p.To.Accounts.Executor, left}
	return p
}

// insist runs an operator's command once with an interruption, and then until it succeeds.
func (s *Sites) insist(ctx context.Context, what string, command func(site.Pair) error) error {
	const mostCommands = 200
	s.changes++
	s.Log.Info("changing the sites", "command", what, "at", s.Recorder.Now().Round(time.Millisecond))
	_ = command(Interrupt(s.pair(), s.random.IntN(mostCommands)))
	return await(ctx, what, changeTimeout, func() error { return command(s.pair()) })
}

func await(ctx context.Context, what string, limit time.Duration, attempt func() error) error {
	for giveUp := time.Now().Add(limit); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(giveUp) || wait.Sleep(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

func (s *Sites) note(err error) (ok bool) {
	if err != nil {
		s.problems = append(s.problems, fmt.Sprintf("at %.3fs, %v", s.Recorder.Now().Seconds(), err))
	}
	return err == nil
}

// Run harms the link, fails over and seeds again until ctx ends. It finishes whatever it has begun.
func (s *Sites) Run(ctx context.Context) {
	defer s.ledgers.keep()()
	finishing := context.WithoutCancel(ctx)
	harm := func(c condition) func() error { return func() error { s.harmLink(ctx, c); return nil } }
	failOver := func() error { return s.failOver(finishing) }
	acts := []func() error{harm(cut), harm(stalled), harm(deaf), failOver, failOver, func() error { return s.seedAgain(finishing) }}
	for {
		for _, next := range s.random.Perm(len(acts)) {
			if wait.Sleep(ctx, 4*time.Second) != nil || !s.note(acts[next]()) {
				return
			}
		}
	}
}

func (s *Sites) harmLink(ctx context.Context, c condition) {
	const longest = 15 * time.Second // A sender gives up sooner, so a stalled message may come after its repeat.
	fault := history.Fault{Kind: "link-" + string(c), Begin: s.Recorder.Now()}
	s.link.condition.Store(c)
	_ = wait.Sleep(ctx, time.Duration(s.random.Int64N(int64(longest))))
	s.link.condition.Store(sound)
	fault.End = s.Recorder.Now()
	s.Recorder.Fault(fault)
}

// awaitSync returns once the secondary says that it has all that was written before the call.
func (s *Sites) awaitSync(ctx context.Context) error {
	p, since := s.pair(), time.Time{}
	return await(ctx, "waiting for the Last Sync Time", changeTimeout, func() error {
		accounts, err := account.Load(ctx, p.From.Accounts.Executor, account.Snapshot{})
		if err != nil {
			return err
		}
		if since.IsZero() {
			since = accounts.AsOf()
		}
		progress, err := site.ReadProgress(ctx, p.To.Accounts.Executor, p.Account, accounts.LinkOf(p.Account).Site.Term)
		if err == nil && progress.LastSync.Time().Before(since) {
			return fmt.Errorf("it is still %+v", progress)
		}
		return err
	})
}

func (s *Sites) failOver(ctx context.Context) error {
	if err := s.awaitSync(ctx); err != nil {
		return err
	}
	began := s.Recorder.Now()
	err := s.insist(ctx, "planned failover", func(p site.Pair) error { return p.FailOver(ctx) })
	s.primary.Store(1 - s.primary.Load())
	s.Recorder.Fault(history.Fault{Kind: "failover", Begin: began, End: s.Recorder.Now()})
	s.Recorder.Fault(history.Fault{Kind: "outage", Outage: true, Begin: began, End: s.Recorder.Now()})
	return err
}

func (s *Sites) seedAgain(ctx context.Context) error {
	fault := history.Fault{Kind: "seed", Begin: s.Recorder.Now()}
	err := s.insist(ctx, "unlink", func(p site.Pair) error { return p.From.Unlink(ctx, p.Account) })
	if err == nil {
		err = s.insist(ctx, "link", func(p site.Pair) error { return p.Link(ctx, true) })
	}
	fault.End = s.Recorder.Now()
	s.Recorder.Fault(fault)
	return err
}

// Drill follows Run, once the load has ended. It loses the primary, promotes the secondary, seeds the
// old primary again and fails back. So whatever is read afterwards has come through all of that.
func (s *Sites) Drill(ctx context.Context) {
	if len(s.problems) > 0 || !s.note(s.failOver(ctx)) || !s.note(s.awaitSync(ctx)) {
		return
	}
	stopWriting := s.ledgers.keep()
	_ = wait.Sleep(ctx, 5*time.Second)
	s.link.condition.Store(cut)
	_ = wait.Sleep(ctx, time.Second)
	stopWriting()
	old := s.primary.Load()
	lastSync, err := s.ledgers.lastSync(ctx, 1-old)
	if !s.note(err) || !s.note(s.insist(ctx, "unplanned failover", func(p site.Pair) error { return p.To.Seize(ctx, p.Account) })) {
		return
	}
	s.primary.Store(1 - old)
	s.link.condition.Store(sound)
	s.note(await(ctx, "waiting for the old primary to freeze", freezeTime, func() error { return s.ledgers.checkFrozen(ctx, old) }))
	s.note(s.ledgers.checkAll(ctx, 1-old, lastSync))
	if s.note(s.insist(ctx, "link", func(p site.Pair) error { return p.Link(ctx, true) })) && s.note(s.awaitSync(ctx)) {
		timed, cancel := context.WithTimeout(ctx, failoverTime)
		defer cancel()
		s.note(s.pair().FailOver(timed))
		s.primary.Store(old)
		s.note(s.ledgers.checkAll(ctx, old, lastSync))
	}
}

// Verdicts follow Drill.
func (s *Sites) Verdicts() []check.Verdict {
	return []check.Verdict{
		s.ledgers.verdict(),
		check.Judge("failovers", "each link and failover can be run again, and a deposed primary freezes", s.changes, s.problems...),
	}
}
