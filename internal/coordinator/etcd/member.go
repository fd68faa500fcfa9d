package etcd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"strake/internal/coordinator"
)

const (
	heartbeatInterval = 100 * time.Millisecond

	// A follower campaigns after between one and two times this many missed
	// heartbeats. The first of four to do so is usually close to one.
	electionTicks = 8

	// Together these bound the log that a member keeps, and copies to one that rejoins.
	entriesBetweenSnapshots = 2000
	entriesKeptForCatchUp   = 1000
	keptFiles               = 3

	maxRequestBytes  = 256 << 20
	handOverTimeout  = time.Second
	readdressTimeout = time.Second
)

func init() { wal.SegmentSizeBytes = 4 << 20 } // Etcd preallocates two, of 64 MB by default.

// member is a running etcd server. It has no client port: we call it in process.
type member struct {
	server    *etcdserver.EtcdServer
	peers     *http.Server
	scheme    string
	startTerm uint64
}

// memberID is the Raft ID of the seat at index.
func memberID(index int) types.ID { return types.ID(index + 1) }

func (c *Coordinator) scheme() string {
	if c.config.TLS != nil {
		return "https"
	}
	return "http"
}

func raftURL(scheme string, seat coordinator.Seat) string { return scheme + "://" + seat.RaftAddr }

// startMember starts etcd on a directory that was just installed at term.
func (c *Coordinator) startMember(term uint64) (*member, error) {
	listener, err := net.Listen("tcp", c.config.RaftBind)
	if err != nil {
		return nil, err
	}
	settings := c.serverConfig()
	server, err := etcdserver.NewServer(settings)
	if err != nil {
		listener.Close()
		return nil, err
	}
	server.Start()
	m := &member{server: server, scheme: c.scheme(), startTerm: term, peers: c.newPeerServer(etcdhttp.NewPeerHandler(settings.Logger, server))}
	go c.servePeers(m.peers, listener)
	return m, nil
}

func (c *Coordinator) serverConfig() config.ServerConfig {
	logger := newLogger(c.config.Log)
	self := types.URLs{url.URL{Scheme: c.scheme(), Host: c.seat.RaftAddr}}
	settings := config.ServerConfig{
		Name:              c.seat.ID,
		DataDir:           c.disk.current(),
		PeerURLs:          self,
		Logger:            logger,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(c.seat.ID, logger),

		TickMs:                     uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:          entriesBetweenSnapshots,
		SnapshotCatchUpEntries: entriesKeptForCatchUp,
		MaxSnapFiles:           keptFiles,
		MaxWALFiles:            keptFiles,
		MaxRequestBytes:        maxRequestBytes,
		BackendFreelistType:    bolt.FreelistMapType,
		QuotaBackendBytes:      -1, // Reaching a quota would refuse the deletes that make room.

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		DowngradeCheckTime:          time.Hour,
	}
	if t := c.config.TLS; t != nil {
		settings.PeerTLSInfo = transport.TLSInfo{TrustedCAFile: t.CAFile, CertFile: t.CertFile, KeyFile: t.KeyFile}
	}
	return settings
}

func (m *member) stop() {
	if m.leads() {
		m.handOver(context.Background())
	}
	m.server.HardStop()
	m.peers.Close()
}

func (m *member) leads() bool     { return m.server.Leader() == m.server.MemberID() }
func (m *member) hasLeader() bool { return m.server.Leader() != 0 }

func (m *member) recoveries() uint64 { return max(m.startTerm, m.server.Term()) / recoveryTerms }

// handOver offers leadership to one other member. If that fails, the caller
// either tries again later or stops, which causes an election.
func (m *member) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	self, others := m.server.MemberID(), m.server.Cluster().Members()
	for _, i := range rand.Perm(len(others)) {
		if others[i].ID != self {
			_ = m.server.MoveLeader(ctx, uint64(self), uint64(others[i].ID))
			return
		}
	}
}

// readdress brings etcd's own list of addresses into line with the roster. A
// failure is put right at the next call.
func (m *member) readdress(ctx context.Context, roster coordinator.Roster) {
	for index, seat := range roster.Seats {
		known, want := m.server.Cluster().Member(memberID(index)), []string{raftURL(m.scheme, seat)}
		if !slices.Equal(known.PeerURLs, want) {
			known.PeerURLs = want
			ctx, cancel := context.WithTimeout(ctx, readdressTimeout)
			_, _ = m.server.UpdateMember(ctx, *known)
			cancel()
		}
	}
}

// raiseTerm makes the member refuse every leader of an earlier Raft term. Any
// message that bears a term does that, and a stray answer has no other effect.
func (m *member) raiseTerm(ctx context.Context, term uint64) error {
	self := uint64(m.server.MemberID())
	return m.server.Process(ctx, &raftpb.Message{
		Type: raftpb.MessageType_MsgHeartbeatResp.Enum(), From: &self, To: &self, Term: &term,
	})
}

// newLogger passes etcd's errors on, and the rest only at level debug: it warns
// several times a second about any member that is down.
func newLogger(log *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	if log.Enabled(context.Background(), slog.LevelDebug) {
		return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(logWriter(log.Debug)), zap.InfoLevel))
	}
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(logWriter(log.Error)), zap.ErrorLevel))
}

type logWriter func(message string, args ...any)

func (w logWriter) Write(line []byte) (int, error) {
	w("etcd: " + strings.TrimSpace(string(line)))
	return len(line), nil
}
