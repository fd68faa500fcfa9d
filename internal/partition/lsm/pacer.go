package lsm

import (
	"context"
	"runtime"
	"time"
)

// Pace is how much a flush or a compaction may take from requests.
type Pace int

// Paces. The runtime alone would let a loop keep its processor for 10 ms.
const (
	Brisk     Pace = iota // Work is piling up. It takes turns with requests.
	Leisurely             // There is time to spare. It rests nearly all the time.
	Gentle                // Nobody is waiting. It rests most of the time.
	Hasty                 // Somebody is waiting, while requests go on. It takes turns, and packs nothing.
	Urgent                // Requests are waiting for it. It gives way to nothing, and packs nothing.
)

const (
	// The clock is read once in this much work, counted in bytes.
	checkWorkBytes = 16 << 10
	rowWorkBytes   = 64

	turn                      = time.Millisecond
	gentleTurn                = 250 * time.Microsecond
	gentleRest, leisurelyRest = time.Millisecond, 6 * time.Millisecond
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

// step accounts for one row. It fails soon after ctx ends.
func (p *pacer) step(ctx context.Context, copiedBytes int) error {
	if p.workBytes += rowWorkBytes + copiedBytes; p.workBytes < checkWorkBytes {
		return nil
	}
	p.workBytes = 0
	if p.ask != nil {
		p.pace = p.ask()
	}
	switch worked := time.Since(p.turnBegan); {
	case p.turnBegan.IsZero(): // The first turn begins here, so that a short loop never reads the clock.
	case p.pace == Gentle && worked >= gentleTurn:
		time.Sleep(gentleRest)
	case p.pace == Leisurely && worked >= gentleTurn:
		time.Sleep(leisurelyRest)
	case p.pace != Urgent && worked >= turn:
		runtime.Gosched()
	default:
		return ctx.Err()
	}
	p.turnBegan = time.Now()
	return ctx.Err()
}

func (p *pacer) packs() bool { return p.pace < Hasty }
