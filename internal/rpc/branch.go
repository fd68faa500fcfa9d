package rpc

// Two recoveries of a cluster that knew nothing of each other may give one epoch or extent ID to different things.
// So a node takes requests only from nodes that follow the same recovery. A caller says which that is before its
// first request on a connection, and again whenever it changes. Programs that are not nodes follow none, and may call any.

// Branch names the latest recovery that a node follows. It is zero in a cluster that has had none.
type Branch [16]byte

// coordinatorMethods is the high byte of the methods by which nodes find their leader and learn its branch.
const coordinatorMethods = 0x01

// SetBranch applies to every request that is sent or received after it returns.
func (e *Endpoint) SetBranch(branch Branch) { e.branch.Store(&branch) }

func (e *Endpoint) ownBranch() Branch {
	if branch := e.branch.Load(); branch != nil {
		return *branch
	}
	return Branch{}
}

// crossesBranches reports whether a method may be called by a node of another branch.
func (e *Endpoint) crossesBranches(method uint16) bool {
	return e.methods.find(method).AnyBranch || method>>8 == coordinatorMethods
}

func (l *link) announceBranchLocked() {
	if own := l.peer.endpoint.ownBranch(); own != l.branch {
		l.branch = own
		l.out.push(0, branchTag, append([]byte(nil), own[:]...), nil, false)
	}
}
