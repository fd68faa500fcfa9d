package socket

import (
	"cmp"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A write of this size is a burst, until the peer has acknowledged all that was written.
	burstBytes = 64 << 10

	paceInterval = 10 * time.Millisecond
)

// pacer has the kernel spread large writes over time, so that they wait in their sockets and not in the queue of a
// narrow link, where every small packet would wait behind them.
type pacer struct {
	mu        sync.Mutex
	link      linkRate
	bursts    map[*conn]*burst
	sampledAt time.Time
}

// burst is a connection as it was at the last sample.
type burst struct {
	sent, acknowledged uint64
	pace               int
}

var nodePacer = pacer{bursts: map[*conn]*burst{}}

// PaceBursts has a stream's large writes share the node's link with those of the other paced streams.
// It must come before the first write.
func PaceBursts(stream Stream) {
	if s, ok := stream.(*adoptedStream); ok {
		peer, _ := s.inner.remote.(*net.TCPAddr)
		s.paced = peer != nil && !peer.IP.IsLoopback()
	}
}

// begin comes before a large write.
func (p *pacer) begin(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bursts[c] != nil {
		return
	}
	info, now := c.tcpInfo(), time.Now()
	if info == nil {
		return
	}
	if len(p.bursts) == 0 {
		p.sampledAt = now
		time.AfterFunc(paceInterval, p.sample)
	}
	p.bursts[c] = &burst{acknowledged: info.Bytes_acked}
	p.shareLocked()
}

func (p *pacer) sample() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	s := linkSample{took: now.Sub(p.sampledAt), queued: true}
	for c, b := range p.bursts {
		info := c.tcpInfo()
		if info == nil {
			delete(p.bursts, c)
			continue
		}
		isNear := time.Duration(info.Min_rtt)*time.Microsecond < paceInterval/2
		s.queued = s.queued && isNear && info.Bytes_acked < b.sent
		s.delivered += int64(info.Bytes_acked - b.acknowledged)
		b.sent, b.acknowledged = info.Bytes_sent-info.Bytes_retrans, info.Bytes_acked
		// A connection that has timed out takes no share from the others.
		if info.Notsent_bytes == 0 && info.Unacked <= 1 || info.Retransmits > 0 {
			c.setPace(b, 0)
			delete(p.bursts, c)
		}
	}
	p.sampledAt = now
	p.link.observe(s, now)
	if len(p.bursts) == 0 {
		p.link.pause()
		return
	}
	p.shareLocked()
	time.AfterFunc(paceInterval, p.sample)
}

func (p *pacer) shareLocked() {
	pace := p.link.pace(len(p.bursts))
	for c, b := range p.bursts {
		c.setPace(b, pace)
	}
}

// tcpInfo returns nil once the connection is closed.
func (c *conn) tcpInfo() *unix.TCPInfo {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed.Load() {
		return nil
	}
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return nil
	}
	return info
}

func (c *conn) setPace(b *burst, bytesPerSecond int) {
	const unlimited = -1
	c.mu.RLock()
	defer c.mu.RUnlock()
	if b.pace != bytesPerSecond && !c.closed.Load() {
		b.pace = bytesPerSecond
		_ = unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(bytesPerSecond, unlimited)) // Without it, bursts go unpaced.
	}
}
