package client

import (
	"slices"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// bulkTimeout is how long a bulk append may take before it has failed.
	bulkTimeout       = 8 * time.Second
	backgroundTimeout = time.Minute

	// maxAttempts bounds the extents that one write tries.
	maxAttempts = 4
)

// bulkAppend is a large append on its way to three replicas.
type bulkAppend struct {
	client *Client
	extent *location
	start  stream.Position
	size   int64 // As it is stored.
	class  admission.Class

	mu sync.Mutex
	tally
	lastAt  time.Duration // When the latest answer came.
	failure error
}

// asBlocks makes blocks that have no position yet.
func asBlocks(payloads ...[]byte) []byte {
	var size int64
	for _, payload := range payloads {
		size += stream.StoredBytes(int64(len(payload)))
	}
	blocks := buffer.Get(int(size))[:0]
	for _, payload := range payloads {
		blocks = stream.AppendUnplaced(blocks, payload)
	}
	return blocks
}

// sendBulk gives the result of asBlocks its position, sends it, and recycles it if that succeeds. It
// notifies ended at the first failure or the last answer. It never blocks or calls back, so a lock
// may order the calls to it.
func (c *Client) sendBulk(extent *location, offset int64, class admission.Class, blocks []byte, ended wait.Signal) *bulkAppend {
	header := stream.AppendHeader{Extent: extent.id(), Offset: offset, Class: class}
	extent.extent.Key.Place(blocks, header.Start())
	a := &bulkAppend{client: c, extent: extent, start: header.Start(), size: int64(len(blocks)), class: class, tally: tally{sentAt: c.uptime()}}
	head := header.AppendTo(nil)
	for i, replica := range extent.replicas {
		replica.peer.Send(stream.AppendBulk, head, blocks, func(_ rpc.Reply, err error) {
			if synced := a.answer(i, err); synced {
				buffer.Put(blocks)
				ended.Notify()
			} else if err != nil {
				ended.Notify()
			}
		})
	}
	return a
}

func (a *bulkAppend) answer(replica int, err error) (synced bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastAt = a.client.uptime()
	a.count(a.extent, replica, a.lastAt)
	if err != nil {
		a.failLocked(replica, err)
	}
	return a.complete() && a.failure == nil
}

func (a *bulkAppend) failLocked(replica int, err error) {
	if a.failure == nil {
		a.extent.replicas[replica].blame(err)
		a.failure = rpc.Errorf(rpc.Unavailable, "appending to extent %d on %s: %v", a.extent.id(), a.extent.replicas[replica].node, err)
	}
}

// outcome reports whether the append is over, and if so whether it failed. It fails if the last
// replica has been awaited for longer than lagAllowed. A background append waits for a healthy node, however.
func (a *bulkAppend) outcome(lagAllowed time.Duration) (over bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.client.uptime()
	for i, answered := range a.answered {
		timeout, lagging := bulkTimeout, a.answers == stream.Replicas-1 && now-a.secondAt > lagAllowed
		if inBackground(a.class) && a.extent.replicas[i].health.State() <= health.Recovering {
			timeout, lagging = backgroundTimeout, false
		}
		if !answered && (lagging || now-a.sentAt > timeout) {
			a.failLocked(i, rpc.Errorf(rpc.Unknown, "too slow"))
		}
	}
	return a.complete() || a.failure != nil, a.failure
}

// failIfStuck gives up on a last replica that is far behind the others, whatever the append's class.
// Its node may well be healthy, if only one of its disks hangs.
func (a *bulkAppend) failIfStuck() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.answers == stream.Replicas-1 && a.client.uptime()-a.secondAt > bulkTimeout {
		a.failLocked(slices.Index(a.answered[:], false), rpc.Errorf(rpc.Unknown, "too slow"))
	}
}

// isLate judges the append, and so makes suspects of the replicas that hold it up.
func (a *bulkAppend) isLate(delay, transfer time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.transfer = transfer
	return a.markIfLate(a.extent, delay, a.client.uptime())
}

// times says how long two replicas took, and how much longer the third. The first is zero if two
// have yet to answer.
func (a *bulkAppend) times() (second, lag time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.answers < stream.Replicas-1 {
		return 0, 0
	}
	return a.secondAt - a.sentAt, a.lastAt - a.secondAt
}

// end is the extent's length with the append.
func (a *bulkAppend) end() int64 { return a.start.Offset + a.size }
