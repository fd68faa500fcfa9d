package client

const (
	// sharedWindowBytes is how far all of a client's logs together send large batches
	// ahead of their replicas' answers. They mostly share three nodes, each of which
	// refuses more than 64 MiB from all its writers.
	sharedWindowBytes = 16 << 20
	// Smaller batches neither count nor wait, so a backlog holds up only its own ranges.
	largeBatchBytes = 32 << 10
)

// enterWindow reports whether l may send a batch as f. If not, l stays scheduled,
// and joins the first round after some room has been made. The caller holds l.mu.
func (l *Log) enterWindow(f *flight, bytes int64) bool {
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
	rs.windowBytes, f.windowBytes = rs.windowBytes+bytes, bytes
	return true
}

// leaveWindow gives back the room of flights that have been answered, or that
// other logs should not have to wait for. The caller holds l.mu.
func (l *Log) leaveWindow(flights ...*flight) {
	var freed int64
	for _, f := range flights {
		freed, f.windowBytes = freed+f.windowBytes, 0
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
