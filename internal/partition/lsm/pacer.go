package lsm

import (
	"context"
	"runtime"
)

// Work is counted in bytes copied. A slice takes about 100 µs.
const (
	sliceWorkBytes = 256 << 10
	rowWorkBytes   = 512
)

// pacer breaks a long loop into slices, between which requests get the processor.
// The runtime alone would let the loop keep it for 10 ms.
type pacer struct {
	urgent    bool // Requests are waiting for the loop itself, so it does not give way.
	workBytes int
}

// step accounts for one row. It fails soon after ctx ends.
func (p *pacer) step(ctx context.Context, copiedBytes int) error {
	p.workBytes += rowWorkBytes + copiedBytes
	if p.workBytes < sliceWorkBytes {
		return nil
	}
	p.workBytes = 0
	if !p.urgent {
		runtime.Gosched()
	}
	return ctx.Err()
}
