package fault

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T) (injector *Injector, set func(State)) {
	path := filepath.Join(t.TempDir(), "faults.json")
	injector, err := Open(path, slog.New(slog.DiscardHandler))
	must(t, err)
	return injector, func(state State) {
		must(t, Set(path, state))
		must(t, injector.reload())
	}
}

// echoes is a network of peers that send back what they get, and count it.
type echoes struct {
	rpc.Network
	received chan int64
}

func (e echoes) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		n, _ := io.Copy(far, far)
		e.received <- n
	}()
	return near, nil
}

func TestLinksDelayAndHoldButLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, set := open(t)
		peers := echoes{received: make(chan int64)}
		conn, err := injector.Network(peers).Dial(t.Context(), "peer")
		must(t, err)
		roundTrip := func(link Link) (time.Duration, error) {
			set(State{Links: map[string]Link{"peer": link, "other": {In: AllPackets, Out: AllPackets}}})
			began := time.Now()
			_, err := conn.Write([]byte{1})
			must(t, errors.Join(err, conn.SetReadDeadline(began.Add(time.Minute))))
			_, err = conn.Read(make([]byte, 1))
			return time.Since(began), err
		}
		if took, err := roundTrip(Link{Delay: time.Second}); took != 2*time.Second || err != nil {
			t.Errorf("a slow round trip took %s: %v", took, err)
		}
		for _, link := range []Link{{In: AllPackets}, {In: AllPackets, Out: AllPackets}} {
			if _, err := roundTrip(link); err == nil {
				t.Errorf("an answer crossed %+v", link)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := injector.Network(peers).Dial(ctx, "other"); err == nil {
			t.Error("a dial crossed a cut")
		}
		conn.Close()
		set(State{Links: map[string]Link{"peer": {In: AllPackets}}})
		if n := <-peers.received; n != 3 {
			t.Errorf("the peer got %d of 3 bytes", n)
		}
		set(State{})
	})
}

func TestALargePacketHoldsUpItsConnectionAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, set := open(t)
		set(State{Links: map[string]Link{"peer": {Out: LargePackets}}})
		network := injector.Network(echoes{received: make(chan int64, 2)})
		dial := func() net.Conn {
			conn, err := network.Dial(t.Context(), "peer")
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		echoed := func(conn net.Conn, bytes int) bool {
			_, err := conn.Write(make([]byte, bytes))
			must(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(time.Minute))))
			_, err = io.ReadFull(conn, make([]byte, bytes))
			return err == nil
		}
		stuck := dial()
		if !echoed(stuck, SmallPacketBytes) || echoed(stuck, SmallPacketBytes+1) || echoed(stuck, 1) || !echoed(dial(), 1) {
			t.Error("the wrong packets crossed")
		}
		set(State{})
		if !echoed(stuck, 1) {
			t.Error("the connection did not recover")
		}
	})
}

func TestProcessesShareABottleneck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1000
		narrow := Bottleneck{File: filepath.Join(t.TempDir(), "link"), BytesPerSecond: bytesPerSecond}
		send := func(bytes int) net.Conn {
			injector, set := open(t)
			set(State{Links: map[string]Link{"peer": {Bottleneck: narrow}}})
			conn, err := injector.Network(echoes{received: make(chan int64, 1)}).Dial(t.Context(), "peer")
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			_, err = conn.Write(make([]byte, bytes))
			must(t, err)
			synctest.Wait()
			return conn
		}
		began, large := time.Now(), send(bytesPerSecond)
		go io.Copy(io.Discard, large)
		_, err := send(1).Read(make([]byte, 1))
		if took := time.Since(began); err != nil || took != 2*time.Second+time.Millisecond {
			t.Errorf("a byte behind a second's worth, each way, took %v: %v", took, err)
		}
	})
}

func TestDisksFailAndMend(t *testing.T) {
	injector, set := open(t)
	mounted, err := disktest.NewMemory(1).Mount()
	must(t, err)
	files := injector.FS(mounted)
	file, err := files.Create("file")
	must(t, err)
	write := func() error {
		_, err := file.WriteAt([]byte{1}, 0)
		return errors.Join(err, file.Sync())
	}
	for want, state := range map[error]State{syscall.EIO: {SyncFails: true}, syscall.ENOSPC: {DiskFull: true}, nil: {LowOnSpace: true}} {
		set(state)
		if err := write(); !errors.Is(err, want) {
			t.Errorf("with %+v a write gave %v", state, err)
		}
		if free, _ := files.FreeBytes(); (free == 0) == state.SyncFails {
			t.Errorf("with %+v there are %d bytes free", state, free)
		}
		set(State{})
		must(t, write())
	}
}
