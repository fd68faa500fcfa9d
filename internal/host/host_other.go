//go:build !linux

package host

import (
	"os"
	"runtime"
	"time"
)

// PrepareHeap does nothing on this system.
func PrepareHeap(_, _ int64) {}

// ReleaseProgramPages does nothing on this system.
func ReleaseProgramPages() {}

// ShortenTimeSlices does nothing on this system.
func ShortenTimeSlices() {}

// ForgoPreemptionWhileBusy does nothing on this system.
func ForgoPreemptionWhileBusy() {}

// RaisePriority does nothing on this system.
func RaisePriority() {}

// Overloaded cannot tell on this system, and its function always reports false.
func Overloaded() func() bool { return func() bool { return false } }

// IdleProcessors takes all processors to be idle on this system.
func IdleProcessors() func() float64 { return func() float64 { return float64(runtime.GOMAXPROCS(0)) } }

// ReadTicks cannot tell on this system, and gives zeros.
func ReadTicks() Ticks { return Ticks{} }

// Uptime cannot tell on this system, and gives no name.
func Uptime() (boot string, elapsed time.Duration) { return "", 0 }

// ClockIsSynchronised cannot tell on this system, and says no.
func ClockIsSynchronised() bool { return false }

// RestartAtCrash runs the process's command as a child on this system, and returns only there.
func RestartAtCrash(kept *os.File, causes ...string) (cancel func(), err error) {
	return restartFromParent(kept, causes...)
}

// Restarted returns the file that RestartAtCrash kept, or nil if no child has crashed.
func Restarted() *os.File { return restartedByParent() }

func keepParentDeathSignal() {}

// OpenExitPort opens none on this system, and returns 0.
func OpenExitPort(string) int { return 0 }
