package queue

import (
	"encoding/binary"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/wire"
)

var (
	put    = command(0x37, "queue.put", partition.Writes, runPut)
	update = command(0x38, "queue.update", partition.Writes, runUpdate)
	remove = command(0x39, "queue.delete-message", partition.Deletes, runRemove)

	// The messages only move here from an outbox, so this runs even if the cluster is full.
	deliver = bulk(command(0xa3, "queue.deliver", partition.Deletes, runDeliver))
)

// ID names a message: its queue's incarnation, and its number there.
type ID [16]byte

// Receipt is a pop receipt: the run time at which a hold lapses, and when it was issued. For a
// message in the line they are zero, and when it was put.
type Receipt [16]byte

// Message is a message as a client sees it. Its times are calendar times.
type Message struct {
	ID                         ID
	Receipt                    Receipt
	Inserted, Expires, Visible time.Time
	Dequeues                   int64
	Text                       []byte
}

// deliveryBytes bounds what appendDelivery adds besides the text.
const deliveryBytes = 80

// offsetFollows is set in a delivery's time of insertion if the calendar's offset from run time follows its times.
const offsetFollows = ticks(1) << 62

// appendDelivery adds a message to a reply, with the receipt for h.
func (q *queue) appendDelivery(b []byte, m message, h hold, text []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, q.idPrefix())
	b = binary.BigEndian.AppendUint64(b, m.number)
	b = h.issued.append(h.until.append(b))
	if offset := q.now - q.run; offset == 0 {
		b = m.expires.append(m.inserted.append(b))
	} else {
		b = offset.append(m.expires.append((m.inserted | offsetFollows).append(b)))
	}
	return wire.AppendBytes(wire.AppendUint(b, h.dequeues), text)
}

func readDelivery(r *wire.Reader) (m Message) {
	copy(m.ID[:], r.Fixed(len(m.ID)))
	copy(m.Receipt[:], r.Fixed(len(m.Receipt)))
	inserted, expires, offset := readTicks(r), readTicks(r), ticks(0)
	if inserted&offsetFollows != 0 {
		inserted, offset = inserted&^offsetFollows, readTicks(r)
	}
	m.Inserted, m.Expires, m.Visible = inserted.time(), shownEnd(inserted, expires, offset), inserted.time()
	if until := ticks(binary.BigEndian.Uint64(m.Receipt[:])); until != 0 {
		m.Visible = shownEnd(ticks(binary.BigEndian.Uint64(m.Receipt[8:])), until, offset)
	}
	m.Dequeues, m.Text = int64(r.Uint()), r.Bytes()
	return m
}

// shownEnd gives the end of a timer in calendar time. Clients set timers in whole seconds, and expect
// the two times to differ by just those. So the fraction by which the timer has started late does not show.
func shownEnd(began, end, offset ticks) time.Time {
	if end == never {
		return end.time()
	}
	const second = ticks(base.TicksPerSecond)
	length := end + offset - began + second/2
	return (began + length - length%second).time()
}

func runPut(q *queue, args wire.Reader, text []byte) ([]byte, error) {
	delay, timeToLive := ticks(args.Int()), ticks(args.Int())
	q.leapAfterLoss()
	m := message{inserted: q.now, expires: never, text: text}
	if timeToLive > 0 {
		m.expires = q.after(timeToLive)
	}
	h := hold{issued: q.now, expires: m.expires}
	if delay > 0 {
		m.number = q.delayed | delayedBit
		q.delayed++
		h.until, h.number = q.after(delay), m.number
		q.addHold(h)
	} else {
		m.number = q.tail
		q.tail++
		q.waiting++
	}
	q.saveMessage(m)
	q.saveHeader()
	return q.appendDelivery(make([]byte, 0, deliveryBytes), m, h, nil), args.Err()
}

func bulk(command *partition.Command) *partition.Command {
	command.Bulk = true
	return command
}

func runDeliver(q *queue, _ wire.Reader, body []byte) ([]byte, error) {
	q.leapAfterLoss()
	texts := wire.NewReader(body)
	for texts.Len() > 0 {
		q.saveMessage(message{number: q.tail, inserted: q.now, expires: never, text: texts.Bytes()})
		q.tail++
		q.waiting++
	}
	q.saveHeader()
	return nil, texts.Err()
}

// redeem checks the ID and the receipt that start args, and takes the message out
// of the line or out of its hold. It returns the hold, whose until is zero for the line.
func (q *queue) redeem(args *wire.Reader) (hold, error) {
	prefix, number := uint64(readTicks(args)), uint64(readTicks(args))
	until, issued := readTicks(args), readTicks(args)
	if prefix != q.idPrefix() {
		return hold{}, errNoMessage
	}
	h, found, err := q.getHold(until, number)
	if err != nil {
		return hold{}, err
	}
	if found && h.issued == issued && q.run < h.expires {
		q.removeHold(h)
		return h, nil
	}
	switch m, found, err := q.getMessage(number); {
	case err != nil:
		return hold{}, err
	case !found || m.expires <= q.run:
		return hold{}, errNoMessage
	case until != 0 || issued != m.inserted || !q.inLine(m):
		return hold{}, errReceipt
	default:
		q.leaveLine(number)
		return hold{number: number, expires: m.expires}, nil
	}
}

func (q *queue) getHold(until ticks, number uint64) (h hold, found bool, err error) {
	key := q.holdKey(until, number)
	row, found, err := q.tx.Get(key)
	if found && err == nil {
		h, err = parseHold(key, row)
	}
	return h, found, err
}

func runRemove(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	h, err := q.redeem(&args)
	if err != nil {
		return nil, err
	}
	q.tx.Delete(q.messageKey(h.number))
	q.saveHeader()
	return nil, args.Err()
}

func runUpdate(q *queue, args wire.Reader, text []byte) ([]byte, error) {
	h, err := q.redeem(&args)
	if err != nil {
		return nil, err
	}
	wasInLine, hideFor, replaceText := h.until == 0, ticks(args.Int()), args.Bool()
	h.until, h.issued = q.after(hideFor), q.now
	if h.until > h.expires {
		return nil, &partition.Refusal{Code: "InvalidQueryParameterValue", Detail: "The message would expire before visibilitytimeout ends."}
	}
	if wasInLine || replaceText {
		m, err := q.heldMessage(h)
		if err != nil {
			return nil, err
		}
		m.bypassed = true
		if replaceText {
			m.text = text
		}
		q.saveMessage(m)
	}
	q.addHold(h)
	q.saveHeader()
	return q.appendDelivery(nil, message{number: h.number}, h, nil), args.Err()
}
