package socket

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// shortcutTo names the Unix socket that stands beside a loopback address. Linux keeps such a name as it does a port:
// within one network namespace, and only while its listener lives. See journal/one-machine.md.
func shortcutTo(address string) (name string, exists bool) {
	to, err := netip.ParseAddrPort(address)
	return "@strake/" + to.String(), err == nil && to.Addr().IsLoopback()
}

// DialShortcut reaches a listener that was given to WithShortcut, if the same user has it. Otherwise it returns nil.
// Anybody may take a name that the port's listener has left free.
func DialShortcut(address string) net.Conn {
	name, exists := shortcutTo(address)
	if !exists {
		return nil
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: name}) // It never waits.
	if err != nil {
		return nil
	}
	if !peerIsUser(conn, os.Geteuid()) {
		conn.Close()
		return nil
	}
	return conn
}

func peerIsUser(conn *net.UnixConn, user int) (is bool) {
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		is = err == nil && int(peer.Uid) == user
	}) == nil && is
}

// WithShortcut has a listener on loopback accept callers of DialShortcut too. Their bytes do not pass through TCP.
func WithShortcut(tcp net.Listener) net.Listener {
	name, exists := shortcutTo(tcp.Addr().String())
	if !exists {
		return tcp
	}
	shortcut, err := net.Listen("unix", name)
	if err != nil {
		return tcp
	}
	l := &twoListeners{Listener: tcp, shortcut: shortcut, accepted: make(chan accepted), closed: make(chan struct{})}
	go l.acceptFrom(tcp)
	go l.acceptFrom(shortcut)
	return l
}

type twoListeners struct {
	net.Listener
	shortcut net.Listener
	accepted chan accepted
	closed   chan struct{}
	closing  sync.Once
}

type accepted struct {
	conn net.Conn
	err  error
}

func (l *twoListeners) acceptFrom(one net.Listener) {
	for {
		conn, err := one.Accept()
		select {
		case l.accepted <- accepted{conn, err}:
		case <-l.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (l *twoListeners) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *twoListeners) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return errors.Join(l.shortcut.Close(), l.Listener.Close())
}
