package lsm

import (
	"context"
	"errors"
	"time"

	"strake/internal/partition/lsm/sstable"
)

// prober asks the filters of older runs what a new row would shadow.
type prober struct {
	ctx    context.Context
	runs   []run
	failed bool // After one error it stops asking: the answers only save space.
}

// shadowed is the newest run that may hold a key, and the likely size of the row there.
type shadowed struct {
	run      int
	rowBytes int64
}

// probe reports false if certainly no run holds key.
func (p *prober) probe(key []byte) (_ shadowed, mayShadow bool) {
	hash := sstable.Hash(key)
	for i, r := range p.runs {
		if !r.filter.Admits(hash) {
			continue
		}
		w := r.windowAt(key)
		if w == nil {
			continue
		}
		if p.failed {
			return shadowed{run: i}, true
		}
		if rowBytes, err := w.table.Probe(p.ctx, key, hash); rowBytes > 0 || err != nil {
			p.failed = err != nil && !errors.Is(err, errWaitedEnough)
			return shadowed{i, rowBytes}, true
		}
	}
	return shadowed{}, false
}

// bytesPerTimeout is how much a flush must get through to earn Config.FilterTimeout once more.
const bytesPerTimeout = 4 << 20

var errWaitedEnough = errors.New("the flush has waited long enough for filters")

// flushProber is a prober that bounds its waits for filters which are not cached, since writes may be waiting for the flush.
// It earns time as the flush advances, so the keys that it waits for are spread over all of them. Each stands for those
// that follow and that it does not wait for. See journal/bugs/cold-flush.md.
//
// It is the context of its own reads, and implements wait.Wary.
type flushProber struct {
	context.Context
	older prober

	timeout      time.Duration // Zero is no bound.
	passedBytes  int64
	waited       time.Duration
	lastAwaited  shadowed
	waitingSince time.Time // For the present key.
	refused      bool      // Likewise.
}

func newFlushProber(ctx context.Context, runs []run, timeout time.Duration) *flushProber {
	p := &flushProber{Context: ctx, timeout: timeout}
	p.older = prober{ctx: p, runs: runs}
	return p
}

// pass counts a row of the flush.
func (p *flushProber) pass(valueBytes int) { p.passedBytes += int64(rowWorkBytes + valueBytes) }

// BeforeWaiting lets a key that has begun to wait ask every run, or the oldest would never be asked.
func (p *flushProber) BeforeWaiting() (context.Context, error) {
	switch earned := float64(p.timeout) * (1 + float64(p.passedBytes)/bytesPerTimeout); {
	case !p.waitingSince.IsZero():
	case p.timeout > 0 && float64(p.waited) >= earned:
		p.refused = true
		return nil, errWaitedEnough
	default:
		p.waitingSince = time.Now()
	}
	return p.Context, nil
}

// probe is that of a prober, but what is shadowed may be a guess.
func (p *flushProber) probe(key []byte) (_ shadowed, mayShadow bool) {
	p.waitingSince, p.refused = time.Time{}, false
	found, mayShadow := p.older.probe(key)
	if p.refused {
		return p.lastAwaited, true
	}
	if !p.waitingSince.IsZero() {
		p.waited += time.Since(p.waitingSince)
		p.lastAwaited = found
	}
	return found, mayShadow
}
