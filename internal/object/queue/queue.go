package queue

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Commands are those that run at a queue's owner.
func Commands() []*partition.Command {
	return []*partition.Command{create, describe, backlog, setMetadata, setAccess, dropAccess, narrowAccess, drop, empty, list, put, deliver, receive, peek, peekFrom, sweep, update, remove, endLoad, leap, importSettings, emptyRead}
}

var (
	errNoQueue   = &partition.Refusal{Code: "QueueNotFound"}
	errNoMessage = &partition.Refusal{Code: "MessageNotFound"}
	errReceipt   = &partition.Refusal{Code: "PopReceiptMismatch"}
)

// queue is one command's view of a queue.
type queue struct {
	tx       partition.Tx
	boundary []byte
	now, run ticks // Calendar time, which no two writes share, and run time.
	header

	// Memory that is kept from one command to the next. The Tx copies what it is given.
	key, value []byte
	taken      []delivery
}

var queues = sync.Pool{New: func() any { return new(queue) }}

// open locks the queue that key lies in, unless the effect is only to read, and reads its header.
func open(tx partition.Tx, key []byte, effect partition.Effect) (q *queue, exists bool, err error) {
	q = queues.Get().(*queue)
	q.tx, q.boundary = tx, keys.Boundary(key)
	if effect != partition.Reads {
		tx.Lock(q.boundary)
	}
	q.now, q.run = ticksOf(tx.Now()), ticksOf(tx.RunTime())
	row, exists, err := tx.Get(q.rowKey(headerRow))
	if exists && err == nil {
		err = q.header.parse(row)
	}
	return q, exists, err
}

// after returns the run time at which a timer that starts now ends. One of no length has ended already.
func (q *queue) after(length ticks) ticks {
	if length == 0 {
		return q.run
	}
	return ticksOf(q.tx.TimerStart()) + length
}

func (q *queue) close() {
	clear(q.taken)
	q.tx, q.boundary, q.taken = nil, nil, q.taken[:0]
	queues.Put(q)
}

// command makes a command on a queue that must exist.
func command(op partition.Op, name string, effect partition.Effect,
	run func(q *queue, args wire.Reader, body []byte) ([]byte, error)) *partition.Command {
	return &partition.Command{Op: op, Name: name, Effect: effect, Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		q, exists, err := open(tx, request.Key, effect)
		defer q.close()
		if err != nil {
			return nil, err
		}
		if err := q.checkRules(request.Credentials); err != nil {
			return nil, err
		}
		if !exists {
			return nil, errNoQueue
		}
		if q.loading && op != describeOp && op != dropOp {
			return nil, errLoading
		}
		return run(q, wire.NewReader(request.Args), request.Body)
	}}
}

// rowKey and the methods like it return a key that is good until the next of them is called.
func (q *queue) rowKey(row byte) []byte {
	q.key = append(keys.AppendRow(append(q.key[:0], q.boundary...), ""), row)
	return q.key
}

func (q *queue) incarnationKey() []byte {
	q.key = q.incarnation.append(q.rowKey(incarnationRow))
	return q.key
}

func (q *queue) messageKey(number uint64) []byte {
	q.key = binary.BigEndian.AppendUint64(append(q.incarnationKey(), messageRow), number)
	return q.key
}

func (q *queue) holdKey(until ticks, number uint64) []byte {
	q.key = binary.BigEndian.AppendUint64(until.append(append(q.incarnationKey(), holdRow)), number)
	return q.key
}

func (q *queue) saveHeader() {
	q.value = q.header.append(q.value[:0])
	q.tx.Put(q.rowKey(headerRow), partition.Row{Value: q.value})
}

func (q *queue) getMessage(number uint64) (m message, found bool, err error) {
	row, found, err := q.tx.Get(q.messageKey(number))
	if found && err == nil {
		m, err = parseMessage(number, row)
	}
	return m, found, err
}

func (q *queue) saveMessage(m message) {
	q.value = m.append(q.value[:0])
	q.tx.Put(q.messageKey(m.number), partition.Row{Value: q.value, ExpiresAt: m.expires.rowExpiry()})
}

func (q *queue) inLine(m message) bool { return q.head <= m.number && m.number < q.tail && !m.bypassed }

func (q *queue) addHold(h hold) {
	q.holds.add(h.until)
	q.value = h.append(q.value[:0])
	q.tx.Put(q.holdKey(h.until, h.number), partition.Row{Value: q.value, ExpiresAt: h.expires.rowExpiry()})
}

func (q *queue) removeHold(h hold) {
	q.holds.remove(h.until)
	q.tx.Delete(q.holdKey(h.until, h.number))
}

// idPrefix is the half of a message's ID that sets this incarnation of this queue apart.
func (q *queue) idPrefix() uint64 {
	return uint64(q.incarnation) ^ xxh3.Hash(q.boundary)<<32
}
