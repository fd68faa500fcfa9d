package etcd

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/names"
)

// nobody is a name that no certificate has. Etcd dials as soon as it is made, and on its own trusts only that.
const nobody = "no node has this name"

// takeOverDialling has a server that has yet to start dial by our settings, which know of revocations, and by our resolver.
// Whoever answers a member can send it any of Raft's messages, and is sent the log.
func (p raftPort) takeOverDialling(server *etcdserver.EtcdServer) error {
	raft, err := hidden[rafthttp.Transport](server, "r", "transport")
	if err != nil {
		return err
	}
	raft.RemoveAllPeers()
	if err := raft.Start(); err != nil { // For clients that nothing uses yet.
		return err
	}
	for field, owner := range map[string]any{"streamRt": raft, "pipelineRt": raft, "peerRt": server} {
		client, err := hidden[http.Transport](owner, field)
		if err != nil {
			return err
		}
		client.Proxy, client.DialContext = nil, names.System.Dialling(client.DialContext)
		client.DialTLSContext = p.secure(client.DialContext)
	}
	for _, m := range server.Cluster().Members() {
		if m.ID != server.MemberID() {
			raft.AddPeer(m.ID, m.PeerURLs)
		}
	}
	return nil
}

// hidden returns the pointer in an interface field that etcd does not export. It offers no other way to check a peer's key.
func hidden[T any](owner any, path ...string) (*T, error) {
	v := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		if v.Kind() == reflect.Struct {
			v = v.FieldByName(name)
		}
	}
	if v.Kind() != reflect.Interface || v.IsNil() || v.Elem().Type() != reflect.TypeFor[*T]() {
		return nil, fmt.Errorf("this version of etcd has no %v in %T", path, owner)
	}
	return (*T)(v.Elem().UnsafePointer()), nil
}

func (p raftPort) secure(dial names.DialFunc) names.DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		plain, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		config := p.tls.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr) // It has just been dialled.
		conn := tls.Client(plain, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			plain.Close()
			return nil, err
		}
		return revocable{conn, certs.HolderOf(conn.ConnectionState().PeerCertificates[0]), p.membership}, nil
	}
}

// revocable is a connection that carries nothing more once its peer's key has been revoked.
type revocable struct {
	net.Conn
	peer       certs.Holder
	membership *coordinator.MembershipKeeper
}

func (c revocable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.membership.Current().Refuses(c.peer) {
		return 0, certs.ErrRevoked
	}
	return n, err
}

func (c revocable) Write(p []byte) (int, error) {
	if c.membership.Current().Refuses(c.peer) {
		return 0, certs.ErrRevoked
	}
	return c.Conn.Write(p)
}
