package etcd

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	sure "strake/test/must"
)

// endlessAnswers serves /stream as etcd does its streams: until a write fails.
func endlessAnswers(w http.ResponseWriter, r *http.Request) {
	for r.URL.Path == "/stream" && http.NewResponseController(w).Flush() == nil {
		_, _ = w.Write([]byte("heartbeat"))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestARevokedCertificateLosesItsOpenRaftConnections(t *testing.T) {
	authority := sure.Get(certs.NewAuthority("test"))
	issue := func(name string) tls.Certificate {
		pair := sure.Get(certs.Issue(authority, name, "127.0.0.1"))
		return sure.Get(tls.X509KeyPair(pair.Cert, pair.Key))
	}
	membership, log := coordinator.NewMembershipKeeper(coordinator.Membership{}, func(coordinator.Membership) {}), slog.New(slog.DiscardHandler)
	own := &tls.Config{Certificates: []tls.Certificate{issue("c1")}, ClientAuth: tls.RequireAnyClientCert}
	port := raftPort{membership: membership, endpoint: rpc.NewEndpoint("", rpc.TCP{}, log), tls: own, log: log}
	listener, server := sure.Get(net.Listen("tcp", "127.0.0.1:0")), port.newPeerServer(new(member), http.HandlerFunc(endlessAnswers))
	go port.servePeers(server, listener)
	defer server.Close()

	connect := func(as tls.Certificate) func(path string) *http.Response {
		conn := sure.Get(tls.Dial("tcp", listener.Addr().String(), &tls.Config{Certificates: []tls.Certificate{as}, InsecureSkipVerify: true}))
		t.Cleanup(func() { conn.Close() })
		return func(path string) *http.Response {
			sure.Get(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: c1\r\nX-Etcd-Cluster-ID: 0\r\n\r\n", path))
			return sure.Get(http.ReadResponse(bufio.NewReader(conn), nil))
		}
	}
	thief, member := issue("removed"), issue("c2")
	idle, stolen, honest := connect(thief), connect(thief)("/stream"), connect(member)("/stream")
	if status := idle("/raft").StatusCode; status != http.StatusOK {
		t.Fatalf("before the revocation: %d", status)
	}

	membership.Hear(coordinator.Membership{Removed: []coordinator.Removal{{KeyID: "another"}}})
	membership.Hear(coordinator.Membership{Removed: []coordinator.Removal{{KeyID: certs.KeyID(thief.Leaf)}}})
	if status := idle("/raft").StatusCode; status != http.StatusServiceUnavailable {
		t.Errorf("a request on an open connection got %d", status)
	}
	const halfAMinute = 3000 * int64(len("heartbeat"))
	if _, err := io.CopyN(io.Discard, stolen.Body, halfAMinute); err == nil {
		t.Error("an open stream goes on")
	}
	if _, err := io.CopyN(io.Discard, honest.Body, 50*int64(len("heartbeat"))); err != nil {
		t.Errorf("a member's stream was cut: %v", err)
	}
}
