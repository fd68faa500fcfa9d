package client

import (
	"context"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/coordinator/coordinatortest"
	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/extent"
	"strake/internal/stream/keyring"
	"strake/internal/stream/manager"
)

const (
	managerAddr = "manager"
	storySet    = 1

	hopLatency  = 100 * time.Microsecond
	syncLatency = 500 * time.Microsecond
)

var quiet = slog.New(slog.DiscardHandler)

// cluster is a stream layer in virtual time, which stories harm.
type cluster struct {
	*testing.T
	ctx     context.Context
	network *rpctest.Network
	streams *manager.Manager
	nodes   map[string]*machine
	harmed  map[string]bool
	delays  sync.Map // What a node adds to all that it sends.
}

// machine runs an extent node and a client.
type machine struct {
	disk   *disktest.Memory
	client *Client
	kill   func()
}

// countedLeader counts how often the manager has confirmed an owner.
type countedLeader struct {
	rpc.Caller
	confirmations atomic.Int64
}

func (l *countedLeader) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	reply, err := l.Caller.Call(ctx, method, head, body)
	if err == nil && method.ID == stream.Confirm.ID {
		l.confirmations.Add(1)
	}
	return reply, err
}

// unmirrored are the stories that name nodes whose choice rests on all disks being equally busy.
var unmirrored = []string{"takeover_from_a_slow_owner", "nobody_is_late_when_all_are_slow", "replay_after_a_checkpoint", "restarted_replicas"}

// masterKeysFor encrypts every cluster but those of the tests that find what to damage by its bytes.
func masterKeysFor(t *testing.T) *keyring.Masters {
	if slices.Contains([]string{"bad_blob_replicas", "TestAReadThatMustNotWaitGivesTheRightBytesOrNone"}, path.Base(t.Name())) {
		return nil
	}
	return keyring.Holding(keyring.NewMasterText())
}

func newCluster(ctx context.Context, t *testing.T) *cluster {
	c := &cluster{T: t, ctx: ctx, network: rpctest.NewNetwork(), nodes: map[string]*machine{}, harmed: map[string]bool{}}
	c.network.SetLatency(func(from, _ string) time.Duration {
		delay, _ := c.delays.LoadOrStore(from, time.Duration(0))
		return hopLatency + delay.(time.Duration)
	})
	service := manager.NewService(manager.Config{Endpoint: c.listen(ctx, managerAddr), MasterKeys: masterKeysFor(t), Log: quiet, NoMirror: slices.Contains(unmirrored, path.Base(t.Name()))})
	streams, err := service.Standby().Lead(new(coordinatortest.Memory).Begin(ctx))
	c.must(err)
	c.must(streams.Relink(nil, []stream.SetID{storySet}))
	c.streams = streams
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	c.must(err)
	return d
}

func (c *cluster) listen(ctx context.Context, addr string) *rpc.Endpoint {
	endpoint := c.network.Endpoint(c, addr)
	context.AfterFunc(ctx, endpoint.Close)
	return endpoint
}

func (c *cluster) start(name string, disk *disktest.Memory) {
	ctx, stop := context.WithCancel(c.ctx)
	self, endpoint := rpc.Node{ID: name, Rack: name, Addr: name}, c.listen(ctx, name)
	disk.SetLatency(syncLatency)
	fs, err := disk.Mount()
	c.must(err)
	leader := endpoint.Peer(managerAddr)
	node, err := extent.Open(extent.Config{Self: self, Disks: []extent.Disk{{FS: fs}}, Endpoint: endpoint, Leader: leader, LogCacheBytes: 1 << 20, Log: quiet})
	c.must(err)
	client := New(Config{Self: self, Endpoint: endpoint, Leader: &countedLeader{Caller: leader}, Log: quiet})
	go node.Run(ctx)
	go client.Run(ctx)
	c.nodes[name] = &machine{disk, client, func() { endpoint.Close(); stop() }}
}

// do carries out the commands that concern no owner.
func (c *cluster) do(command string, words []string) {
	switch command {
	case "cluster":
		for _, name := range words {
			c.start(name, disktest.NewMemory(1))
		}
		time.Sleep(time.Second) // They all report.
	case "wait":
		time.Sleep(c.duration(words[0]))
	case "heal":
		c.network.Heal()
		c.delays.Clear()
		clear(c.harmed)
		for _, node := range c.nodes {
			node.disk.SetLatency(syncLatency)
		}
	case "cut":
		for _, to := range words[1:] {
			c.network.Cut(words[0], to)
		}
	case "slow-disk", "delay":
		for _, node := range words[:len(words)-1] {
			c.harm(command, node, c.duration(words[len(words)-1]))
		}
	default:
		for _, node := range words {
			c.harm(command, node, 0)
		}
	}
}

func (c *cluster) harm(how, node string, by time.Duration) {
	c.harmed[node] = true
	switch how {
	case "slow-disk":
		c.nodes[node].disk.SetLatency(by)
	case "cold-disk":
		c.nodes[node].disk.SetCold(true)
	case "delay":
		c.delays.Store(node, by)
	case "stall":
		c.network.Isolate(node)
	case "kill":
		c.nodes[node].kill()
	case "restart":
		c.nodes[node].disk.Crash()
		c.nodes[node].kill()
		c.start(node, c.nodes[node].disk)
	default:
		c.Fatalf("there is no command %q", how)
	}
}

// Write is Rewrite for one payload.
func (w *BlobWriter) Write(ctx context.Context, payload []byte) (stream.Span, error) {
	spans, err := w.Rewrite(ctx, [][]byte{payload}, false)
	if err != nil {
		return stream.Span{}, err
	}
	return spans[0], nil
}
