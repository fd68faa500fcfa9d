package socket

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// Two other ways to spend less on waking threads, both off by default.
var (
	writeInterval, _ = time.ParseDuration(os.Getenv("STRAKE_WRITE_INTERVAL"))
	spinning         = os.Getenv("STRAKE_SPIN") != ""

	nextRelease atomic.Pointer[chan struct{}]
)

func releaseWriters(next *chan struct{}) {
	if waiting := nextRelease.Swap(next); waiting != nil {
		close(*waiting)
	}
}

// AwaitRelease holds a small write until all of a busy process's writes go out together.
func AwaitRelease() {
	if release := nextRelease.Load(); release != nil {
		<-*release
	} else {
		runtime.Gosched()
	}
}
