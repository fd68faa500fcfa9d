package window

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	ms            = time.Millisecond
	maxPieceBytes = 1 << 20
	farCallers    = 3
	runTime       = 2 * time.Second
)

var (
	write = rpc.Method{ID: 1, Name: "write", Lane: rpc.Bulk}
	read  = rpc.Method{ID: 2, Name: "read", Lane: rpc.Bulk}
	small = rpc.Method{ID: 3, Name: "small", Lane: rpc.Data}
	zeros = make([]byte, maxPieceBytes)
)

// trial is a node with a narrow link, and a peer with a disk.
type trial struct {
	linkRate        int
	latency, disk   time.Duration
	reads           bool
	classes         []admission.Class // One transfer for each.
	otherBytes      int               // Other traffic keeps this much in flight.
	farBytes        int               // Other nodes come to keep this much in flight to the peer, whose link is as narrow.
	nearPeerIsKnown bool
	jitter          time.Duration // For a part of the time, packets take this much longer.
	neverFull       bool          // The window must not find the link full.
}

// run returns the part of the link that each transfer got, the p95 of small calls, and the link's rate as the window found it.
func (tr trial) run(t *testing.T) (parts []float64, p95 time.Duration, rate int64) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		network := rpctest.NewNetwork()
		own, far := network.Endpoint(t, "own"), network.Endpoint(t, "far")
		defer own.Close()
		defer far.Close()
		network.SetLatency(func(_, _ string) time.Duration {
			const spell = 20 * ms
			if rand.NewPCG(uint64(time.Now().UnixNano()/int64(spell)), 0).Uint64()%5 < 2 {
				return tr.latency + tr.jitter
			}
			return tr.latency
		})
		network.SetBandwidth("own", tr.linkRate)
		far.Handle(small, func(call rpc.Call, _ []byte) { call.Reply(nil) })
		far.Handle(write, func(call rpc.Call, _ []byte) { time.AfterFunc(tr.disk, func() { call.Reply(nil) }) })
		far.Handle(read, func(call rpc.Call, body []byte) {
			request := wire.NewReader(body)
			reply := zeros[:request.Uint()]
			time.AfterFunc(tr.disk, func() { call.Reply(reply) })
		})
		w, peer := New(own), own.Peer("far")
		if tr.nearPeerIsKnown {
			w.leastBase = ms / 10
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		moved := make([]atomic.Int64, len(tr.classes))
		for i, class := range tr.classes {
			running.Go(func() { tr.transfer(ctx, w.Begin(class), peer, &moved[i]) })
		}
		keepInFlight := func(peer *rpc.Peer, bytes int) {
			for range bytes / MinBytes {
				running.Go(func() {
					for ctx.Err() == nil {
						_, _ = peer.Call(ctx, small, nil, zeros[:MinBytes])
					}
				})
			}
		}
		keepInFlight(peer, tr.otherBytes)
		time.Sleep(runTime)
		if tr.farBytes > 0 {
			network.SetBandwidth("far", tr.linkRate)
			for i := range farCallers {
				caller := network.Endpoint(t, fmt.Sprint("caller", i))
				defer caller.Close()
				keepInFlight(caller.Peer("far"), tr.farBytes/farCallers)
			}
			time.Sleep(runTime)
		}
		for i := range moved {
			moved[i].Store(0)
		}
		var waits []time.Duration
		began := time.Now()
		for time.Since(began) < runTime && wait.Sleep(ctx, 7*ms) == nil {
			asked := time.Now()
			_, _ = peer.Call(ctx, small, nil, nil)
			waits = append(waits, time.Since(asked))
		}
		for i := range moved {
			parts = append(parts, float64(moved[i].Load())/time.Since(began).Seconds()/float64(tr.linkRate))
		}
		stop()
		running.Wait()
		slices.Sort(waits)
		p95 = waits[len(waits)*95/100]
		var seenFull bool
		rate, seenFull = w.BytesPerSecond()
		if seenFull && tr.neverFull {
			t.Errorf("the link is taken to be full at %d bytes a second", rate)
		}
	})
	return parts, p95, rate
}

