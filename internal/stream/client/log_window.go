package client

const (
	// sharedWindowBytes is how far all of a client's logs together send large batches
	// ahead of their replicas' answers. They mostly share three nodes, each of which
	// bounds what it takes from all its writers.
	sharedWindowBytes = 16 << 20
	// Smaller batches neither count nor wait, so a backlog holds up only its own ranges.
	largeBatchBytes = 32 << 10
)

// enterWindowLocked reports whether l may send a batch as f. If not, l stays scheduled,
// and joins the first round after some room has been made.
func (l *Log) enterWindowLocked(f *flight, bytes int64) bool {
	if bytes < largeBatchBytes {
		return true
	}
	rs := &l.set.client.rounds
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.windowBytes >= sharedWindowBytes {
		rs.parked, l.scheduled = append(rs.parked, l), true
		return false
	}
	rs.windowBytes += bytes
	f.windowBytes = bytes
	return true
}

// leaveWindowLocked gives back the room of flights that have been answered, or that
// other logs should not have to wait for.
func (l *Log) leaveWindowLocked(flights ...*flight) {
	var freed int64
	for _, f := range flights {
		freed += f.windowBytes
		f.windowBytes = 0
	}
	if freed == 0 {
		return
	}
	rs := &l.set.client.rounds
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.windowBytes -= freed
	if len(rs.parked) > 0 {
		rs.waiting, rs.parked = append(rs.parked, rs.waiting...), nil
		rs.wake.Notify()
	}
}
