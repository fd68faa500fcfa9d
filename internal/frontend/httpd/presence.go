package httpd

import (
	"strings"
	"sync"
	"time"

	"strake/internal/limits"
	"strake/internal/wait"
)

const (
	// statusLineStart is how every answer begins, so it can be sent before the rest is known.
	statusLineStart = "HTTP/1.1 "

	// interimAnswer is the one that clients most surely pass over.
	interimAnswer = statusLineStart + "100 Continue\r\n\r\n"

	// prolongAfter is how much of its life a request uses before its client is asked for another.
	prolongAfter = 3 * time.Second

	// presenceLife is for how long a client that was known to be there is taken to be there still.
	// With limits.WriteLife it makes the ten seconds that clients are promised.
	presenceLife = limits.Presence

	minAcknowledgementPoll = 100 * time.Microsecond
)

// presence is what a connection knows of whether its client has closed it.
//
// A client's kernel goes on sending a request after the client has given up and closed, for minutes
// if the link is bad, and the close comes only behind it. Nothing in such a request shows its age.
// But a closed socket does not acknowledge data. On a busy connection a request brings the acknowledgement
// of the previous answer with it, unless it was pipelined. Otherwise we send the start of the answer early.
type presence struct {
	mu        sync.Mutex
	at        time.Time // The client had not closed by then.
	answered  time.Time // When the last answer began. That shows nothing until it has been acknowledged.
	asked     time.Time // When the start of this one was sent early.
	answering bool      // Nothing more may be sent early.
	sentEarly int       // How much of statusLineStart.
	padding   string    // What follows that each time that the client is asked again. If it is empty, an interim answer does.
	proof     int64     // The client is there if it acknowledges this many of the connection's bytes. It is zero until that is asked.
}

// paddingFor returns a blank if the client would take an interim answer for the final one, as Microsoft's SDK for C++
// does with the transport that it has outside Windows. RFC 9112 lets a recipient pass over blanks ahead of the status code.
// That SDK passes over tabs but not spaces, and a proxy, which writes the line anew, more surely over spaces.
func paddingFor(headers []Field) string {
	misreads, blank := false, "\t"
	for _, h := range headers {
		switch {
		case SameName(h.Name, "User-Agent"):
			misreads = strings.Contains(h.Value, "azsdk-cpp-") && !strings.Contains(h.Value, "(Windows")
		case SameName(h.Name, "X-Forwarded-For"):
			blank = " "
		}
	}
	if !misreads {
		return ""
	}
	return blank
}

func (p *presence) beginRequest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answering, p.sentEarly, p.padding, p.proof = false, 0, "", 0
}

// beginAnswer returns how much of the answer has gone already.
func (p *presence) beginAnswer(now time.Time) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answered, p.answering = now, true
	return p.sentEarly
}

func (p *presence) noteProof() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.at = p.asked
}

// Confirm implements partition.Caller.
func (c *Client) Confirm(deadline time.Time) bool {
	began := time.Now()
	if !began.Before(deadline) {
		return false
	}
	proof, err := c.ask(began)
	for proof > 0 && err == nil && !wait.Closed(c.Leaving()) && time.Now().Before(deadline) {
		if _, acknowledged := c.origin.Delivered(); acknowledged >= proof {
			c.presence.noteProof()
			return true
		}
		c.loopHandle.Sleep(min(max(time.Since(began)/4, minAcknowledgementPoll), time.Until(deadline)))
	}
	return proof == 0 && err == nil
}

// ask returns how many bytes the client must acknowledge, which is none if it was there a moment ago.
func (c *Client) ask(now time.Time) (proof int64, err error) {
	p := &c.presence
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.proof > 0:
		return p.proof, nil
	case c.origin == nil || p.answering || now.Sub(p.at) < presenceLife:
		return 0, nil
	case now.Sub(p.answered) < presenceLife:
		if written, acknowledged := c.origin.Delivered(); acknowledged == written {
			p.at = p.answered
			return 0, nil
		}
	}
	p.asked = now
	// A write that timed out would leave TLS unable to send the refusal. It waits only for a client that reads no answers.
	_ = c.conn.SetWriteDeadline(now.Add(maxStall))
	if err := c.sendEarly(); err != nil {
		return 0, err
	}
	var acknowledged int64
	p.proof, acknowledged = c.origin.Delivered()
	if acknowledged < p.proof {
		err = c.sendEarly() // A receiver may put off acknowledging one segment, but not two.
	}
	return p.proof, err
}

// sendEarly sends the first half of statusLineStart, or the rest of it, or else any padding.
func (c *Client) sendEarly() error {
	p := &c.presence
	next := statusLineStart[p.sentEarly:]
	switch {
	case p.sentEarly == 0:
		next = next[:len(next)/2]
	case next == "":
		next = p.padding
	}
	n, err := c.conn.Write([]byte(next))
	p.sentEarly = min(p.sentEarly+n, len(statusLineStart))
	return err
}

// prolong begins the request's life afresh if its client acknowledges new bytes. Probes
// would not do, since a closed socket answers those until its close has got through.
// It reports whether the answer is no longer a plain one.
func (c *Client) prolong(headers []Field) (unusual bool) {
	now, arrived := time.Now(), c.Arrived()
	if now.Sub(arrived) < prolongAfter {
		return false
	}
	unusual, err := c.forgetPresence(now, paddingFor(headers))
	if err == nil && c.Confirm(arrived.Add(limits.WriteLife)) {
		c.copied = now
	}
	return unusual
}

// forgetPresence lets the client be asked again. Without padding, it makes an interim answer of what was sent early.
func (c *Client) forgetPresence(now time.Time, padding string) (hadAsked bool, _ error) {
	p := &c.presence
	p.mu.Lock()
	defer p.mu.Unlock()
	hadAsked = p.sentEarly > 0
	if hadAsked && padding == "" {
		_ = c.conn.SetWriteDeadline(now.Add(maxStall))
		if _, err := c.conn.Write([]byte(interimAnswer[p.sentEarly:])); err != nil {
			c.conn.Close() // No answer can follow a part of that one.
			return true, err
		}
		p.sentEarly = 0
	}
	p.at, p.answered, p.padding, p.proof = time.Time{}, time.Time{}, padding, 0
	return hadAsked, nil
}
