package queue

import (
	"bytes"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

var (
	// A full cluster must allow receives, or no message could be deleted.
	receive = withoutTextsInLog(delivering(command(0x3a, "queue.receive", partition.Deletes, runReceive)))
	peek    = delivering(command(0x3b, "queue.peek", partition.Reads, runPeek))
	sweep   = delivering(command(0x3c, "queue.sweep", partition.Deletes, runSweep))
)

// delivering gives a command the footprint of its messages in XML. So a receive hides none that there is no memory to send.
func delivering(c *partition.Command) *partition.Command {
	c.Footprint = func(reply []byte) int {
		escaped := 0
		for _, special := range []byte("<>&\"\r") {
			escaped += bytes.Count(reply, []byte{special})
		}
		return 3*len(reply) + len("&quot;")*escaped
	}
	return c
}

const (
	// maxSkipped bounds the rows that one command passes over: those of messages
	// that have expired or were updated while in the line.
	maxSkipped = 1024

	// scanFrom is the number of messages for which one scan is cheaper than a Get for each.
	scanFrom = 4
)

// delivery is a visible message, with its lapsed hold unless it is in the line.
type delivery struct {
	message message
	hold    hold
}

// search finds the next visible messages. It keeps the header in memory up to date, as if they had
// been removed. It writes only if consume is set, as for a receive but not a peek.
type search struct {
	*queue
	want    int
	consume bool // Delete the holds that it takes, and the expired rows that it meets.
	skipped int
}

func (s *search) wantsMore() bool { return len(s.taken) < s.want && !s.cutShort() }

// cutShort reports whether there may be visible messages that the search did not reach.
func (s *search) cutShort() bool { return s.skipped >= maxSkipped }

// find takes messages whose holds have lapsed first, since they are the oldest. But if those fill a
// search while others wait in the line, the next search starts with the line. So neither a backlog
// nor a message that nobody deletes starves the other.
func (s *search) find() error {
	if s.lineFirst {
		s.lineFirst = false
		if err := s.searchLine(); err != nil {
			return err
		}
		return s.searchHolds()
	}
	if err := s.searchHolds(); err != nil {
		return err
	}
	s.lineFirst = len(s.taken) == s.want && s.waiting > 0
	return s.searchLine()
}

func (s *search) searchLine() error {
	for s.waiting > 0 && s.wantsMore() {
		if min(uint64(s.want-len(s.taken)), s.waiting) >= scanFrom {
			return s.scanLine()
		}
		m, found, err := s.getMessage(s.head)
		if err != nil {
			return err
		}
		if !found {
			return s.scanLine() // There is no telling how long the gap is.
		}
		s.considerInLine(m)
	}
	return nil
}

func (s *search) scanLine() error {
	cursor := s.tx.Scan(keys.Interval{Start: bytes.Clone(s.messageKey(s.head)), End: bytes.Clone(s.messageKey(s.tail))})
	for s.waiting > 0 && s.wantsMore() {
		if !cursor.Next() {
			if err := cursor.Err(); err != nil {
				return err
			}
			return rpc.Errorf(rpc.Corrupt, "the line of %s is %d messages short", keys.Format(s.boundary), s.waiting)
		}
		m, err := parseMessage(numberOf(cursor.Key()), cursor.Row())
		if err != nil {
			return err
		}
		m.text = bytes.Clone(m.text)
		s.considerInLine(m)
	}
	return nil
}

// considerInLine moves the head past m, the first message at or after it.
func (s *search) considerInLine(m message) {
	s.head = m.number
	if m.bypassed {
		s.head++
		s.skipped++
		return
	}
	s.leaveLine(m.number)
	if m.expires <= s.run {
		s.skipExpired(m.number)
	} else {
		s.taken = append(s.taken, delivery{message: m})
	}
}

func (s *search) skipExpired(number uint64) {
	s.skipped++
	if s.consume {
		s.tx.Delete(s.messageKey(number))
	}
}

func (s *search) searchHolds() error {
	for len(s.holds) > 0 && s.holds[0].first <= s.run && s.wantsMore() {
		if err := s.scanFirstWindow(); err != nil {
			return err
		}
	}
	return nil
}

// scanFirstWindow takes lapsed holds from the first window, and moves its start
// past all that it has seen, so that no later search meets their tombstones.
func (s *search) scanFirstWindow() error {
	w := s.holds[0]
	end := min(w.last, s.run) + 1
	cursor := s.tx.Scan(keys.Interval{Start: bytes.Clone(s.holdKey(w.first, 0)), End: bytes.Clone(s.holdKey(end, 0))})
	for left := w.count; left > 0 && s.wantsMore(); left-- {
		if !cursor.Next() {
			s.holds.advance(end)
			if cursor.Err() == nil && end > w.last {
				return rpc.Errorf(rpc.Corrupt, "a window of %s is %d holds short", keys.Format(s.boundary), left)
			}
			return cursor.Err()
		}
		h, err := parseHold(cursor.Key(), cursor.Row())
		if err != nil {
			return err
		}
		if err := s.considerLapsed(h); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) considerLapsed(h hold) error {
	s.holds.advance(h.until)
	if s.consume {
		s.removeHold(h)
	} else {
		s.holds.remove(h.until)
	}
	if h.expires <= s.run {
		s.skipExpired(h.number)
		return nil
	}
	m, err := s.heldMessage(h)
	s.taken = append(s.taken, delivery{m, h})
	return err
}

// heldMessage returns the message of a hold that has not expired.
func (q *queue) heldMessage(h hold) (message, error) {
	m, found, err := q.getMessage(h.number)
	if err == nil && !found {
		err = rpc.Errorf(rpc.Corrupt, "message %#x of %s has a hold and no text", h.number, keys.Format(q.boundary))
	}
	return m, err
}

// searchEnd starts a search's reply.
type searchEnd byte

const (
	complete            searchEnd = 0
	cutShort            searchEnd = 1
	cutShortButReadable searchEnd = 2 // It is a peek, which peekFrom can go on with.
)

func (s *search) end() searchEnd {
	switch {
	case !s.cutShort():
		return complete
	case !s.consume:
		return cutShortButReadable
	}
	return cutShort
}

// reply says how the search ended, and then lists what it took.
func (s *search) reply() []byte {
	size := 1
	for _, d := range s.taken {
		size += deliveryBytes + len(d.message.text)
	}
	b := append(make([]byte, 0, size), byte(s.end()))
	for _, d := range s.taken {
		b = s.appendDelivery(b, d.message, d.hold, d.message.text)
	}
	return b
}

func runReceive(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	s := search{queue: q, want: int(args.Uint()), consume: true}
	hideFor := ticks(args.Int())
	if err := s.find(); err != nil {
		return nil, err
	}
	for i := range q.taken {
		d := &q.taken[i]
		d.hold = hold{until: q.after(hideFor), number: d.message.number, issued: q.now, expires: d.message.expires, dequeues: d.hold.dequeues + 1}
		q.addHold(d.hold)
	}
	if len(q.taken) > 0 || s.skipped > 0 {
		q.saveHeader()
	}
	return s.reply(), args.Err()
}

func runPeek(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	s := search{queue: q, want: int(args.Uint())}
	if err := s.find(); err != nil {
		return nil, err
	}
	for i := range q.taken {
		q.taken[i].hold = hold{dequeues: q.taken[i].hold.dequeues} // A peek earns no receipt.
	}
	return s.reply(), args.Err()
}

// runSweep clears away what cut a peek short. If it meets a visible message it
// writes nothing, and replies as that peek would.
func runSweep(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	before := q.header
	before.holds = slices.Clone(q.holds)
	if reply, err := runPeek(q, args, nil); err != nil || len(q.taken) > 0 {
		return reply, err
	}
	q.header = before
	return runReceive(q, args, nil) // From the same state it finds no more than the peek did.
}
