package load

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Each router may send a few requests unasked. So a surge through hundreds of them first queues in the owner's link, where credit
// does not see it, and where the routers' word of their backlog and the answers to heartbeats wait too. But a request says when it
// began. If those that came in 70 ms all began within 10 ms, the range is offered seven times what reaches it. A slow or
// a stalled owner makes requests late too, but they began no closer together than usual. See journal/hot-depot.md.
const (
	// Only requests that are this late are looked at, so a sound range pays next to nothing.
	lateAfter = 20 * time.Millisecond

	// They are judged once in judgeInterval, by those that came in the last lateSpan. At most one in lateSpacing is kept.
	judgeInterval, lateSpan, lateSpacing = 10 * time.Millisecond, 200 * time.Millisecond, 150 * time.Microsecond

	// A surge has so many of them, from so many routers, over so long a time. Behind fewer routers the owner's credit shows it as soon.
	surgeRequests, surgeRouters, surgeSpan = 64, 16, 50 * time.Millisecond

	// Half of them are so late, and they began so many times faster than they came. Beyond maxExcess that cannot be measured.
	surgeDelay           = 40 * time.Millisecond
	minExcess, maxExcess = 1.3, 16

	// The routers are then held back for as long as a split takes to be ordered, and seldom, since none may come.
	holdFor, holdOnceIn = 400 * time.Millisecond, 30 * time.Second

	// usualOver is the time constant with which the usual rate follows a fall.
	usualOver = 5 * time.Second
)

// Arrival describes a request that has just reached its owner.
type Arrival struct {
	Key    []byte
	Bytes  int
	Router uint32

	// Age is its wait at the router. Transit is its time in the network, or zero if it does not say.
	Age, Transit time.Duration
}

type lateRequest struct {
	at, began     time.Duration
	router        uint32
	boundary      []byte
	count, volume int64 // The requests and bytes that have been late so far.
}

// SurgeWatch finds out within a tenth of a second that a range is offered far more than reaches it.
type SurgeWatch struct {
	transit atomic.Int64 // Of the latest request that said, if that was late.

	// routers has a bit for each whose requests have been late. Several may share one.
	routers atomic.Uint64

	holdsUntil atomic.Int64

	mu            sync.Mutex
	transitAt     time.Duration
	late          []lateRequest // A ring once it is full, with the first at oldest.
	oldest        int
	count, volume int64
	keptAt        time.Duration
	judgedAt      time.Duration

	// Requests a second. The usual rate is a report behind, since the latest may show the start of the surge.
	usual, latest float64
	reportedAt    time.Duration
	quietUntil    time.Duration
}

// Start is for a range that begins to serve. What has waited for that is no surge.
func (w *SurgeWatch) Start(now time.Duration) { w.reportedAt, w.quietUntil = now, now+2*loadWindow }

// NoteRate takes the requests a second of each report.
func (w *SurgeWatch) NoteRate(rate float64, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.usual = max(w.latest, w.usual*math.Exp(-float64(now-w.reportedAt)/float64(usualOver)))
	w.latest, w.reportedAt = rate, now
	if now-w.keptAt > lateSpan {
		w.late, w.oldest = nil, 0
	}
}

// Arrive returns a surge if this request completes the evidence of one, and otherwise nil.
func (w *SurgeWatch) Arrive(a Arrival, now time.Duration) *partition.Surge {
	if a.Age+a.Transit < lateAfter && w.transit.Load() == 0 {
		return nil
	}
	seen, bit := w.routers.Load(), uint64(1)<<(a.Router%64)
	if seen&bit == 0 {
		w.routers.Or(bit)
	}
	if bits.OnesCount64(seen) < surgeRouters/2 { // So a small cluster pays nothing under overload either.
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	late := a.Age + w.transitOf(a, now)
	if late < lateAfter || now < w.quietUntil {
		return nil
	}
	w.count, w.volume = w.count+1, w.volume+int64(a.Bytes)
	if now-w.keptAt >= lateSpacing {
		w.keep(a, now-late, now)
	}
	if len(w.late) < surgeRequests || now-w.judgedAt < judgeInterval {
		return nil
	}
	w.judgedAt = now
	surge := w.judge(now)
	if surge != nil {
		w.quietUntil = now + loadWindow
		if held := time.Duration(w.holdsUntil.Load()); held == 0 || now-held > holdOnceIn {
			w.holdsUntil.Store(int64(now + holdFor))
		}
	}
	return surge
}

// HoldsBack reports whether routers are to send as little as they may. So many still keep the
// owner busy, and the steps of the range's split then do not wait in its link behind the rest.
func (w *SurgeWatch) HoldsBack(now time.Duration) bool { return int64(now) < w.holdsUntil.Load() }

// transitOf takes a request that does not say to have been as long on its way as the last one that did.
func (w *SurgeWatch) transitOf(a Arrival, now time.Duration) time.Duration {
	switch {
	case a.Transit >= lateAfter:
		w.transit.Store(int64(a.Transit))
		w.transitAt = now
	case a.Transit > 0 || now-w.transitAt > surgeSpan:
		w.transit.Store(0)
	}
	return max(a.Transit, time.Duration(w.transit.Load()))
}

func (w *SurgeWatch) keep(a Arrival, began, now time.Duration) {
	if len(w.late) < maxSamples {
		w.late = append(w.late, lateRequest{})
	} else {
		w.oldest = (w.oldest + 1) % maxSamples
	}
	slot := &w.late[(w.oldest+len(w.late)-1)%len(w.late)]
	*slot = lateRequest{now, began, a.Router, append(slot.boundary[:0], keys.Shorten(keys.Boundary(a.Key), maxSampleBytes)...), w.count, w.volume}
	w.keptAt = now
}

func (w *SurgeWatch) judge(now time.Duration) *partition.Surge {
	var recent []*lateRequest // Oldest first.
	var began, delays []time.Duration
	var routers []uint32
	for i := range w.late {
		if r := &w.late[(w.oldest+i)%len(w.late)]; now-r.at <= lateSpan {
			recent, began, delays = append(recent, r), append(began, r.began), append(delays, r.at-r.began)
			if len(routers) < surgeRouters && !slices.Contains(routers, r.router) {
				routers = append(routers, r.router)
			}
		}
	}
	n := len(recent)
	if n < surgeRequests || len(routers) < surgeRouters || recent[n-1].at-recent[0].at < surgeSpan {
		return nil
	}
	// The middle half leaves out the routers whose reading of the clock is poor, and the requests that were late by chance before the surge.
	slices.Sort(began)
	slices.Sort(delays)
	first, last := recent[n/4], recent[3*n/4]
	cameIn := last.at - first.at
	excess := float64(cameIn) / float64(max(began[3*n/4]-began[n/4], cameIn/maxExcess))
	rate, volume := float64(last.count-first.count)/cameIn.Seconds(), float64(last.volume-first.volume)/cameIn.Seconds()
	if delays[n/2] < surgeDelay || excess < minExcess || rate < w.usual || excess*rate <= surgeFactor*w.usual {
		return nil
	}
	surge := &partition.Surge{
		Excess: excess, Delay: delays[n/2], RequestsPerSecond: rate, BytesPerSecond: volume, Load: rate*RequestCost.Seconds() + volume*byteCost.Seconds(),
	}
	for i, bytesLeft := n-1, maxReportedSampleBytes; i >= 0 && bytesLeft > 0; i-- {
		surge.Samples, bytesLeft = append(surge.Samples, bytes.Clone(recent[i].boundary)), bytesLeft-len(recent[i].boundary)
	}
	slices.Reverse(surge.Samples)
	return surge
}
