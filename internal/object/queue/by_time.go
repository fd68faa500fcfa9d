//go:build queue_by_time

package queue

import (
	"bytes"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// This is the simplest other layout, to measure against: one row for each message,
// keyed by when it is visible. A receive scans for the first and moves it. The
// header only says that the queue exists, and counts. Only put, receive and delete are built.
func init() {
	put.Run = command(0, "", partition.Writes, putByTime).Run
	receive.Run = command(0, "", partition.Deletes, receiveByTime).Run
	remove.Run = command(0, "", partition.Deletes, removeByTime).Run
}

func (q *queue) saveByTime(m message, h hold) {
	q.value = m.append(wire.AppendUint(q.value[:0], h.dequeues))
	q.tx.Put(q.holdKey(h.until, m.number), partition.Row{Value: q.value, ExpiresAt: m.expires.rowExpiry()})
}

func putByTime(q *queue, args wire.Reader, text []byte) ([]byte, error) {
	h := hold{until: q.now + ticks(args.Int())}
	m := message{number: q.tail, inserted: q.now, expires: q.now + ticks(args.Int()), text: text}
	q.tail++
	q.waiting++
	q.saveByTime(m, h)
	q.saveHeader()
	return q.appendDelivery(make([]byte, 0, deliveryBytes), m, h, nil), args.Err()
}

func receiveByTime(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	want, until, reply := args.Uint(), q.now+ticks(args.Int()), []byte{0}
	if q.waiting == 0 {
		return reply, nil
	}
	cursor := q.tx.Scan(keys.Interval{Start: bytes.Clone(q.holdKey(0, 0)), End: bytes.Clone(q.holdKey(q.now+1, 0))})
	for ; want > 0 && cursor.Next(); want-- {
		r := wire.NewReader(cursor.Row().Value)
		h := hold{until: until, dequeues: r.Uint() + 1}
		m, err := parseMessage(numberOf(cursor.Key()), partition.Row{Value: r.Rest()})
		if err != nil {
			return nil, err
		}
		q.tx.Delete(cursor.Key())
		q.saveByTime(m, h)
		reply = q.appendDelivery(reply, m, h, m.text)
	}
	return reply, cursor.Err()
}

func removeByTime(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	_, number, until := readTicks(&args), uint64(readTicks(&args)), readTicks(&args)
	if _, found, err := q.tx.Get(q.holdKey(until, number)); err != nil || !found {
		return nil, errNoMessage
	}
	q.tx.Delete(q.holdKey(until, number))
	q.waiting--
	q.saveHeader()
	return nil, nil
}
