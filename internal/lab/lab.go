// Package lab counts.
package lab

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

var dir = os.Getenv("LABDIR")
var counts [1 << 12]struct {
	n atomic.Int64
	_ [56]byte
}
var names = []string{"pass", "sleep", "go", "recall", "away", "detach", "round", "wCc", "wDc", "wBc", "wCa", "wDa", "wBa", "park", "vain"}

func Count(i int) {
	if dir != "" {
		counts[i&0xfff].n.Add(1)
	}
}

func init() {
	if dir == "" {
		return
	}
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			var b []byte
			for i := range counts {
				if n := counts[i].n.Load(); n > 0 && i < len(names) {
					b = fmt.Appendf(b, "%s %d\n", names[i], n)
				} else if n > 0 {
					b = fmt.Appendf(b, "m%x %d\n", i, n)
				}
			}
			f := fmt.Sprint(dir, "/lab", os.Getpid())
			os.WriteFile(f+"t", b, 0o644)
			os.Rename(f+"t", f)
		}
	}()
}
