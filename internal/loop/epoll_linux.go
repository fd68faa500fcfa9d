package loop

import (
	"errors"
	"os"
	"runtime"
	"strake/internal/lab"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"strake/internal/host"
	"strake/internal/prefetch"
)

const (
	// IdlePollInterval is how often an idle group polls, since only that tells idleness from a stall. See Epoll.PolledAt.
	IdlePollInterval = time.Second

	maxEventsPerPoll = 512

	// While Go has processors to spare, a loop keeps its own for so long without telling the scheduler that it waits. Go's monitor
	// would take it away, and then look for more to take every 20 µs. A signal ends the wait, so it does not delay a collection.
	maxQuietSleep = 4 * time.Millisecond
	maxStandby    = 2 * time.Millisecond

	// Loops on standby leave this many processors to goroutines.
	spareProcessors = 2

	futexWait, futexWake = 128, 129 // Within the process.
)

// Shared returns the process's group, which like Go's own poller lasts as long as the process does.
func Shared() *Group {
	group, _ := shared()
	return group
}

// SharedEpoll returns the driver of the process's group, or nil if the kernel has refused to make one.
func SharedEpoll() *Epoll {
	_, epoll := shared()
	return epoll
}

var shared = sync.OnceValues(func() (*Group, *Epoll) {
	g := newGroup()
	e, err := newEpoll(g)
	if err != nil {
		return New(), nil
	}
	g.driver = e
	g.resume()
	return g, e
})

// Watcher is told of a descriptor's events.
type Watcher interface {
	// Ready is given epoll's flags when they change. It does no more than wake a task or a goroutine.
	Ready(events uint32)
}

// Epoll is the driver of a group that watches descriptors. Its last loop sleeps in the kernel, which wakes that thread directly.
type Epoll struct {
	group    *Group
	set      int
	bell     int // An eventfd, for interrupt.
	alarm    int // A timerfd, which ends a sleep.
	watchdog int // A timerfd, which is in Go's poller and not in the set.
	started  time.Time
	polledAt atomic.Int64 // Since started.
	most     atomic.Int32 // As in limit.

	processors processors
	parking    *parking

	// Only the loop that polls uses these.
	limit   loopLimit
	alarmAt time.Time
	heardAt time.Time // When the latest poll that found something began.
	quiet   bool      // The coming sleep is to be hidden from Go's scheduler.
	events  [maxEventsPerPoll]unix.EpollEvent

	mu      sync.Mutex
	watches []watch // By descriptor.
	lastID  int32
}

type watch struct {
	watcher Watcher
	memory  prefetch.Region // The watcher's, if it has a method Memory.
	id      int32           // It tells a descriptor's events from those of an earlier one with its number.
}

func newEpoll(g *Group) (*Epoll, error) {
	set, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, err2 := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	alarm, err3 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	watchdog, err4 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(err1, err2, err3, err4,
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, bell, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, alarm, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
	)
	if err != nil {
		return nil, err
	}
	parking, err := newParking(set)
	if err != nil {
		return nil, err
	}
	growDescriptorTable(set)
	go func() {
		var expirations [8]byte
		for file := os.NewFile(uintptr(watchdog), "watchdog"); ; g.watch() {
			_, _ = file.Read(expirations[:]) // The file is never closed.
		}
	}()
	e := &Epoll{group: g, set: set, bell: bell, alarm: alarm, watchdog: watchdog, parking: parking, limit: loopLimit{loops: g.maxLoops, most: g.maxLoops}, started: time.Now()}
	e.most.Store(int32(g.maxLoops))
	return e, nil
}

// growDescriptorTable makes room for many connections now. The kernel otherwise doubles
// the table as they arrive, and each time holds all of them up for tens of milliseconds.
func growDescriptorTable(fd int) {
	const descriptors = 32 << 10
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Without it, the next call fails too.
	if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptors))-1); err == nil {
		unix.Close(high)
	}
}

// Watch tells watcher of each of the events, which are epoll's flags, until Unwatch.
func (e *Epoll) Watch(fd int, events uint32, watcher Watcher) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.watches) <= fd {
		e.watches = append(e.watches, watch{})
	}
	e.lastID = max(1, e.lastID+1)
	e.watches[fd] = watch{watcher: watcher, id: e.lastID}
	if w, ok := watcher.(interface{ Memory() prefetch.Region }); ok {
		e.watches[fd].memory = w.Memory()
	}
	return unix.EpollCtl(e.set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd), Pad: e.lastID})
}

// Rewatch changes the events of a descriptor that is being watched.
func (e *Epoll) Rewatch(fd int, events uint32) error {
	e.mu.Lock()
	id := e.watches[fd].id
	e.mu.Unlock()
	return unix.EpollCtl(e.set, unix.EPOLL_CTL_MOD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd), Pad: id})
}

// Unwatch must come before the descriptor is closed.
func (e *Epoll) Unwatch(fd int) {
	_ = unix.EpollCtl(e.set, unix.EPOLL_CTL_DEL, fd, nil) // Closing it does the same, unless a child has it too.
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watches[fd] = watch{}
}

// Started is the time from which PolledAt counts.
func (e *Epoll) Started() time.Time { return e.started }

// PolledAt is no later than the start of the last poll that left no event behind. So whatever
// a later poll reports has arrived after it, however long the process has stalled.
func (e *Epoll) PolledAt() time.Duration { return time.Duration(e.polledAt.Load()) }

