package harness

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator/etcd"
	"strake/internal/disk"
	"strake/internal/disk/disktest"
	"strake/internal/loop"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/test/must"
)

// machine is what outlasts a node's processes.
type machine struct {
	admin.Node
	cluster    *Cluster
	configFile string
	disk, hard *disktest.Memory
	bootedAt   time.Time
	process    *process // The latest, or nil.
}

const hardDiskDir = "hard"

func newMachine(c *Cluster, n admin.Node, configFile string, seed uint64) *machine {
	const diskBytes = 100 << 30
	m := &machine{Node: n, cluster: c, configFile: configFile, disk: disktest.NewMemory(seed), bootedAt: time.Now()}
	m.disk.SetCapacity(diskBytes)
	m.disk.SetLatency(latency)
	m.hard = disktest.NewMemory(^seed)
	m.hard.SetCapacity(diskBytes)
	m.hard.SetLatency(8 * time.Millisecond)
	return m
}

func (m *machine) start() {
	if p := m.process; p != nil {
		if p.alive() {
			return
		}
		<-p.exited // It may still be writing a label.
	}
	p := &process{machine: m, bootedAt: m.bootedAt, exited: make(chan struct{}), held: map[io.Closer]bool{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	m.process = p
	config := must.Get(node.LoadConfig(m.configFile))
	go func() {
		defer close(p.exited)
		if err := node.RunOn(p.ctx, p.ctx, p, config, m.cluster.Log.With("node", m.ID)); p.alive() {
			m.cluster.t.Errorf("%s has stopped by itself: %v", m.ID, err)
		}
	}()
}

func (m *machine) kill() {
	if m.process != nil {
		m.process.kill()
	}
}

// process is one run of a node, and its node.Platform. It notes all that the node opens, as a kernel does,
// so that a kill can take it all away before the node's goroutines hear of it.
type process struct {
	machine  *machine
	bootedAt time.Time
	ctx      context.Context
	cancel   context.CancelFunc
	exited   chan struct{}

	mu   sync.Mutex
	held map[io.Closer]bool // Nil once it has been killed.
}

func (p *process) kill() {
	p.mu.Lock()
	held := p.held
	p.held = nil
	p.mu.Unlock()
	for resource := range held { // Disks come last, or the node could tell its peers that they have failed.
		if _, isDisk := resource.(disk.FS); !isDisk {
			_ = resource.Close() // The node may have closed it.
			delete(held, resource)
		}
	}
	for files := range held {
		_ = files.Close() // Likewise.
	}
	p.cancel()
}

// hold closes the resource, and fails, if the process has been killed.
func (p *process) hold(resource io.Closer) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held == nil {
		_ = resource.Close() // Nobody has used it.
		return net.ErrClosed
	}
	p.held[resource] = true
	return nil
}

func (p *process) alive() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held != nil
}

func (p *process) Network(*tls.Config) rpc.Network { return p }

func (*process) Loops() *loop.Group { return loop.New() }

func (p *process) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if !p.alive() {
		return nil, net.ErrClosed
	}
	conn, err := p.machine.cluster.Network.Host(p.machine.Addr).Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return conn, p.hold(conn)
}

// DialOutside reaches only what listens in the cluster's network in memory.
func (p *process) DialOutside(ctx context.Context, _, addr string) (net.Conn, error) {
	return p.Dial(ctx, addr)
}

func (p *process) Listen(addr string) (net.Listener, error) {
	inner, err := p.machine.cluster.Network.Host(p.machine.Addr).Listen(addr)
	if err != nil {
		return nil, err
	}
	return listener{inner, p}, p.hold(inner)
}

type listener struct {
	net.Listener
	process *process
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpctest.WithOrigin(conn), l.process.hold(conn)
}

func (p *process) OpenDisk(dir string) (disk.FS, error) {
	memory := p.machine.disk
	if filepath.Base(filepath.Dir(dir)) == hardDiskDir {
		memory = p.machine.hard
	}
	files, err := memory.Mount()
	if err != nil {
		return nil, err
	}
	return files, p.hold(files)
}

func (p *process) NewMember(config etcd.Config) (node.Member, error) {
	return newMember(config, &p.machine.cluster.store), nil
}

func (p *process) Uptime() (boot string, elapsed time.Duration) {
	return p.machine.ID + " " + p.bootedAt.String(), time.Since(p.bootedAt)
}

func (p *process) WallClock() time.Time {
	return time.Now().Add(time.Duration(p.machine.cluster.clockOffset.Load()))
}

// Computing takes no virtual time, so processors are never short.

func (*process) ClockIsSynchronised() bool             { return true }
func (*process) Overloaded() func() bool               { return func() bool { return false } }
func (*process) OpenExitPort(string) int               { return 0 }
func (*process) SchedulingDelay() func() time.Duration { return func() time.Duration { return 0 } }
func (*process) Stolen() func() float64                { return func() float64 { return 0 } }
func (*process) LinkTraffic(string) func() int64       { return nil }
func (*process) IdleProcessors() func() float64        { return func() float64 { return 1 } }
