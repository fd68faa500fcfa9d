package queue

import (
	"bytes"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// These run on a queue that is being restored, too.
const describeOp, dropOp partition.Op = 0x32, 0x35

var (
	create      = &partition.Command{Op: 0x30, Name: "queue.create", Effect: partition.Writes, Creates: true, Run: runCreate}
	list        = &partition.Command{Op: 0x31, Name: "queue.list", Effect: partition.Reads, Bulk: true, Footprint: partition.Times(10), Run: runList}
	describe    = command(describeOp, "queue.describe", partition.Reads, runDescribe)
	setMetadata = command(0x33, "queue.set-metadata", partition.Writes, runSetMetadata)
	setAccess   = command(0x34, "queue.set-access", partition.Deletes, runSetAccess)
	drop        = command(dropOp, "queue.delete", partition.Deletes, runDrop)
	empty       = command(0x36, "queue.clear", partition.Deletes, runEmpty)
)

// Properties are what a queue has besides its messages.
type Properties struct {
	Metadata []byte // In the front-end's encoding.
	Access   access.Rules

	accessSetAt base.Ticks // It is zero if that was before format 8. Only the row has it, after accessMark.
}

const accessMark = 2

func (p Properties) row() []byte {
	b := p.append([]byte{rowFormat})
	if p.accessSetAt != 0 {
		b = wire.AppendInt(append(b, accessMark), int64(p.accessSetAt))
	}
	return b
}

func (p *Properties) setAccess(tx partition.Tx, rules access.Rules) {
	p.Access, p.accessSetAt = rules, base.TicksOf(tx.Now())
}

func (p Properties) append(b []byte) []byte { return p.Access.Append(wire.AppendBytes(b, p.Metadata)) }

func readProperties(r *wire.Reader) Properties {
	return Properties{Metadata: r.Bytes(), Access: access.Read(r)}
}

func getProperties(tx partition.Tx, boundary []byte) (Properties, error) {
	row, found, err := tx.Get(keys.AppendRow(boundary, string(propertiesRow)))
	if err != nil || !found {
		return Properties{}, err
	}
	r, err := readRow(row)
	if err != nil {
		return Properties{}, err
	}
	p := readProperties(&r)
	if r.Len() > 0 && r.Byte() == accessMark {
		p.accessSetAt = base.Ticks(r.Int())
	}
	return p, r.Err()
}

func (q *queue) saveProperties(p Properties) {
	q.tx.Put(q.rowKey(propertiesRow), partition.Row{Value: p.row()})
}

// runCreate replies with whether it made the queue, and if not, with the metadata that the queue has.
func runCreate(tx partition.Tx, request partition.Request) ([]byte, error) {
	q, exists, err := open(tx, request.Key, partition.Writes)
	defer q.close()
	if err != nil {
		return nil, err
	}
	if exists {
		p, err := getProperties(tx, q.boundary)
		return append(wire.AppendBool(nil, false), p.Metadata...), err
	}
	q.header = header{incarnation: q.now}
	q.saveHeader()
	if len(request.Body) > 0 {
		q.saveProperties(Properties{Metadata: request.Body})
	}
	return wire.AppendBool(nil, true), nil
}

func runDescribe(q *queue, _ wire.Reader, _ []byte) ([]byte, error) {
	p, err := getProperties(q.tx, q.boundary)
	reply := wire.AppendUint(p.append(wire.AppendUint(nil, q.waiting+q.holds.total())), uint64(q.incarnation))
	if p.accessSetAt != 0 {
		reply = wire.AppendInt(reply, int64(p.accessSetAt))
	}
	return reply, err
}

func runSetMetadata(q *queue, _ wire.Reader, metadata []byte) ([]byte, error) {
	p, err := getProperties(q.tx, q.boundary)
	p.Metadata = metadata
	q.saveProperties(p)
	return nil, err
}

func runSetAccess(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	p, err := getProperties(q.tx, q.boundary)
	if err != nil {
		return nil, err
	}
	p.setAccess(q.tx, access.Read(&args))
	q.saveProperties(p)
	return nil, args.Err()
}

func runDrop(q *queue, _ wire.Reader, _ []byte) ([]byte, error) {
	if q.loading {
		q.tx.Put(droppedKey(q.boundary, q.scope), partition.Row{Value: []byte{rowFormat}})
	}
	q.discardMessages()
	q.tx.Delete(q.rowKey(headerRow))
	q.tx.Delete(q.rowKey(propertiesRow))
	return nil, nil
}

func runEmpty(q *queue, _ wire.Reader, _ []byte) ([]byte, error) {
	q.discardMessages()
	q.header = header{incarnation: q.now}
	q.saveHeader()
	return nil, nil
}

func (q *queue) discardMessages() {
	if q.tail > 0 || q.delayed > 0 {
		q.tx.Discard(keys.Prefixed(bytes.Clone(q.incarnationKey())))
	}
}

// maxListBytes ends a range's share of a listing early if its metadata is large.
const maxListBytes = 4 << 20

// runList replies with the partition key and the metadata of each queue from the
// request's key on, an empty field, and the key to go on from if there is one.
func runList(tx partition.Tx, request partition.Request) (reply []byte, err error) {
	args := wire.NewReader(request.Args)
	within, limit, withMetadata := keys.Interval{Start: request.Key, End: args.Bytes()}, args.Uint(), args.Bool()
	if args.Err() != nil {
		return nil, args.Err()
	}
	cursor := tx.Scan(within)
	for cursor.Next() {
		boundary, row := keys.Split(cursor.Key())
		if limit == 0 || len(reply) > maxListBytes {
			return append(wire.AppendBytes(reply, ""), boundary...), nil
		}
		if len(row) == 1 && row[0] == headerRow { // Otherwise this is what is left of a deleted queue.
			var p Properties
			if withMetadata {
				if p, err = getProperties(tx, boundary); err != nil {
					return nil, err
				}
			}
			reply = wire.AppendBytes(wire.AppendBytes(reply, boundary), p.Metadata)
			limit--
		}
		cursor.SkipTo(keys.AfterPartition(boundary))
	}
	return append(wire.AppendBytes(reply, ""), tx.Bounds().End...), cursor.Err()
}

// Expire collects a message or a hold that has outlived the message's time to live.
func Expire(tx partition.Tx, key []byte) error {
	q, exists, err := open(tx, key, partition.Deletes)
	defer q.close()
	if err != nil || !exists || q.loading {
		return err
	}
	name, current := bytes.CutPrefix(key, q.incarnationKey())
	if !current {
		return nil // It has been discarded.
	}
	row, found, err := tx.Get(key)
	if err != nil || !found {
		return err
	}
	if name[0] == holdRow {
		h, err := parseHold(key, row)
		if err == nil && h.expires <= q.run {
			q.removeHold(h)
			q.saveHeader()
		}
		return err
	}
	m, err := parseMessage(numberOf(key), row)
	if err == nil && m.expires <= q.run {
		tx.Delete(key)
		if q.inLine(m) {
			q.leaveLine(m.number)
			q.saveHeader()
		}
	}
	return err
}
