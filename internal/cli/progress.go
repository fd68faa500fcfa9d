package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/wait"
)

const (
	progressInterval = 500 * time.Millisecond

	// quietFor is how long a command may take before it shows that it is alive.
	quietFor = 3 * time.Second
)

// progress tells people how a long command is getting on, but never the same thing twice running.
type progress struct {
	out  io.Writer
	last string
}

func newProgress(cmd *cobra.Command) *progress {
	if wantsJSON(cmd) {
		return &progress{out: io.Discard}
	}
	return &progress{out: cmd.OutOrStdout()}
}

func (p *progress) say(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); line != p.last {
		fmt.Fprintln(p.out, line)
		p.last = line
	}
}

// reportWhileWaiting shows what describe says every so often, until stop is called.
func reportWhileWaiting(cmd *cobra.Command, describe func(context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(cmd.Context())
	var reporting sync.WaitGroup
	reporting.Go(func() {
		progress := newProgress(cmd)
		for began := time.Now(); wait.Sleep(ctx, quietFor) == nil; {
			if line := describe(ctx); ctx.Err() == nil {
				progress.say("%s: %s", time.Since(began).Round(time.Second), line)
			}
		}
	})
	return func() { cancel(); reporting.Wait() }
}
