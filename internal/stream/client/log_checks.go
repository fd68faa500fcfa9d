package client

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// checks guards reads without a clock. The reads of all a client's logs wait for
// the next round, which is one message to each node of the crew.
type checks struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []checkedRead
}

type checkedRead struct {
	log  *Log
	done func(error)
}

// WhenChecked is WhenConfirmed, sharing its messages with other logs.
func (l *Log) WhenChecked(done func(error)) {
	cs := &l.set.client.checks
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting = append(cs.waiting, checkedRead{l, done}); len(cs.waiting) == 1 {
		signal(cs.wake)
	}
}

func (c *Client) runChecks(ctx context.Context) {
	cs := &c.checks
	patience := time.NewTimer(maxRoundWait)
	defer patience.Stop()
	for {
		select {
		case <-cs.wake:
		case <-ctx.Done():
			return
		}
		runtime.Gosched()
		cs.mu.Lock()
		reads := cs.waiting
		cs.waiting = nil
		cs.mu.Unlock()

		finished := check(reads)
		patience.Reset(maxRoundWait)
		select {
		case <-finished:
			patience.Stop()
		case <-patience.C:
		}
	}
}

// check leaves each log to confirm by itself if any node refuses or is late.
func check(reads []checkedRead) <-chan struct{} {
	asked := map[*rpc.Peer][]stream.ExtentID{}
	reads = slices.DeleteFunc(reads, func(read checkedRead) bool {
		read.log.mu.Lock()
		t := read.log.tail
		usable := !read.log.closed && t != nil && !t.slow
		read.log.mu.Unlock()
		if !usable {
			read.log.WhenConfirmed(read.done)
			return true
		}
		for _, r := range t.replicas {
			if !slices.Contains(asked[r.peer], t.extent.ID) {
				asked[r.peer] = append(asked[r.peer], t.extent.ID)
			}
		}
		return false
	})
	finished := make(chan struct{})
	var once sync.Once
	end := func(passed bool) {
		once.Do(func() {
			close(finished)
			for _, read := range reads {
				if passed {
					read.done(nil)
				} else {
					read.log.WhenConfirmed(read.done)
				}
			}
		})
	}
	late := time.AfterFunc(lateAfter, func() { end(false) })
	var outstanding atomic.Int32
	outstanding.Store(int32(len(asked)))
	for peer, ids := range asked {
		request := wire.AppendUint(make([]byte, 0, 32), uint64(len(ids)))
		for _, id := range ids {
			request = wire.AppendUint(request, uint64(id))
		}
		peer.Send(stream.Check, request, nil, func(_ rpc.Reply, err error) {
			if err != nil || outstanding.Add(-1) == 0 {
				late.Stop()
				end(err == nil)
			}
		})
	}
	return finished
}
