package fault

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// windowBytes is how much of one connection may wait at a bottleneck.
const windowBytes = 64 << 10

// Bottleneck is a narrow link with one queue in each direction. All connections that name the same File
// wait in those queues, whichever process they belong to. So a small call waits behind others' data.
type Bottleneck struct {
	File           string `json:"file"`
	BytesPerSecond int    `json:"bytes_per_second"`
	Reversed       bool   `json:"reversed,omitempty"` // This node is at its far end.
}

// queues has the time at which each will be empty, in nanoseconds of the wall clock.
type queues [2]atomic.Int64

// mapQueues shares the file's memory for the rest of the process's life.
func mapQueues(path string) (*queues, error) {
	const size = unsafe.Sizeof(queues{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*queues)(unsafe.Pointer(&memory[0])), nil
}

// enqueue returns when so many bytes will have passed the bottleneck on the way to or from addr, if there is one.
func (i *Injector) enqueue(addr string, way direction, bytes int) (passed time.Time) {
	now := i.current.Load()
	b := now.Links[addr].Bottleneck
	if b.File == "" {
		return passed
	}
	queue := &now.queues[b.File][0]
	if (way == inward) != b.Reversed {
		queue = &now.queues[b.File][1]
	}
	for {
		emptyAt := queue.Load()
		next := max(emptyAt, time.Now().UnixNano()) + int64(bytes)*int64(time.Second)/int64(b.BytesPerSecond)
		if queue.CompareAndSwap(emptyAt, next) {
			return time.Unix(0, next)
		}
	}
}

// awaitPassage waits for a time from enqueue, or until the bottleneck has gone.
func (i *Injector) awaitPassage(addr string, passed time.Time) {
	for now := i.current.Load(); now.Links[addr].Bottleneck.File != "" && time.Now().Before(passed); now = i.current.Load() {
		select {
		case <-now.over:
		case <-time.After(time.Until(passed)):
		}
	}
}
