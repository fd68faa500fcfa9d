package socket

import (
	"errors"
	"net"
	"os"
	"testing"

	"strake/test/must"
)

func init() { ways["by the shortcut"] = connectByShortcut }

func connectByShortcut() (dialed, accepted net.Conn, stop func(), err error) {
	listener := Listener(WithShortcut(must.Get(net.Listen("tcp", "127.0.0.1:0"))))
	defer listener.Close()
	if dialed = DialShortcut(listener.Addr().String()); dialed == nil {
		return nil, nil, nil, errors.New("there is no shortcut")
	}
	dialed = Adopt(dialed)
	accepted, err = listener.Accept()
	return dialed, accepted, func() { dialed.Close(); accepted.Close() }, err
}

func TestAShortcutLastsAsLongAsItsPort(t *testing.T) {
	listener := WithShortcut(must.Get(net.Listen("tcp", "127.0.0.1:0")))
	address := listener.Addr().String()
	byShortcut, byPort := DialShortcut(address), must.Get(net.Dial("tcp", address))
	defer byShortcut.Close()
	defer byPort.Close()
	must.Get(listener.Accept()).Close()
	must.Get(listener.Accept()).Close()
	if unixConn := byShortcut.(*net.UnixConn); !peerIsUser(unixConn, os.Geteuid()) || peerIsUser(unixConn, os.Geteuid()+1) {
		t.Error("the listener's user is mistaken")
	}
	must.Succeed(t, listener.Close())
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) || DialShortcut(address) != nil {
		t.Errorf("it is still open: %v", err)
	}
	for _, other := range []string{"192.0.2.1:80", "0.0.0.0:80", "localhost:80", ""} {
		if _, exists := shortcutTo(other); exists {
			t.Errorf("%q has a shortcut", other)
		}
	}
}
