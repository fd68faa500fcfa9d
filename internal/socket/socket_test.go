package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"strake/internal/loop"
	"strake/internal/wait"

	"golang.org/x/net/nettest"
)

func connect() (dialed, accepted net.Conn, stop func(), err error) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer inner.Close()
	if dialed, err = net.Dial("tcp", inner.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	dialed = Adopt(dialed)
	accepted, err = Listener(inner).Accept()
	return dialed, accepted, func() { dialed.Close(); accepted.Close() }, err
}

// ways are the kinds of connection that this system has.
var ways = map[string]nettest.MakePipe{"over TCP": connect}

func TestAnAdoptedConnectionBehavesAsAnyOther(t *testing.T) {
	for way, connect := range ways {
		t.Run(way, func(t *testing.T) { nettest.TestConn(t, connect) })
	}
}

func TestWriteAllSendsEveryBufferInOrder(t *testing.T) {
	writer, reader, stop, err := connect()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	random := rand.NewChaCha8([32]byte{})
	var buffers net.Buffers
	for i := range 100 {
		buffers = append(buffers, make([]byte, i%3*i*i*30))
		_, _ = random.Read(buffers[i])
	}
	want := bytes.Join(buffers, nil)
	go func() {
		if _, err := WriteAll(writer, buffers); err != nil {
			t.Error(err)
		}
		writer.Close()
	}()
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d, or the wrong ones: %v", len(got), len(want), err)
	}
}

func TestADistantDeadlineIsMetToo(t *testing.T) {
	const distant = 2 * time.Second
	conn, _, stop, err := connect()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	began := time.Now()
	if err := conn.SetReadDeadline(began.Add(distant)); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) < distant {
		t.Errorf("after %v the read gave %v", time.Since(began), err)
	}
}

func TestADeadlineThatIsMovedIsMetAtItsNewTime(t *testing.T) {
	const soon, later = 20 * time.Millisecond, 100 * time.Millisecond
	conn, _, stop, err := connect()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	for _, move := range [][2]time.Duration{{soon, later}, {time.Hour, soon}, {-time.Hour, soon}} {
		began := time.Now()
		_ = conn.SetReadDeadline(began.Add(move[0]))
		_ = conn.SetReadDeadline(began.Add(move[1]))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) < move[1] {
			t.Errorf("moved from %v to %v: after %v the read gave %v", move[0], move[1], time.Since(began), err)
		}
	}
}

func TestASuspendedReadResumesWhenItCanReturn(t *testing.T) {
	for name, cause := range map[string]func(near, far net.Conn){
		"data":         func(_, far net.Conn) { _, _ = far.Write([]byte{1}) },
		"the far end":  func(_, far net.Conn) { far.Close() },
		"the near end": func(near, _ net.Conn) { near.Close() },
		"the deadline": func(near, _ net.Conn) { _ = near.SetReadDeadline(time.Now().Add(time.Millisecond)) },
	} {
		for _, causeFirst := range []bool{false, true} {
			far, near, stop, err := connect()
			if err != nil {
				t.Fatal(err)
			}
			defer stop()
			suspender, ok := near.(Suspender)
			if !ok {
				t.Skip("this system's connections are not adopted")
			}
			_ = near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
			_, _ = near.Read(make([]byte, 1)) // It learns that there is nothing to read.
			_ = near.SetReadDeadline(time.Time{})
			resumed := make(chan struct{})
			if causeFirst {
				cause(near, far)
			}
			var reader loop.Coroutine
			suspended := wait.NewSignal()
			reader.Init(loop.Shared(), loop.Intake, func(loopHandle loop.Handle) {
				if !wait.Closed(resumed) {
					suspender.BeforeWaiting(func() bool { suspended.Notify(); return loopHandle.Suspend() }, nil)
					_, _ = near.Read(make([]byte, 1))
					close(resumed)
				}
			})
			NewStream(near).Notify(&reader.Task, nil)
			reader.Wake()
			if !causeFirst {
				<-suspended
				cause(near, far)
			}
			select {
			case <-resumed:
			case <-time.After(10 * time.Second):
				t.Errorf("%s did not resume it", name)
			}
		}
	}
}
