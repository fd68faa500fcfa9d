package sstable

import (
	"bytes"
	"context"
	"fmt"

	"strake/internal/buffer"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/cache"
	"strake/internal/wait"
)

// Table reads one table. It holds nothing that needs closing.
type Table struct {
	root    *cache.Slot[directory] // Shared with other trees that have the table open.
	storage *Storage
	Info
}

// Open does no I/O.
func (s *Storage) Open(info Info) *Table {
	return &Table{cache.Root[directory](s.Cache, uint64(info.ID)), s, info}
}

// Get returns key's value, given its Hash.
func (t *Table) Get(ctx context.Context, key []byte, hash uint64) (value []byte, found bool, err error) {
	s, err := t.sectionFor(ctx, key)
	if err != nil || !s.filter.admits(hash) {
		return nil, false, err
	}
	i := s.find(key)
	block := s.blocks[i].Get(t.storage.Cache)
	if block == nil {
		if !t.miss(s, i) {
			return t.getUncached(ctx, s.piece(i), key)
		}
		if block, err = t.admit(ctx, s, i); err != nil {
			return nil, false, err
		}
	}
	return t.search(block, key)
}

// getUncached keeps nothing of the block but a copy of the value.
func (t *Table) getUncached(ctx context.Context, at extent, key []byte) (value []byte, found bool, err error) {
	stored, err := t.read(ctx, at)
	if err != nil {
		return nil, false, err
	}
	defer buffer.Put(stored)
	block := stored
	if stored[0] == compressedMark {
		if block, err = appendUncompressed(buffer.Get(largeBlockBytes)[:0], stored); err != nil {
			return nil, false, t.describe(err)
		}
		defer buffer.Put(block)
	}
	value, found, err = t.search(block, key)
	return bytes.Clone(value), found, err
}

func (t *Table) search(block, key []byte) (value []byte, found bool, err error) {
	if value, found, err = searchBlock(block, key); err != nil {
		return nil, false, t.describe(err)
	}
	return value, found, nil
}

// Probe consults only the filter. It returns zero if the table certainly lacks
// key, and otherwise the likely size of its row.
func (t *Table) Probe(ctx context.Context, key []byte, hash uint64) (rowBytes int64, err error) {
	s, err := t.sectionFor(ctx, key)
	if err != nil || !s.filter.admits(hash) {
		return 0, err
	}
	if blockBytes := s.piece(s.find(key)).length(); blockBytes > largeBlockBytes {
		return blockBytes, nil
	}
	return min(s.rowBytes, largeBlockBytes), nil
}

func (t *Table) sectionFor(ctx context.Context, key []byte) (*section, error) {
	d, err := t.directory(ctx)
	if err != nil {
		return nil, err
	}
	return t.section(ctx, d, d.find(key))
}

// EachBlock visits, without reading them, the blocks that may hold keys within an
// interval. The separator is at or below the block's keys, and valid during the call.
func (t *Table) EachBlock(ctx context.Context, within keys.Interval, visit func(separator []byte, bytes int64)) error {
	d, err := t.directory(ctx)
	if err != nil {
		return err
	}
	var separator []byte
	for i := d.find(within.Start); d.reaches(i, within.End); i++ {
		s, err := t.section(ctx, d, i)
		if err != nil {
			return err
		}
		for j := s.find(within.Start); s.reaches(j, within.End); j++ {
			separator = s.appendSeparator(separator[:0], j)
			visit(separator, s.piece(j).length())
		}
	}
	return nil
}

// Warm caches the sections for an interval with at most two reads, and returns their size.
func (t *Table) Warm(ctx context.Context, within keys.Interval) (int64, error) {
	d, err := t.directory(ctx)
	if err != nil {
		return 0, err
	}
	first := d.find(within.Start)
	end, cached := first, true
	for ; d.reaches(end, within.End); end++ {
		cached = cached && d.sections[end].Peek() != nil
	}
	all := extent{d.offset(first), d.offset(end)}
	if cached {
		return all.length(), nil
	}
	sections, err := t.read(ctx, all)
	for i := first; i < end && err == nil; i++ {
		at := d.piece(i)
		_, err = t.keepSection(d, i, sections[at.offset-all.offset:at.end-all.offset])
	}
	return all.length(), err
}

// Evict frees the cached blocks of an interval that will not be read again, and the
// sections that have no others. Left to age, they would push out rows that are alive.
func (t *Table) Evict(within keys.Interval) {
	d := t.root.Peek()
	if d == nil {
		return
	}
	for i := d.find(within.Start); d.reaches(i, within.End); i++ {
		s := d.sections[i].Peek()
		if s == nil {
			continue
		}
		first := s.find(within.Start)
		end := first
		for ; s.reaches(end, within.End); end++ {
			s.blocks[end].Evict(t.storage.Cache)
		}
		if end-first == s.len() {
			d.sections[i].Evict(t.storage.Cache)
		}
	}
}

func (t *Table) read(ctx context.Context, at extent) (whole []byte, err error) {
	ctx, err = wait.Announce(ctx)
	if err != nil {
		return nil, err
	}
	for at.length() > 0 {
		length := min(at.length(), MaxReadBytes)
		part, err := t.storage.Store.Read(ctx, t.ID, t.Bytes, at.offset, length)
		switch {
		case err != nil:
			return nil, t.describe(err)
		case int64(len(part)) != length:
			return nil, t.describe(ErrCorrupt)
		case whole == nil:
			whole = part
		default:
			whole = append(whole, part...)
		}
		at.offset += length
	}
	return whole, nil
}

func (t *Table) describe(err error) error { return fmt.Errorf("reading table %d: %w", t.ID, err) }
