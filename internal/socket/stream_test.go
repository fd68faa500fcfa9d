package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"strake/internal/loop"
)

// forEachStream runs a test on the two ends of each kind of Stream.
func forEachStream(t *testing.T, test func(t *testing.T, near, far Stream, closeNear func() error)) {
	type opaque struct{ net.Conn }
	for name, wrap := range map[string]func(t *testing.T, near, far net.Conn) (net.Conn, net.Conn){
		"adopted": func(_ *testing.T, near, far net.Conn) (net.Conn, net.Conn) { return near, far },
		"pumped":  func(_ *testing.T, near, far net.Conn) (net.Conn, net.Conn) { return opaque{near}, opaque{far} },
		"TLS":     secure,
	} {
		for way, connect := range ways {
			t.Run(name+" "+way, func(t *testing.T) {
				near, far, stop, err := connect()
				if err != nil {
					t.Fatal(err)
				}
				defer stop()
				near, far = wrap(t, near, far)
				test(t, NewStream(near), NewStream(far), near.Close)
			})
		}
	}
}

func secure(t *testing.T, near, far net.Conn) (net.Conn, net.Conn) {
	public, private, err1 := ed25519.GenerateKey(nil)
	certificate, err2 := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), &x509.Certificate{}, &x509.Certificate{}, public, private)
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	server := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}})
	accepted := make(chan error)
	go func() { accepted <- server.Handshake() }()
	if err := errors.Join(err1, err2, client.Handshake(), <-accepted); err != nil {
		t.Fatal(err)
	}
	return client, server
}

// awaitEvents has the stream's events come on a channel.
func awaitEvents(s Stream) <-chan struct{} {
	events, task := make(chan struct{}, 1), new(loop.Task)
	task.Init(loop.Shared(), loop.Work, loop.Func(func(time.Time) {
		select {
		case events <- struct{}{}:
		default:
		}
	}))
	s.Notify(task, task)
	return events
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // It cannot fail.
	return b
}

const moreThanSocketsHold = 12 << 20

func TestAStreamTakesEverythingWithoutWaitingAndDeliversItInOrder(t *testing.T) {
	sent := randomBytes(moreThanSocketsHold)
	forEachStream(t, func(t *testing.T, near, far Stream, closeNear func() error) {
		writable, readable := awaitEvents(near), awaitEvents(far)
		if n, err := far.TryRead(make([]byte, 1)); n != 0 || err != nil {
			t.Fatalf("a read of nothing gave %d, %v", n, err)
		}
		if err := near.TryWrite(net.Buffers{sent[:5], sent[5:]}); err != nil {
			t.Fatal(err)
		}
		if done, err := near.Flush(); done || err != nil {
			t.Fatalf("with nobody reading, Flush gave %t, %v", done, err)
		}
		go func() {
			defer closeNear()
			for done, err := near.Flush(); !done && err == nil; done, err = near.Flush() {
				<-writable
			}
		}()
		var got []byte
		var err error
		for room := make([]byte, 100_000); err == nil; {
			var n int
			n, err = far.TryRead(room[:1+rand.IntN(len(room))])
			got = append(got, room[:n]...)
			if n == 0 && err == nil {
				<-readable
			}
		}
		if err != io.EOF || !bytes.Equal(got, sent) {
			t.Errorf("got %d of %d bytes, and then %v", len(got), len(sent), err)
		}
	})
}

func TestAGoroutineTakesOverWhereATaskLeftOff(t *testing.T) {
	sent := randomBytes(moreThanSocketsHold)
	forEachStream(t, func(t *testing.T, near, far Stream, closeNear func() error) {
		_, err := far.TryRead(make([]byte, 10))
		if err = errors.Join(err, near.TryWrite(net.Buffers{sent[:len(sent)-5]})); err != nil {
			t.Fatal(err)
		}
		go func() {
			defer closeNear()
			_, _ = near.Write(sent[len(sent)-5:]) // The reader would notice.
		}()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("got %d of %d bytes, and then %v", len(got), len(sent), err)
		}
	})
}
