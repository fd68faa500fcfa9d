package rpc

// An address proves nothing: a node that has left may have a successor there, and a host's name may
// for a while lead to another machine. So a request can name the node that it is for.

// SetName says which node this endpoint is. Until then it answers to any name.
func (e *Endpoint) SetName(node string) { e.name.Store(&node) }

// Named returns the peer for requests that only that node may take, so that an answer is that node's too.
// Any other at the address fails them with Unreachable. It shares the connections of p.
func (p *Peer) Named(node string) *Peer {
	return &Peer{endpoint: p.endpoint, addr: p.addr, links: p.links, node: node}
}

// checkName fails if a request that names node is not for this endpoint.
func (e *Endpoint) checkName(node string) error {
	if own := e.name.Load(); own != nil && node != "" && node != *own {
		return Errorf(Unreachable, "the node at %s is %s, and not %.64s", e.addr, *own, node)
	}
	return nil
}
