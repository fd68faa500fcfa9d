package queue

import (
	"fmt"
	"slices"

	"strake/internal/wire"
)

const (
	// windowWidth is how far apart two holds may lapse and still share a window,
	// while there are windows to spare.
	windowWidth = ticksPerSecond
	maxWindows  = 8
)

// windows summarise when a queue's holds lapse: disjoint, in order, none empty.
//
// They are what keeps receives away from tombstones. Most holds are deleted long
// before they lapse; their window then empties, and nobody ever scans it.
type windows []window

type window struct {
	first, last ticks // Bounds on its holds' times, both included.
	count       uint64
}

// find returns the index of the first window that does not end before t.
func (ws windows) find(t ticks) int {
	i := 0
	for i < len(ws) && ws[i].last < t {
		i++
	}
	return i
}

func (ws *windows) add(t ticks) {
	switch w, i := *ws, ws.find(t); {
	case i < len(w) && w[i].first <= t:
		w[i].count++
	case i > 0 && t-w[i-1].first < windowWidth:
		w[i-1].last = t
		w[i-1].count++
	default:
		*ws = slices.Insert(w, i, window{t, t, 1})
		if len(*ws) > maxWindows {
			ws.mergeClosest()
		}
	}
}

// mergeClosest joins the two neighbours that make the narrowest window.
func (ws *windows) mergeClosest() {
	w, best := *ws, 0
	for i := range len(w) - 1 {
		if w[i+1].last-w[i].first < w[best+1].last-w[best].first {
			best = i
		}
	}
	w[best].last, w[best].count = w[best+1].last, w[best].count+w[best+1].count
	*ws = slices.Delete(w, best+1, best+2)
}

func (ws *windows) remove(t ticks) {
	w, i := *ws, ws.find(t)
	if i == len(w) || t < w[i].first {
		panic(fmt.Sprintf("queue: no window of %v has a hold that lapses at %d", w, t))
	}
	w[i].count--
	if w[i].count == 0 {
		*ws = slices.Delete(w, i, i+1)
	}
}

// advance notes that no hold lapses before t.
func (ws windows) advance(t ticks) {
	if len(ws) > 0 {
		ws[0].first = max(ws[0].first, t)
	}
}

func (ws windows) total() (count uint64) {
	for _, w := range ws {
		count += w.count
	}
	return count
}

func (ws windows) append(b []byte) []byte {
	var previous ticks
	for _, w := range ws {
		b = wire.AppendUint(wire.AppendUint(b, uint64(w.first-previous)), uint64(w.last-w.first))
		b, previous = wire.AppendUint(b, w.count), w.last
	}
	return b
}

// read decodes the rest of r.
func (ws *windows) read(r *wire.Reader) {
	*ws = (*ws)[:0]
	for previous := ticks(0); r.Len() > 0; {
		first := previous + ticks(r.Uint())
		previous = first + ticks(r.Uint())
		*ws = append(*ws, window{first, previous, r.Uint()})
	}
}
