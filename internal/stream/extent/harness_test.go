package extent

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk"
	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/wire"
)

var (
	quiet = slog.New(slog.DiscardHandler)

	// No segment is retained, so every log that lasts is spilled.
	smallLimits = Limits{RetainedShare: 1, MinSegmentBytes: 16 << 10, MaxSegmentBytes: 64 << 10, JournalBytes: 512 << 10, JournalAge: 5 * time.Second, ReserveBytes: 64 << 10}
	bothPaths   = map[string]stream.Kind{"log": stream.Log, "file": stream.Blobs}
)

// rig is a node on a simulated disk, with the test as its manager and its writers.
type rig struct {
	t        *testing.T
	self     rpc.Node
	disk     *disktest.Memory
	tree     disk.FS // As the running node has it.
	endpoint *rpc.Endpoint
	random   *rand.Rand
	limits   Limits
	wrap     func(disk.FS) disk.FS // If it is set, the next start puts it between the node and the disk.
	node     *Node
	stop     func() // Stops the node, if it runs, with the power still on.

	mu        sync.Mutex
	heartbeat stream.NodeReport
}

func newRig(t *testing.T, network *rpctest.Network, id string, seed uint64) *rig {
	r := &rig{
		t:        t,
		limits:   smallLimits,
		self:     rpc.Node{ID: id, Rack: id, Addr: id},
		disk:     disktest.NewMemory(seed),
		endpoint: network.Endpoint(t, id),
		random:   rand.New(rand.NewPCG(seed, 1)),
	}
	r.start()
	t.Cleanup(func() { r.stop() })
	return r
}

// withRig runs test in virtual time.
func withRig(t *testing.T, seed uint64, test func(r *rig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(newRig(t, rpctest.NewNetwork(), "a", seed)) })
}

// onBothPaths runs test for a log and for a file, each as extent 1 of a new node.
func onBothPaths(t *testing.T, test func(r *rig)) {
	for name, kind := range bothPaths {
		t.Run(name, func(t *testing.T) {
			withRig(t, 1, func(r *rig) {
				r.create(kind, 1)
				test(r)
			})
		})
	}
}

func (r *rig) start() {
	r.t.Helper()
	tree, err := r.disk.Mount()
	r.ok(err)
	if r.wrap != nil {
		tree = r.wrap(tree)
	}
	node, err := Open(Config{Self: r.self, Disks: []Disk{{FS: tree}}, Endpoint: r.endpoint, Leader: r, Log: quiet, ProcessIncarnation: r.random.Uint64(), Limits: r.limits})
	r.ok(err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = node.Run(ctx) })
	r.tree, r.node, r.stop = tree, node, func() {
		cancel()
		running.Wait()
		_ = tree.Close() // A crash has done so already.
	}
}

func (r *rig) crashAndRestart() {
	r.t.Helper()
	r.disk.Crash()
	r.stop()
	r.start()
}

// tamper changes the files while the node is stopped.
func (r *rig) tamper(change func(disk.FS)) {
	r.t.Helper()
	r.stop()
	tree, err := r.disk.Mount()
	r.ok(err)
	change(tree)
	r.ok(tree.Close())
	r.start()
}

// Call takes heartbeats, as the leader would.
func (r *rig) Call(_ context.Context, _ rpc.Method, _, body []byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heartbeat = stream.NodeReport{}
	return wire.Marshal(stream.NodeOrders{}), wire.Unmarshal(body, &r.heartbeat)
}

func (r *rig) nextHeartbeat() stream.NodeReport {
	time.Sleep(stream.HeartbeatInterval)
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heartbeat
}

func (r *rig) ok(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) wantCode(what string, err error, want rpc.Code) {
	r.t.Helper()
	if rpc.CodeOf(err) != want {
		r.t.Fatalf("%s gave %v (code %d), want code %d", what, err, rpc.CodeOf(err), want)
	}
}

func (r *rig) peer() *rpc.Peer { return r.endpoint.Peer(r.self.Addr) }

func try[Request, Response any](r *rig, p rpc.Procedure[Request, Response], request Request) error {
	_, err := p.Call(context.Background(), r.peer(), request)
	return err
}

func call[Request, Response any](r *rig, p rpc.Procedure[Request, Response], request Request) Response {
	r.t.Helper()
	response, err := p.Call(context.Background(), r.peer(), request)
	r.ok(err)
	return response
}

