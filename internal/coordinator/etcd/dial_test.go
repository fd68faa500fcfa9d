package etcd

import (
	"crypto/tls"
	"encoding/binary"
	"log"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"strake/internal/certs"
	"strake/internal/coordinator"
	sure "strake/test/must"
)

const forgedTerm = recoveryTerms / 2 // Far above any that elections and restarts reach.

// impostor answers at the third member's address, with that member's key.
type impostor struct {
	forging           atomic.Bool
	streams, refusals atomic.Int64
}

func (i *impostor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.URL.Path, "/raft/stream/message/") {
		http.NotFound(w, r)
		return
	}
	i.streams.Add(1)
	defer i.streams.Add(-1)
	w.Header().Set("X-Server-Version", version.Version)
	to := sure.Get(strconv.ParseUint(path.Base(r.URL.Path), 16, 64))
	for http.NewResponseController(w).Flush() == nil {
		m := &raftpb.Message{Type: raftpb.MessageType_MsgHeartbeat.Enum()} // It only keeps the link open.
		if i.forging.Load() {
			m = &raftpb.Message{Type: raftpb.MessageType_MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: &to, Term: new(uint64(forgedTerm))}
		}
		encoded := sure.Get(proto.Marshal(m))
		_, _ = w.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded...))
		time.Sleep(10 * time.Millisecond)
	}
}

// Write takes the server's log.
func (i *impostor) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "bad certificate") {
		i.refusals.Add(1)
	}
	return len(line), nil
}

// certify gives every member a certificate.
func (g *group) certify() {
	authority, dir := sure.Get(certs.NewAuthority("test")), g.t.TempDir()
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			g.t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	caFile := write("ca", authority.Cert)
	for _, peer := range g.membership.Members {
		pair := sure.Get(certs.Issue(authority, peer.ID, "127.0.0.1"))
		g.files = append(g.files, tlsFiles{CAFile: caFile, CertFile: write(peer.ID, pair.Cert), KeyFile: write(peer.ID+".key", pair.Key)})
	}
}

type tlsFiles struct{ CAFile, CertFile, KeyFile string }

func (g *group) tlsOf(i int, membership *coordinator.MembershipKeeper) *tls.Config {
	if g.files == nil {
		return nil
	}
	t := g.files[i]
	return sure.Get(certs.Open(t.CertFile, t.KeyFile)).Mutual(sure.Get(certs.Read(t.CAFile)), func(h certs.Holder) bool { return membership.Current().Refuses(h) })
}

func TestAMemberTakesNoMessageFromARevokedKeyThatItDials(t *testing.T) {
	g := newGroup(t, 3)
	g.certify()
	g.startAll()
	g.stop(2)
	var thief impostor
	var listener net.Listener
	g.await("the port", func() bool {
		listener, _ = net.Listen("tcp", g.membership.Members[2].RaftAddr)
		return listener != nil
	})
	stolen := sure.Get(tls.LoadX509KeyPair(g.files[2].CertFile, g.files[2].KeyFile))
	server := &http.Server{Handler: &thief, ErrorLog: log.New(&thief, "", 0)}
	go server.Serve(tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{stolen}}))
	defer server.Close()
	g.await("both members to listen to it", func() bool { return thief.streams.Load() == 2 })

	obeyed := func() bool { return g.term().member.server.Term() >= forgedTerm }
	if obeyed() {
		t.Fatal("the term is that high already")
	}
	for _, c := range g.runs[:2] {
		c.config.Membership.Hear(coordinator.Membership{Removed: []coordinator.Removal{{KeyID: certs.KeyID(stolen.Leaf)}}})
	}
	thief.forging.Store(true)
	g.await("its streams to end, and new ones to be refused", func() bool { return thief.streams.Load() == 0 && thief.refusals.Load() >= 10 || obeyed() })
	if g.commit(put("key", "value")); obeyed() {
		t.Error("the members have taken a forged message")
	}
}