func (e *Epoll) poll(now time.Time) (any bool) {
	any = e.deliver(e.waitQuietly(0), now)
	if any { // A group that is too busy to sleep at all must shut the relay too.
		e.parking.noteSleep(0)
	}
	if !e.parking.isLightlyLoaded() {
		e.parking.setOpen(false)
		e.processors.sample(now)
		e.reviewLimit(now)
	} else if e.processorsAreScarce() { // A loop that parks gives its processor up.
		e.processors.scarce.Store(false)
	}
	return any
}

func (e *Epoll) maySkipPoll(now time.Time) bool {
	return e.parking.isLightlyLoaded() || !e.parking.isOpen && now.Sub(e.processors.sampledAt) < sampleInterval
}

func (e *Epoll) reviewLimit(now time.Time) {
	if g := e.group; e.limit.isDue(now) {
		e.limit.most = min(g.maxLoops, runtime.GOMAXPROCS(0)) // A program may lower that after it has first used its loops.
		e.most.Store(int32(e.limit.most))
		e.limit.keepsLoops = g.keepsLoops.Load()
		e.limit.review(loopUsage{now, time.Duration(g.inTasks.Load()), host.ProcessTime()})
		g.lacksCores.Store(int32(g.maxLoops - e.limit.loops))
	}
}

func (e *Epoll) sleep(now time.Time) {
	count := e.awaitEvents()
	e.group.noteAwake()
	e.parking.noteSleep(time.Since(now))
	if !e.deliver(count, now) {
		lab.Count(14)
	}
}

// waitQuietly is epoll_wait, unknown to Go's scheduler. It returns -1 if it was interrupted.
func (e *Epoll) waitQuietly(milliseconds uintptr) (count int) {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.set), uintptr(unsafe.Pointer(&e.events)), maxEventsPerPoll, milliseconds, 0, 0)
	return int(n)
}

// awaitEvents returns -1 if it was interrupted. It keeps Go's processor, which spares a thread from waking to take it, unless those are scarce.
func (e *Epoll) awaitEvents() (count int) {
	const forever = ^uintptr(0)
	var err error
	switch {
	case e.quiet:
		count = e.waitQuietly(forever)
	case e.processorsAreScarce():
		events := unsafe.Slice((*byte)(unsafe.Pointer(&e.events)), unsafe.Sizeof(e.events))
		count, err = host.BlockOn(unix.SYS_EPOLL_PWAIT, uintptr(e.set), events, maxEventsPerPoll, forever)
	default:
		count = e.parking.wait(func() int { return e.waitQuietly(0) })
	}
	if err != nil {
		return -1
	}
	return count
}

func (e *Epoll) deliver(count int, began time.Time) (any bool) {
	if count < 0 {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, event := range e.events[:count] {
		if event.Pad != 0 {
			e.watches[event.Fd].memory.Fetch()
		}
	}
	for _, event := range e.events[:count] {
		if event.Pad != 0 && e.watches[event.Fd].id == event.Pad { // The bell and the alarm have no ID.
			e.watches[event.Fd].watcher.Ready(event.Events)
			e.heardAt, any = began, true
		}
	}
	if count < maxEventsPerPoll {
		e.polledAt.Store(int64(began.Sub(e.started)))
	}
	return any
}

// rest leaves the alarm alone unless it would be late, since a sleep seldom lasts until then.
func (e *Epoll) rest(now, until time.Time) (sleep bool) {
	latest := now.Add(IdlePollInterval)
	e.quiet = now.Sub(e.heardAt) < maxQuietSleep && e.mayKeepProcessor() && !e.parking.isLightlyLoaded()
	if g := e.group; e.parking.isLightlyLoaded() && len(g.loops) == 1 && !g.watchdogAt.IsZero() {
		g.watchdogAt = time.Time{}
		stopTimerFD(e.watchdog)
	}
	if e.quiet {
		latest = now.Add(maxQuietSleep)
	}
	if until.IsZero() || until.After(latest) {
		until = latest
	}
	if !e.alarmAt.After(now) || until.Before(e.alarmAt) || Alarms.On() && e.alarmAt.Sub(now) < min(until.Sub(now)/2, 4*e.parking.meanSleep) {
		e.alarmAt = until
		setTimerFD(e.alarm, time.Until(until))
	}
	return true
}

func (e *Epoll) processorsAreScarce() bool { return e.processors.scarce.Load() }

// yield wakes no thread while a processor is idle, since that one takes whatever is in Go's global queue.
func (e *Epoll) yield() {
	if e.processorsAreScarce() {
		runtime.Gosched()
	} else {
		host.YieldInPlace()
	}
}

func (e *Epoll) mayKeepProcessor() bool { return !e.processorsAreScarce() && !host.IsPlainRuntime() }

func (e *Epoll) mayStandBy(loops int) bool {
	return loops+spareProcessors <= int(e.most.Load()) && e.mayKeepProcessor()
}

func (*Epoll) standBy(l *loop) {
	timeout := unix.NsecToTimespec(int64(maxStandby))
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&l.recalled)), futexWait, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0) // It may end for any reason.
}

func (*Epoll) recall(l *loop) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&l.recalled)), futexWake, 1) // It cannot fail.
}

func (*Epoll) offerCore() {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}

func (e *Epoll) interrupt() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(e.bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // The count cannot overflow.
}

func (e *Epoll) setWatchdog() { setTimerFD(e.watchdog, watchdogInterval) }

func setTimerFD(fd int, after time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, after)))} // Zero would disarm it.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
}

func stopTimerFD(fd int) {
	var never unix.ItimerSpec
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&never)), 0, 0, 0)
}