func (r *rig) create(kind stream.Kind, ids ...stream.ExtentID) {
	r.t.Helper()
	call(r, stream.Create, stream.CreateRequest{Kind: kind, Extents: ids})
}

func (r *rig) fence(id stream.ExtentID) stream.FenceReport {
	r.t.Helper()
	return call(r, stream.Fence, stream.FenceRequest{Extents: []stream.ExtentID{id}})[0]
}

func (r *rig) wantFence(id stream.ExtentID, standing stream.Standing, length int) {
	r.t.Helper()
	if got := r.fence(id); got.Standing != standing || got.Length != int64(length) {
		r.t.Fatalf("the fence gave %+v, want standing %d and length %d", got, standing, length)
	}
}

func (r *rig) seal(id stream.ExtentID, length int) (complete bool) {
	r.t.Helper()
	return len(call(r, stream.Settle, stream.SettleRequest{Seal: []stream.Seal{{Extent: id, Length: int64(length)}}}).Incomplete) == 0
}

func (r *rig) delete(ids ...stream.ExtentID) {
	r.t.Helper()
	call(r, stream.Settle, stream.SettleRequest{Delete: ids})
}

func (r *rig) inspect(id stream.ExtentID) stream.Inspection {
	r.t.Helper()
	return call(r, stream.Inspect, []stream.ExtentID{id})[0]
}

// payload makes the blocks of a random payload, for an offset in an extent.
func (r *rig) payload(id stream.ExtentID, offset, size int) []byte {
	var seed [32]byte
	copy(seed[:], wire.AppendUint(nil, r.random.Uint64()))
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(payload) // It never fails.
	return stream.AppendBlocks(nil, payload, stream.Position{Extent: id, Offset: int64(offset)})
}

func (r *rig) send(id stream.ExtentID, offset int, blocks []byte) <-chan error {
	answered := make(chan error, 1)
	head := stream.AppendHeader{Extent: id, Offset: int64(offset)}.AppendTo(nil)
	r.peer().Send(stream.Append, head, blocks, func(_ rpc.Reply, err error) { answered <- err })
	return answered
}

// grow appends payloads of the given sizes, one at a time, to an extent that holds stored.
func (r *rig) grow(id stream.ExtentID, stored []byte, sizes ...int) []byte {
	r.t.Helper()
	for _, size := range sizes {
		blocks := r.payload(id, len(stored), size)
		r.ok(<-r.send(id, len(stored), blocks))
		stored = append(stored, blocks...)
	}
	return stored
}

func (r *rig) read(id stream.ExtentID, offset, length int) ([]byte, error) {
	request := stream.ReadRequest{Extent: id, Offset: int64(offset), Length: int64(length)}
	return r.peer().Call(context.Background(), stream.Read, request.AppendTo(nil), nil)
}

func (r *rig) wantStored(id stream.ExtentID, want []byte) {
	r.t.Helper()
	from := r.random.IntN(len(want) + 1)
	for _, span := range [][2]int{{0, len(want)}, {from, from + r.random.IntN(len(want)-from+1)}} {
		got, err := r.read(id, span[0], span[1]-span[0])
		if err != nil || !bytes.Equal(got, want[span[0]:span[1]]) {
			r.t.Fatalf("extent %d has the wrong bytes in %v (error: %v)", id, span, err)
		}
	}
}

// corrupt flips a bit in the one place on the disk that holds these bytes, or near it.
func corrupt(t *testing.T, tree disk.FS, needle []byte, shift int) {
	t.Helper()
	for name, content := range allFiles(t, tree) {
		if at := bytes.Index(content, needle); at >= 0 {
			overwrite(t, tree, name, at+shift, []byte{content[at+shift] ^ 1})
			return
		}
	}
	t.Fatal("the bytes are not on the disk")
}

func overwrite(t *testing.T, tree disk.FS, name string, at int, p []byte) {
	t.Helper()
	file, err := tree.Open(name)
	if err == nil {
		_, err = file.WriteAt(p, int64(at))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func allFiles(t *testing.T, tree disk.FS) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	for _, dir := range []string{filesDir, "journal"} {
		entries, err := tree.List(dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			name, content := dir+"/"+entry.Name, make([]byte, entry.Size)
			if file, err := tree.Open(name); err != nil || !file.ReadCached(content, 0) {
				t.Fatalf("cannot read %s: %v", name, err)
			}
			files[name] = content
		}
	}
	return files
}
