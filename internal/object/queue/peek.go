package queue

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A peek that has been cut short clears away what was in its way, so that the next need not pass it again. It cannot do
// that at a secondary, or behind a visible message. It then goes through the queue by commands that only read.

var peekFrom = delivering(command(0xcc, "queue.peek-from", partition.Reads, runPeekFrom))

// peekPlace is the first hold, and the first message of the line, that a peek has yet to look at.
type peekPlace struct {
	until      ticks
	held, line uint64
}

func (p peekPlace) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendInt(b, int64(p.until)), p.held), p.line)
}

func readPeekPlace(r *wire.Reader) peekPlace { return peekPlace{ticks(r.Int()), r.Uint(), r.Uint()} }

// runPeekFrom replies with the place that it has reached, and then as a peek does.
func runPeekFrom(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	s := search{queue: q, want: int(args.Uint())}
	place := readPeekPlace(&args)
	if err := errors.Join(args.Err(), s.peekAtHolds(&place), s.peekAtLine(&place)); err != nil {
		return nil, err
	}
	return append(place.append(nil), s.reply()...), nil
}

func (s *search) peekAtHolds(p *peekPlace) error {
	for _, w := range s.holds {
		within := keys.Interval{Start: bytes.Clone(s.holdKey(w.first, 0)), End: bytes.Clone(s.holdKey(min(w.last, s.run)+1, 0))}
		within = within.Intersect(keys.Interval{Start: bytes.Clone(s.holdKey(p.until, p.held))})
		if within.Empty() || !s.wantsMore() {
			continue
		}
		cursor := s.tx.Scan(within)
		for s.wantsMore() && cursor.Next() {
			h, err := parseHold(cursor.Key(), cursor.Row())
			if err != nil {
				return err
			}
			p.until, p.held = h.until, h.number+1
			if h.expires <= s.run {
				s.skipped++
				continue
			}
			m, err := s.heldMessage(h)
			if err != nil {
				return err
			}
			s.taken = append(s.taken, delivery{m, hold{dequeues: h.dequeues}})
		}
		if err := cursor.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) peekAtLine(p *peekPlace) error {
	p.line = max(p.line, s.head)
	if s.waiting == 0 || p.line >= s.tail {
		return nil
	}
	cursor := s.tx.Scan(keys.Interval{Start: bytes.Clone(s.messageKey(p.line)), End: bytes.Clone(s.messageKey(s.tail))})
	for s.wantsMore() && cursor.Next() {
		m, err := parseMessage(numberOf(cursor.Key()), cursor.Row())
		if err != nil {
			return err
		}
		p.line = m.number + 1
		if m.bypassed || m.expires <= s.run {
			s.skipped++
			continue
		}
		m.text = bytes.Clone(m.text)
		s.taken = append(s.taken, delivery{message: m})
	}
	return cursor.Err()
}

// Peek is like Receive, but hides nothing and gives no receipts.
func (c Client) Peek(ctx context.Context, dst []Message, name Name, count int) ([]Message, error) {
	g := gathering{Client: c, name: name, messages: dst, first: len(dst), count: count}
	end, err := g.search(ctx, peek, 0)
	mayRead := end == cutShortButReadable
	for err == nil && end != complete && len(g.found()) == 0 {
		end, err = g.search(ctx, sweep, 0)
	}
	if mayRead && (err != nil || end != complete) {
		err = g.peekThrough(ctx)
	}
	if err != nil {
		return nil, err
	}
	return g.messages, nil
}

// peekThrough starts again, and writes nothing.
func (g *gathering) peekThrough(ctx context.Context) error {
	g.messages, g.kept = slices.Delete(g.messages, g.first, len(g.messages)), 0
	var place peekPlace
	for end := cutShort; end != complete && g.lacking() > 0; {
		r, err := g.send(ctx, peekFrom, place.append(nil))
		if err != nil {
			return err
		}
		place = readPeekPlace(&r)
		if end, err = g.take(&r); err != nil {
			return err
		}
	}
	return nil
}
