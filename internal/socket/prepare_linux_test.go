package socket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

func TestALoopbackConnectionBeginsWithPlainCongestionControl(t *testing.T) {
	listener := must.Get((&net.ListenConfig{Control: Prepare}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := must.Get((&net.Dialer{Control: Prepare}).Dial("tcp", listener.Addr().String()))
	for _, conn := range []net.Conn{dialled, must.Get(listener.Accept())} {
		must.Succeed(t, must.Get(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			if method, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); method != "reno" {
				t.Errorf("the end at %v has %q, %v", conn.LocalAddr(), method, err)
			}
		}))
		conn.Close()
	}
}
