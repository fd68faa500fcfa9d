package rpctest

import "time"

// windowBytes is how much of one connection may be queued at a narrow link.
const windowBytes = 64 << 10

// link joins one address to the network. All its connections share a queue in each direction.
type link struct {
	bytesPerSecond int
	in, out        time.Time // When each queue will be empty.
}

// SetBandwidth narrows an address's link. Writes then block, so that busy connections take turns.
func (n *Network) SetBandwidth(addr string, bytesPerSecond int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[addr] = &link{bytesPerSecond: bytesPerSecond}
}

// carry queues some of the bytes at the links of both ends, and returns how long they will take to pass.
func (n *Network) carry(r route, bytes int) (sent int, queued time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[r.from]; l != nil {
		bytes = min(bytes, windowBytes)
		queued = l.enqueue(&l.out, bytes)
	}
	if l := n.links[r.to]; l != nil {
		bytes = min(bytes, windowBytes)
		queued = max(queued, l.enqueue(&l.in, bytes))
	}
	return bytes, queued
}

func (l *link) enqueue(emptyAt *time.Time, bytes int) time.Duration {
	queued := max(0, time.Until(*emptyAt)) + time.Duration(bytes)*time.Second/time.Duration(l.bytesPerSecond)
	*emptyAt = time.Now().Add(queued)
	return queued
}