func (tr trial) transfer(ctx context.Context, transfer *Transfer, peer *rpc.Peer, moved *atomic.Int64) {
	defer transfer.End()
	for ctx.Err() == nil {
		var err error
		bytes := min(transfer.Allowance(), maxPieceBytes)
		piece := transfer.send(bytes, !tr.reads, []*rpc.Peer{peer})
		if tr.reads {
			_, err = peer.Call(ctx, read, wire.AppendUint(nil, uint64(bytes)), nil)
		} else {
			_, err = peer.Call(ctx, write, nil, zeros[:bytes])
		}
		piece.Done(err)
		moved.Add(bytes)
	}
}

func TestTransfersUseTheLinkAndLeaveItsQueueShort(t *testing.T) {
	flush, repairs := []admission.Class{admission.Flush}, slices.Repeat([]admission.Class{admission.Repair}, 4)
	for name, tc := range map[string]struct {
		trial
		leastPart float64
	}{
		"a flush":            {trial{linkRate: 5 << 20, latency: ms, classes: flush}, 0.6},
		"on a wider link":    {trial{linkRate: 50 << 20, latency: ms / 10, classes: flush}, 0.9},
		"repairs":            {trial{linkRate: 20 << 20, latency: ms, reads: true, classes: repairs}, 0.9},
		"to a peer far away": {trial{linkRate: 20 << 20, latency: 15 * ms, classes: flush, nearPeerIsKnown: true}, 0.1},
	} {
		parts, p95, rate := tc.run(t)
		var used float64
		for _, part := range parts {
			used += part
		}
		queued, known := p95-2*tc.latency, float64(rate)/float64(tc.linkRate)
		t.Logf("%s: %.2f of the link is used, and %.2f known; small calls wait %v", name, used, known, queued)
		if used < tc.leastPart || queued > 3*TargetDelay || known < tc.leastPart || known > 1.5 {
			t.Errorf("%s: out of bounds", name)
		}
	}
}

func TestASlowDiskIsNotTakenForAFullLink(t *testing.T) {
	const linkRate, disk = 1 << 30, 100 * ms
	parts, _, _ := trial{linkRate: linkRate, latency: ms / 10, disk: disk, classes: []admission.Class{admission.Flush}}.run(t)
	if pieceBytes := parts[0] * linkRate * disk.Seconds(); pieceBytes < 0.9*maxPieceBytes {
		t.Errorf("pieces have %.0f bytes", pieceBytes)
	}
}

func TestJitterIsNotTakenForAFullLink(t *testing.T) {
	const linkRate = 200 << 20
	parts, _, rate := trial{linkRate: linkRate, latency: ms / 2, jitter: 15 * ms, disk: 20 * ms, classes: []admission.Class{admission.Flush}}.run(t)
	if flushed := parts[0] * linkRate; flushed < 15<<20 || rate < linkRate/4 {
		t.Errorf("a flush moves %.0f bytes a second, and the link is taken to carry %d", flushed, rate)
	}
}

func TestADiskThatAnswersBetweenTwoPingsIsNotTakenForAFullLink(t *testing.T) {
	const linkRate, disk = 4 << 30, pingInterval - ms/2
	trial{linkRate: linkRate, latency: ms / 100, disk: disk, classes: []admission.Class{admission.Flush}, neverFull: true}.run(t)
}

func TestAWindowThatIsNotUsedShrinksToItsFirstSize(t *testing.T) {
	for idle, want := range map[time.Duration]int64{ms: maxBytes, 2 * time.Second: maxBytes / 4, time.Hour: firstBytes} {
		c := control{bytes: maxBytes}
		if c.rest(idle); c.bytes != want {
			t.Errorf("after %v it has %d bytes", idle, c.bytes)
		}
	}
}

