package etcd

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"strake/internal/admission"
	"strake/internal/coordinator"
	"strake/internal/rpc"
)

const (
	maxPeerHeadBytes = 8 << 10
	peerWriteBytes   = 16 << 10 // Each has its own timeout, so a long message may cross a link of 1 Mbit/s.
	peerHeadTimeout  = 5 * time.Second
	peerIdleTimeout  = time.Minute
	handshakeTimeout = 10 * time.Second
)

// openPaths are what etcd's members ask each other without naming their cluster.
var openPaths = []string{"/raft/probing", "/version", "/downgrade/enabled"}

// raftPort decides whom etcd's members talk to, whoever dials: only listed members of one incarnation, whose keys have not been revoked.
type raftPort struct {
	endpoint   *rpc.Endpoint // For asking a member which incarnation it is of.
	membership *coordinator.MembershipKeeper
	memory     Memory
	tls        *tls.Config                     // Nil for none.
	wrap       func(http.Handler) http.Handler // As Config.WrapRaft.
	log        *slog.Logger
}

// servePeers returns when the server is closed.
func (p raftPort) servePeers(server *http.Server, listener net.Listener) {
	_ = admission.ServeHTTP(server, impatientListener{listener}, p.tls)
}

// impatientListener's connections fail a write that gets nowhere. Raft's writer takes a member's new stream only once its
// write to the old one has ended. After a fault TCP would try that again, and so end it, only minutes later.
type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{conn}, nil
}

type impatientConn struct{ net.Conn }

// Write leaves the deadline alone, since a revocation cuts a stream by that.
func (c impatientConn) Write(p []byte) (int, error) {
	stalled := time.AfterFunc(rafthttp.ConnWriteTimeout, func() { c.Close() })
	defer stalled.Stop()
	for written := 0; ; stalled.Reset(rafthttp.ConnWriteTimeout) {
		n, err := c.Conn.Write(p[written:min(len(p), written+peerWriteBytes)])
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
	}
}

func (p raftPort) newPeerServer(m *member, raft http.Handler) *http.Server {
	handler := p.unlessRevoked(p.membersOnly(m, raft))
	if p.wrap != nil {
		handler = p.wrap(handler)
	}
	return &http.Server{
		Handler:           handler,
		MaxHeaderBytes:    maxPeerHeadBytes,
		ReadHeaderTimeout: peerHeadTimeout,
		IdleTimeout:       peerIdleTimeout,
		ErrorLog:          slog.NewLogLogger(p.log.Handler(), slog.LevelDebug),
	}
}

// membersOnly refuses all others, because etcd reads some bodies without limit and
// would tell them the cluster's ID. It also refuses a machine that has been
// replaced, which would otherwise speak with the same ID as its replacement, and a member of another incarnation.
func (p raftPort) membersOnly(m *member, next http.Handler) http.Handler {
	cluster := types.ID(p.endpoint.Identity().Cluster).String()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, query, _ := strings.Cut(r.Header.Get("X-PeerURLs"), "?")
		incarnation, _ := strconv.ParseUint(query, 10, 64) // Without one, the caller is treated as a founder.
		listed := func(peer coordinator.Member) bool {
			return raftURL(p.scheme(), peer) == from && p.isKin(r.Context(), m, peer, incarnation)
		}
		switch {
		case r.ContentLength == 0 && slices.Contains(openPaths, r.URL.Path):
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(peerHeadTimeout))
			next.ServeHTTP(w, r)
		case r.Header.Get("X-Etcd-Cluster-ID") == cluster && (from == "" || slices.ContainsFunc(p.membership.Current().Members, listed)):
			admission.Trust(r)
			next.ServeHTTP(w, r)
		default:
			refusePeer(w)
		}
	})
}

// refusePeer does not answer 403, which tells a member to shut down for good.
func refusePeer(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // Its body is not worth waiting for.
	w.Header().Set("Connection", "close")
	http.Error(w, "not on the roster", http.StatusServiceUnavailable)
}
