package rpctest

import "time"

// windowBytes is how much of one connection may be queued at a narrow link.
const windowBytes = 64 << 10

// link joins one address to the network. All its connections share a queue in each direction.
type link struct {
	bytesPerSecond        int
	carriedIn, carriedOut int
	in, out               time.Time // When each queue will be empty.
}

// SetBandwidth narrows an address's link. Writes then block, so that busy connections take turns.
func (n *Network) SetBandwidth(addr string, bytesPerSecond int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[addr] = &link{bytesPerSecond: bytesPerSecond}
}

// Carried counts the bytes that an address's link has taken each way since its bandwidth was set.
func (n *Network) Carried(addr string) (in, out int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[addr]; l != nil {
		return l.carriedIn, l.carriedOut
	}
	return 0, 0
}

// carry queues some of the bytes at the links of both ends, and returns how long they will take to pass.
func (n *Network) carry(r route, bytes int) (sent int, queued time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[r.from]; l != nil {
		bytes = min(bytes, windowBytes)
		queued = l.enqueue(&l.out, bytes)
		l.carriedOut += bytes
	}
	if l := n.links[r.to]; l != nil {
		bytes = min(bytes, windowBytes)
		queued = max(queued, l.enqueue(&l.in, bytes))
		l.carriedIn += bytes
	}
	return bytes, queued
}

func (l *link) enqueue(emptyAt *time.Time, bytes int) time.Duration {
	queued := max(0, time.Until(*emptyAt)) + time.Duration(bytes)*time.Second/time.Duration(l.bytesPerSecond)
	*emptyAt = time.Now().Add(queued)
	return queued
}
