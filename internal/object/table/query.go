package table

import (
	"context"
	"slices"

	"strake/internal/buffer"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

const (
	// MaxPageEntities bounds a page.
	MaxPageEntities = 1000

	// A page ends with the entity that takes it past maxPageBytes.
	maxPageBytes = 4 << 20

	// maxRangesPerPage bounds how far Query goes to fill a page.
	maxRangesPerPage = 32

	// largeQueryEntities is the limit from which a query travels apart from small requests.
	largeQueryEntities = 100
)

// Position returns where an entity lies in its table: its key, less the prefix.
func Position(partitionKey, rowKey []byte) []byte {
	return keys.AppendRow(keys.AppendEscaped(nil, partitionKey), rowKey)
}

// Query asks for one page of entities.
type Query struct {
	Filter    *filter.Filter
	Selection entity.Selection
	Within    keys.Interval // Of positions.
	Limit     int           // At most MaxPageEntities.
}

// Page is part of a query's result, in key order. It may be short, or even
// empty, without being the last.
type Page struct {
	Entities []entity.Entity
	Next     []byte // The position to go on from, or nil after the last page.

	firstReply []byte
}

// Recycle gives up the page's memory, after which no part of it may be used.
func (p *Page) Recycle() {
	buffer.Put(p.firstReply)
	*p = Page{}
}

// Query returns the first page of the entities that match. When a range ends
// before the page is full it goes on into the next, which is safe because no
// range divides a partition key. It never asks twice about one partition key,
// since the two answers could each show a different half of a batch.
func (t Table) Query(ctx context.Context, q Query) (Page, error) {
	start, ok := q.Filter.Plan().Seek(q.Within.Start)
	if !ok || !q.Within.EndsAfter(start) {
		start = q.Within.Start // Nothing can match, but only an owner can show that the table exists.
	}
	command := queryCommand
	if q.Limit >= largeQueryEntities {
		command = largeQueryCommand
	}
	var page Page
	room, kept := scanLimits{q.Limit, maxPageBytes}, 0
	for range maxRangesPerPage {
		request := partition.Request{Key: slices.Concat(t.Prefix, start), Args: q.encode(len(t.Prefix), room), Kept: kept}
		reply, err := t.Executor.Execute(ctx, command, request)
		if err != nil && len(page.Entities) > 0 {
			break // What has been read is a page, and the client will ask for the rest.
		}
		if err != nil {
			return Page{}, err
		}
		why, err := page.add(reply)
		if err != nil {
			return Page{}, err
		}
		if len(page.Entities) > 0 { // Until then there is nothing to answer with, so it must be free to wait for memory.
			kept += footprint(reply)
		}
		start, room = page.Next, scanLimits{q.Limit - len(page.Entities), room.bytes - len(reply)}
		if why != endOfRange || room.entities == 0 || room.bytes <= 0 {
			break
		}
	}
	return page, nil
}

func (q *Query) encode(prefixBytes int, room scanLimits) []byte {
	const usualBytes = 32
	args := make([]byte, 0, usualBytes+len(q.Filter.Text()))
	args = wire.AppendUint(wire.AppendUint(args, uint64(prefixBytes)), uint64(room.entities))
	args = wire.AppendBytes(wire.AppendUint(args, uint64(room.bytes)), q.Within.End)
	return appendSelection(wire.AppendBytes(args, q.Filter.Text()), q.Selection)
}

// add takes in one owner's reply, as scan.reply wrote it.
func (p *Page) add(reply []byte) (stop, error) {
	if p.firstReply == nil {
		p.firstReply = reply
	}
	r := wire.NewReader(reply)
	why, next, count := stop(r.Byte()), r.Bytes(), r.Count()
	p.Next = next
	if why == endOfQuery {
		p.Next = nil
	}
	p.Entities = slices.Grow(p.Entities, count)
	for range count {
		partitionKey, rowKey := keys.Split(r.Bytes())
		e, err := entity.Decode(partitionKey, rowKey, r.Bytes())
		if err != nil {
			return 0, err
		}
		p.Entities = append(p.Entities, e)
	}
	return why, r.Err()
}
