package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func TestAStrangersHandshakeIsBounded(t *testing.T) {
	listener, err := TCP{TLS: new(tls.Config)}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	stranger, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	// It is a full record of 16 KiB, with which a ClientHello of 60 KiB begins.
	go stranger.Write(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 16<<10-4)...))
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := answerGreeting(conn, Identity{}); !errors.Is(err, errLongHandshake) {
		t.Errorf("got %v", err)
	}
}
