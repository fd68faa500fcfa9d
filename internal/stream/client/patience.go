package client

import (
	"sync/atomic"
	"time"
)

const (
	worstHalfLife = 2 * time.Second
	// maxWorst keeps a long stall from making the client deaf to the next.
	maxWorst = time.Second

	// strainedAppend is how slow appends must have been for Strained.
	strainedAppend = 50 * time.Millisecond
)

// recentWorst is a decaying maximum: the longest that sound replicas have lately taken to answer. A
// replica is judged slow against it, and not against a constant, because under load they are all
// slow at times, and turning to another only adds to the load. Times are as Client.uptime. Updates
// may race; losing one only makes a timeout a little shorter.
type recentWorst struct{ took, at atomic.Int64 }

func (w *recentWorst) note(took, now time.Duration) {
	took = min(took, maxWorst)
	if took > w.get(now) {
		w.at.Store(int64(now))
		w.took.Store(int64(took))
	}
}

func (w *recentWorst) get(now time.Duration) time.Duration {
	halvings := max(0, now-time.Duration(w.at.Load())) / worstHalfLife
	return time.Duration(w.took.Load()) >> halvings
}

// Strained reports whether appends have lately been so slow that other writing had better wait.
func (c *Client) Strained() bool { return c.worstAppend.get(c.uptime()) > strainedAppend }