func TestAFlushKeepsItsShare(t *testing.T) {
	classes := []admission.Class{admission.Flush, admission.Compaction, admission.Repair}
	for otherBytes, leastPart := range map[int]float64{0: 0.5, 1 << 20: 0.25} {
		parts, _, _ := trial{linkRate: 20 << 20, latency: ms / 2, classes: classes, otherBytes: otherBytes}.run(t)
		t.Logf("beside %d bytes of other traffic, the parts of the link are %.3f", otherBytes, parts)
		if parts[0] < leastPart || slices.Min(parts) == 0 {
			t.Errorf("the flush is due %.2f, and the others something", leastPart)
		}
	}
}

func TestFlushesShareAThirdOfTheTrafficOnlyWithEachOther(t *testing.T) {
	const inFlight = 6 << 20
	for flushes := range int64(3) {
		w := New(nil)
		w.control.traffic, w.control.roundTrip = movingRate{bytes: inFlight, seconds: 1}, time.Second
		flush := w.Begin(admission.Flush)
		for range flushes {
			w.Begin(admission.Flush)
		}
		for range 4 {
			w.Begin(admission.Compaction)
			w.Begin(admission.Repair)
			w.Begin(admission.Flush).End()
		}
		if got, want := flush.Allowance(), inFlight/3/(1+flushes); got != want {
			t.Errorf("beside %d other flushes it may have %d bytes in flight, want %d", flushes, got, want)
		}
	}
}

func TestATransferThatRequestsWaitForDoesNotYieldToABusyPeer(t *testing.T) {
	for leastPart, classes := range map[float64][]admission.Class{0.4: {admission.Command}, 0.35: {admission.Command, admission.Flush, admission.Flush}} {
		parts, _, _ := trial{linkRate: 4 << 20, latency: ms / 2, classes: classes, farBytes: 96 << 10}.run(t)
		if parts[0] < leastPart || slices.Min(parts) == 0 {
			t.Errorf("the parts of the peer's link are %.2f", parts)
		}
	}
}

func TestWhatAnAwaitedTransferMayHaveInFlight(t *testing.T) {
	for name, tc := range map[string]struct {
		sample
		transfers, want int64
	}{
		"a part of the peak":         {sample{inFlight: 100_000, roundTrip: 50 * ms}, 1, 150_000},
		"two share that":             {sample{inFlight: 100_000, roundTrip: 50 * ms}, 2, 75_000},
		"it at most doubles":         {sample{inFlight: 20_000, roundTrip: 50 * ms}, 1, 40_000},
		"it is bounded":              {sample{inFlight: 200_000, roundTrip: 100 * ms}, 1, blamelessBytes},
		"a narrowed link shrinks it": {sample{inFlight: 80_000, roundTrip: 400 * ms}, 1, 40_000},
	} {
		if got := (peak{bytesPerSecond: 4e6}).awaitedBytes(tc.sample, tc.transfers); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

// The last piece of a table may be a few bytes. Logs are bounded by the rate, which stays too high until the link is seen to be full.
func TestAShortPieceBehindOneThatHasCrossedDoesNotInflateTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, longBytes = 4 << 20, 64 << 10
		defer time.Sleep(time.Minute)
		network := rpctest.NewNetwork()
		own, far := network.Endpoint(t, "own"), network.Endpoint(t, "far")
		defer own.Close()
		defer far.Close()
		network.SetBandwidth("own", linkRate)
		far.Handle(write, func(call rpc.Call, _ []byte) { call.Reply(nil) })
		w, peer := New(own), own.Peer("far")
		transfer := w.Begin(admission.Flush)
		defer transfer.End()
		send := func(bytes int64) {
			piece := transfer.SendOut(bytes, peer)
			_, err := peer.Call(t.Context(), write, nil, zeros[:bytes])
			piece.Done(err)
		}
		send(1) // It connects.
		go send(longBytes)
		time.Sleep(time.Second*longBytes/linkRate - ms)
		send(40)
		if rate, _ := w.BytesPerSecond(); rate > 2*linkRate || rate < linkRate/2 {
			t.Errorf("the link is taken to carry %d bytes a second", rate)
		}
	})
}
