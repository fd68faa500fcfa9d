package lsm

import (
	"context"
	"math"
	"runtime"
	"time"
)

// Pace is how much of a processor a flush or a compaction may take from requests.
// Left alone, Go would let its loop run for 10 ms at a time.
type Pace int

// The paces, which schedules defines.
const (
	Brisk     Pace = iota // Work is piling up.
	Leisurely             // There is plenty of time.
	Gentle                // Nobody is waiting for it.
	Hasty                 // Somebody is waiting for it, but requests go on.
	Urgent                // Requests are waiting for it.
)

// schedule is what a Pace means.
type schedule struct {
	turn     time.Duration // How long to work at a stretch.
	rest     time.Duration // How long to sleep between turns. With none, it only yields.
	compress bool
}

var schedules = [...]schedule{
	Leisurely: {turn: 250 * time.Microsecond, rest: 6 * time.Millisecond, compress: true},
	Gentle:    {turn: 250 * time.Microsecond, rest: time.Millisecond, compress: true},
	Brisk:     {turn: time.Millisecond, compress: true},
	Hasty:     {turn: time.Millisecond},
	Urgent:    {turn: math.MaxInt64},
}

const (
	// The clock is read once in checkWorkBytes of work. A row counts as
	// rowWorkBytes, on top of its value.
	checkWorkBytes = 16 << 10
	rowWorkBytes   = 64
)

// pacer breaks a long loop into turns. The zero pacer is Brisk.
type pacer struct {
	ask       func() Pace
	pace      Pace // As it was when last asked for.
	workBytes int
	turnBegan time.Time
}

func newPacer(ask func() Pace) pacer {
	if ask == nil {
		return pacer{}
	}
	return pacer{ask: ask, pace: ask()}
}

// step accounts for one row, and pauses if that ends a turn. It fails soon after ctx ends.
func (p *pacer) step(ctx context.Context, copiedBytes int) error {
	if p.workBytes += rowWorkBytes + copiedBytes; p.workBytes < checkWorkBytes {
		return nil
	}
	p.workBytes = 0
	if p.ask != nil {
		p.pace = p.ask()
	}
	switch s := schedules[p.pace]; {
	case p.turnBegan.IsZero(): // The first turn begins here, so that a short loop never reads the clock.
	case time.Since(p.turnBegan) < s.turn:
		return ctx.Err()
	case s.rest > 0:
		time.Sleep(s.rest)
	default:
		runtime.Gosched()
	}
	p.turnBegan = time.Now()
	return ctx.Err()
}

func (p *pacer) packs() bool { return schedules[p.pace].compress }
