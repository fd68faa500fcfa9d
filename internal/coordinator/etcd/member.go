package etcd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	heartbeatInterval = 50 * time.Millisecond

	// A follower campaigns after between one and two times this many missed
	// heartbeats. The first of four to do so is usually close to one.
	electionTicks = 10

	// Together these bound the log that a member keeps, and copies to one that rejoins.
	entriesBetweenSnapshots = 2000
	entriesKeptForCatchUp   = 1000
	keptFiles               = 3

	maxRequestBytes  = 256 << 20
	readdressTimeout = time.Second
)

func init() { wal.SegmentSizeBytes = 4 << 20 } // Etcd preallocates two, of 64 MB by default.

// member is a running etcd server. It has no client port: we call it in process.
type member struct {
	server      *etcdserver.EtcdServer
	peers       *http.Server
	scheme      string
	startTerm   uint64
	dir         fs.FileInfo // That it was started on.
	incarnation uint64      // As known when it started, so 0 for a founder.
	kin         sync.Map    // The IDs of the founders that have shown themselves to be of its incarnation.

	stopPurging func()

	follower atomic.Pointer[follower] // Nil while the managers lead.
	prober   prober
	damage   chan error // Takes the first sign that the disk cannot be trusted.

	inUse   sync.RWMutex // Held for reading by whoever goes round the server to its store.
	stopped bool
}

// memberID is the Raft ID of the member at index.
func memberID(index int) types.ID { return types.ID(index + 1) }

func (p raftPort) scheme() string {
	if p.tls != nil {
		return "https"
	}
	return "http"
}

func raftURL(scheme string, peer coordinator.Member) string { return scheme + "://" + peer.RaftAddr }

// startMember starts etcd on a directory that was just installed at term.
func (c *Coordinator) startMember(term, incarnation uint64) (*member, error) {
	dir, err := os.Stat(c.disk.current())
	if err != nil {
		return nil, err
	}
	listener, err := listenForPeers(c.config.RaftBind)
	if err != nil {
		return nil, err
	}
	settings := c.serverConfig(incarnation)
	server, err := etcdserver.NewServer(settings)
	if err != nil { // Its files were whole a moment ago, and it may have left some of itself running.
		giveUp(err)
	}
	if err := c.port.takeOverDialling(server); err != nil {
		listener.Close()
		return nil, err
	}
	server.Start()
	m := &member{server: server, scheme: c.port.scheme(), startTerm: term, dir: dir, incarnation: incarnation, damage: make(chan error, 1)}
	m.stopPurging = startPurging(c.disk.current(), purgeInterval, c.config.Log)
	m.peers = c.port.newPeerServer(m, etcdhttp.NewPeerHandler(settings.Logger, server))
	go c.port.servePeers(m.peers, listener)
	return m, nil
}

func (c *Coordinator) serverConfig(incarnation uint64) config.ServerConfig {
	logger := newLogger(c.config.Log)
	self := types.URLs{url.URL{Scheme: c.port.scheme(), Host: c.self.RaftAddr, RawQuery: fmt.Sprint(incarnation)}} // Etcd sends this with every request.
	settings := config.ServerConfig{
		Name:              c.self.ID,
		DataDir:           c.disk.current(),
		PeerURLs:          self,
		PeerTLSInfo:       transport.TLSInfo{ServerName: nobody},
		Logger:            logger,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(c.self.ID, logger),

		TickMs:                     uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:          entriesBetweenSnapshots,
		SnapshotCatchUpEntries: entriesKeptForCatchUp,
		MaxRequestBytes:        maxRequestBytes,
		BackendFreelistType:    bolt.FreelistMapType,
		QuotaBackendBytes:      -1, // Reaching a quota would refuse the deletes that make room.

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		DowngradeCheckTime:          time.Hour,
	}
	return settings
}

func (m *member) stop() {
	m.inUse.Lock()
	m.stopped = true
	m.inUse.Unlock()
	m.server.HardStop()
	m.stopPurging()
	m.peers.Close()
}

// use keeps the server from stopping while work runs, since a closed store ends the process.
func (m *member) use(work func() error) error {
	m.inUse.RLock()
	defer m.inUse.RUnlock()
	if m.stopped {
		return errors.New("etcd has stopped")
	}
	return work()
}

// noteDamage has the member replaced if err says that its disk is damaged.
func (m *member) noteDamage(err error) {
	if errors.Is(err, errDamaged) {
		select {
		case m.damage <- err:
		default:
		}
	}
}

func (m *member) leads() bool     { return m.server.Leader() == m.server.MemberID() }
func (m *member) hasLeader() bool { return m.server.Leader() != 0 }

func (m *member) recoveries() uint64 { return max(m.startTerm, m.server.Term()) / recoveryTerms }

// readdress brings etcd's own list of addresses into line with the membership. A
// failure is put right at the next call.
func (m *member) readdress(ctx context.Context, membership coordinator.Membership) {
	for index, peer := range membership.Members {
		known, want := m.server.Cluster().Member(memberID(index)), []string{raftURL(m.scheme, peer)}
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
	write, level := logWriter(log.Error), zap.ErrorLevel
	if log.Enabled(context.Background(), slog.LevelDebug) {
		write, level = log.Debug, zap.InfoLevel
	}
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(write), level), zap.WithFatalHook(fatalHook{}))
}

type logWriter func(message string, args ...any)

func (w logWriter) Write(line []byte) (int, error) {
	w("etcd: " + strings.TrimSpace(string(line)))
	return len(line), nil
}
