// Package probe is scaffolding.
package probe

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

var Stage [16]atomic.Int64
var Sampled atomic.Int64
var Loop atomic.Pointer[func(time.Duration) string]

func init() {
	if os.Getenv("PROBE") == "" {
		return
	}
	go func() {
		var last time.Duration
		for range time.Tick(3 * time.Second) {
			n := max(1, Sampled.Swap(0))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			cpu := time.Duration(u.Utime.Nano() + u.Stime.Nano())
			s := fmt.Sprintf("PROBE cpu %.1f", (cpu-last).Seconds()/3)
			last = cpu
			for i, name := range []string{"cr", "own", "log", "dsk", "net", "", "adm", "", "", "fe"} {
				if v := Stage[i].Swap(0); name != "" {
					s += fmt.Sprintf(" %s %.1f", name, float64(v/n)/1e6)
				}
			}
			if f := Loop.Load(); f != nil {
				s += (*f)(3 * time.Second)
			}
			fmt.Fprintln(os.Stderr, s)
		}
	}()
}
