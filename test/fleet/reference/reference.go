// Package reference is the yardstick for a cluster's latency. It makes Strake's network hops and syncs, and does nothing else.
//
// A front-end takes a Put Blob or a Get Blob, computes one HMAC, and passes it to the key's owner. The owner keeps the blobs in
// memory, and answers a put once a group commit has been synced on three nodes. There is no TLS, and no handling of failures.
package reference

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"hash/fnv"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	maxQueued     = 1 << 16
	maxGroupBytes = 4 << 20
	redialPause   = 100 * time.Millisecond
)

// Config describes one node.
type Config struct {
	Self           int
	Peers          []string // Every node's address for its peers, this one's too.
	Clients, Links net.Listener
	Journal        *os.File
}

type node struct {
	ctx          context.Context
	peers        []*link
	blobs        sync.Map
	log, journal chan write
}

type write struct {
	body []byte
	done func()
}

// Serve runs a node until ctx ends or it fails, and returns the cause. It closes the listeners.
func Serve(ctx context.Context, config Config) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, func() { config.Clients.Close(); config.Links.Close() })
	n := &node{ctx: ctx, log: make(chan write, maxQueued), journal: make(chan write, maxQueued)}
	go func() { fail(n.accept(config.Links)) }()
	go func() {
		fail(n.commitGroups(n.journal, func(group []byte) error {
			if _, err := config.Journal.Write(group); err != nil {
				return err
			}
			return config.Journal.Sync()
		}))
	}()
	for _, addr := range config.Peers {
		if err := n.connect(addr); err != nil {
			return context.Cause(ctx)
		}
	}
	go func() {
		fail(n.commitGroups(n.log, func(group []byte) error { return n.replicate(config.Self, group) }))
	}()
	fail(fasthttp.Serve(config.Clients, n.handle))
	return context.Cause(ctx)
}

func (n *node) accept(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		newLink(n.ctx, conn, n.serve)
	}
}

// connect waits for a peer to start.
func (n *node) connect(addr string) error {
	for {
		if conn, err := new(net.Dialer).DialContext(n.ctx, "tcp", addr); err == nil {
			n.peers = append(n.peers, newLink(n.ctx, conn, n.serve))
			return nil
		}
		if err := wait.Sleep(n.ctx, redialPause); err != nil {
			return err
		}
	}
}

func (n *node) handle(request *fasthttp.RequestCtx) {
	signature, name := hmac.New(sha256.New, make([]byte, 64)), fnv.New64a()
	signature.Write(request.Path())
	signature.Sum(nil)
	name.Write(request.Path())
	m, answered := message{op: get, key: name.Sum64(), body: request.PostBody()}, make(chan []byte, 1)
	if request.IsPut() {
		m.op = put
		request.SetStatusCode(http.StatusCreated)
	}
	n.peers[m.key%uint64(len(n.peers))].call(m, func(body []byte) { answered <- body })
	select {
	case body := <-answered:
		request.SetBody(body)
	case <-n.ctx.Done():
		request.SetStatusCode(http.StatusInternalServerError)
	}
}

func (n *node) serve(from *link, m message) {
	switch m.op {
	case get:
		stored, _ := n.blobs.Load(m.key)
		blob, _ := stored.([]byte)
		from.reply(m, blob)
	case put:
		n.log <- write{m.body, func() { n.blobs.Store(m.key, m.body); from.reply(m, nil) }}
	case replicate:
		n.journal <- write{m.body, func() { from.reply(m, nil) }}
	}
}

// commitGroups gives flush all the writes that arrived during its last call.
func (n *node) commitGroups(writes <-chan write, flush func([]byte) error) error {
	var bodies []byte
	var group []write
	for {
		select {
		case w := <-writes:
			bodies, group = append(bodies[:0], w.body...), append(group[:0], w)
		case <-n.ctx.Done():
			return n.ctx.Err()
		}
		for len(writes) > 0 && len(bodies) < maxGroupBytes {
			w := <-writes
			bodies, group = append(bodies, w.body...), append(group, w)
		}
		if err := flush(bodies); err != nil {
			return err
		}
		for _, w := range group {
			w.done()
		}
	}
}

func (n *node) replicate(self int, group []byte) error {
	synced := make(chan struct{}, stream.Replicas)
	for i := range stream.Replicas {
		n.peers[(self+i)%len(n.peers)].call(message{op: replicate, body: group}, func([]byte) { synced <- struct{}{} })
	}
	for range stream.Replicas {
		if !wait.For(n.ctx, synced) {
			return n.ctx.Err()
		}
	}
	return nil
}
