//go:build race

package socket

import "sync/atomic"

var traffic atomic.Int64

// noteOrder tells the race detector that what is received comes after what was
// sent, as package syscall does. A buffer may be recycled once it has been answered.
func noteOrder() { traffic.Add(1) }
