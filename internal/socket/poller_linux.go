package socket

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 512
	sweepInterval    = time.Second

	// A goroutine that yields, as those that send do, waits in a queue at which a busy processor
	// seldom looks. A poller that kept it supplied with new input would starve all output, so
	// the poller goes through that queue itself this often.
	yieldInterval = 500 * time.Microsecond
)

// poller has an epoll set of its own, which nobody ever blocks on. Between polls
// its goroutine sleeps in Go's poller, on a second set, the bell, which holds a
// timer and the first set. Each rings only once after it has been armed.
type poller struct {
	sockets int // An epoll set.
	timer   int
	bell    int
	bellIn  *os.File // The bell, as Go's poller knows it.
	started time.Time
	horizon atomic.Int64 // Since started. Only the deadlines before it have timers.

	// polledAt, since started, is no later than the start of the last poll that left no event
	// behind. So whatever a later poll reports has arrived after it.
	polledAt atomic.Int64

	mu     sync.Mutex
	byFD   []*conn
	lastID int32
}

// shared is the process's poller, which like Go's own lasts as long as it does.
var shared = sync.OnceValues(func() (*poller, error) {
	sockets, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, err2 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, err3 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	err := errors.Join(
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}),
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
		unix.SetNonblock(bell, true),
	)
	p := &poller{sockets: sockets, timer: timer, bell: bell, bellIn: os.NewFile(uintptr(bell), "poller"), started: time.Now()}
	if err = errors.Join(err, p.bellIn.SetReadDeadline(time.Time{})); err != nil {
		return nil, err
	}
	growDescriptorTable(sockets)
	go p.run()
	p.sweep()
	return p, nil
})

// growDescriptorTable makes room for many connections now. The kernel otherwise doubles
// the table as they arrive, and each time holds all of them up for tens of milliseconds.
func growDescriptorTable(fd int) {
	const descriptors = 16 << 10
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Without it, the next call fails too.
	if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptors))-1); err == nil {
		unix.Close(high)
	}
}

func (p *poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.byFD) <= c.fd {
		p.byFD = append(p.byFD, nil)
	}
	p.lastID++
	c.id, p.byFD[c.fd] = p.lastID, c
	const interest = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: interest, Fd: int32(c.fd), Pad: c.id})
}

func (p *poller) remove(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byFD[c.fd] = nil
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, c.fd, nil) // Closing it does the same, unless a child has it too.
}

// sweep gives timers to the deadlines that are near. Go often looks through all its
// timers, so one for each idle connection would slow every request after a rush.
func (p *poller) sweep() {
	p.horizon.Store(int64(time.Since(p.started) + sweepInterval*3/2))
	p.mu.Lock()
	conns := slices.Clone(p.byFD)
	p.mu.Unlock()
	for _, c := range conns {
		if c != nil {
			c.armTimers()
		}
	}
	time.AfterFunc(sweepInterval, p.sweep)
}

func (p *poller) run() {
	bell, _ := p.bellIn.SyscallConn() // It fails only for a closed file.
	events := make([]unix.EpollEvent, maxEventsPerPoll)
	rung := func(uintptr) bool { return poll(p.bell, events[:2]) > 0 }
	var pace pace
	var yieldedAt time.Time
	for {
		now := time.Now()
		n := poll(p.sockets, events)
		p.deliver(events[:n])
		if n == len(events) {
			continue
		}
		p.polledAt.Store(int64(now.Sub(p.started)))
		deadline := now.Add(idlePollInterval)
		if interval := pace.observe(n, now.Sub(p.started)); interval > 0 {
			// Go's timers are coarse while it is idle, and it does not look at
			// descriptors while it is busy. One or the other is on time.
			alarm := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(interval))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&alarm)), 0, 0, 0)
			deadline = now.Add(interval)
		} else {
			_ = unix.EpollCtl(p.bell, unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
			if pace.active {
				deadline = now.Add(lookAgainAfter)
			}
		}
		_ = p.bellIn.SetReadDeadline(deadline)
		_ = bell.Read(rung) // Whatever ends the wait, it is time to poll.
		if now.Sub(yieldedAt) >= yieldInterval {
			runtime.Gosched()
			yieldedAt = time.Now()
		}
	}
}

// poll never blocks, so Go's scheduler need not hear of it.
func poll(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (p *poller) deliver(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		c := p.byFD[event.Fd]
		if c == nil || c.id != event.Pad { // It has closed since.
			continue
		}
		ended := event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
		if ended && !c.ending.Swap(true) {
			close(c.peerClosed)
		}
		if ended || event.Events&unix.EPOLLIN != 0 {
			c.noEventUntil.CompareAndSwap(0, max(1, p.polledAt.Load()))
			c.reading.notify()
		}
		if ended || event.Events&unix.EPOLLOUT != 0 {
			c.writing.notify()
		}
	}
}
