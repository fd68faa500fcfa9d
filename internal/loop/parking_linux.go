package loop

import (
	"errors"
	"os"
	"strake/internal/lab"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A group whose sleeps last this long on average is lightly loaded.
const lightSleep = time.Millisecond

// parking lets the last loop of a lightly loaded group wait in Go's poller, as a goroutine does. A loop that waits in the kernel
// keeps a processor, and Go's monitor then wakes some sixty times before it takes that away. See journal/idle-nodes.md.
//
// Go's poller watches a relay, which is an epoll set that holds only the group's. The relay is
// shut under load, or each event would also wake a thread of Go's. Only the loop that polls uses a parking.
type parking struct {
	set, relay int
	file       *os.File // It keeps the relay open.
	poller     syscall.RawConn
	isOpen     bool
	meanSleep  time.Duration
}

func newParking(set int) (*parking, error) {
	relay, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.SetNonblock(relay, true), unix.EpollCtl(relay, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{})); err != nil {
		return nil, err
	}
	p := &parking{set: set, relay: relay, file: os.NewFile(uintptr(relay), "relay"), meanSleep: lightSleep}
	p.poller, err = p.file.SyscallConn()
	return p, err
}

func (p *parking) isLightlyLoaded() bool { return p.meanSleep >= lightSleep }

// noteSleep follows every sleep of the group, of whatever kind.
func (p *parking) noteSleep(took time.Duration) {
	const smoothing = 16
	p.meanSleep += (min(took, smoothing*lightSleep) - p.meanSleep) / smoothing
}

// wait calls poll whenever the set may have events, until it finds some.
func (p *parking) wait(poll func() int) (count int) {
	lab.Count(13)
	p.setOpen(true)
	_ = p.poller.Read(func(uintptr) bool { // The relay is never closed.
		count = poll()
		return count > 0
	})
	return count
}

func (p *parking) setOpen(open bool) {
	if open == p.isOpen {
		return
	}
	var event unix.EpollEvent
	if open {
		event.Events = unix.EPOLLIN
	}
	p.isOpen = open
	_ = unix.EpollCtl(p.relay, unix.EPOLL_CTL_MOD, p.set, &event) // It allocates nothing, and so cannot fail.
}
