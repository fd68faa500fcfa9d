package sstable

import (
	"bytes"
	"context"
	"fmt"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/cache"
)

// Table reads one table. It holds nothing that needs closing.
//
// Directories and sections are checked before they enter the cache, and trusted after.
type Table struct {
	Info
	storage *Storage
}

// Open does no I/O.
func (s *Storage) Open(info Info) *Table { return &Table{info, s} }

// Get returns key's value, given its Hash.
func (t *Table) Get(ctx context.Context, key []byte, hash uint64) (value []byte, found bool, err error) {
	s, err := t.sectionFor(ctx, key)
	if err != nil || !s.filter.admits(hash) {
		return nil, false, err
	}
	at := s.blocks.piece(s.blocks.find(key))
	block := t.storage.Cache.Get(t.cacheKey(at))
	if block == nil {
		if block, err = t.read(ctx, at); err != nil {
			return nil, false, err
		}
		block = t.keep(at, block, cache.Data)
	}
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
	if blockBytes := s.blocks.piece(s.blocks.find(key)).length(); blockBytes > largeBlockBytes {
		return blockBytes, nil
	}
	return min(s.rowBytes, largeBlockBytes), nil
}

// EachBlock visits, without reading them, the blocks that may hold keys within an
// interval. The separator is at or below the block's keys, and valid during the call.
func (t *Table) EachBlock(ctx context.Context, within keys.Interval, visit func(separator []byte, bytes int64)) error {
	directory, err := t.directory(ctx)
	if err != nil {
		return err
	}
	var separator []byte
	for i := directory.find(within.Start); directory.reaches(i, within.End); i++ {
		s, err := t.section(ctx, &directory, i)
		if err != nil {
			return err
		}
		for j := s.blocks.find(within.Start); s.blocks.reaches(j, within.End); j++ {
			separator = s.blocks.appendSeparator(separator[:0], j)
			visit(separator, s.blocks.piece(j).length())
		}
	}
	return nil
}

// Warm caches the sections for an interval with at most two reads, and returns their size.
func (t *Table) Warm(ctx context.Context, within keys.Interval) (int64, error) {
	directory, err := t.directory(ctx)
	if err != nil {
		return 0, err
	}
	first := directory.find(within.Start)
	end, cached := first, true
	for ; directory.reaches(end, within.End); end++ {
		cached = cached && t.storage.Cache.Peek(t.cacheKey(directory.piece(end))) != nil
	}
	all := extent{directory.offset(first), directory.offset(end)}
	if cached {
		return all.length(), nil
	}
	sections, err := t.read(ctx, all)
	for i := first; i < end && err == nil; i++ {
		at := directory.piece(i)
		_, err = t.keepSection(&directory, at, sections[at.offset-all.offset:at.end-all.offset])
	}
	return all.length(), err
}

func (t *Table) directoryExtent() extent { return extent{t.Bytes - t.DirectoryBytes, t.Bytes} }

func (t *Table) directory(ctx context.Context) (index, error) {
	at := t.directoryExtent()
	if piece := t.storage.Cache.Get(t.cacheKey(at)); piece != nil {
		return readDirectory(piece), nil
	}
	piece, err := t.read(ctx, at)
	if err != nil {
		return index{}, err
	}
	if directory := readDirectory(piece); !directory.valid(at.offset) {
		return index{}, t.describe(ErrCorrupt)
	}
	return readDirectory(t.keep(at, piece, cache.Metadata)), nil
}

func (t *Table) sectionFor(ctx context.Context, key []byte) (section, error) {
	directory, err := t.directory(ctx)
	if err != nil {
		return section{}, err
	}
	return t.section(ctx, &directory, directory.find(key))
}

func (t *Table) section(ctx context.Context, directory *index, i int) (section, error) {
	at := directory.piece(i)
	if piece := t.storage.Cache.Get(t.cacheKey(at)); piece != nil {
		return readSection(piece), nil
	}
	piece, err := t.read(ctx, at)
	if err != nil {
		return section{}, err
	}
	return t.keepSection(directory, at, piece)
}

func (t *Table) keepSection(directory *index, at extent, piece []byte) (section, error) {
	if s := readSection(piece); !s.valid(directory.offset(0)) {
		return section{}, t.describe(ErrCorrupt)
	}
	return readSection(t.keep(at, piece, cache.Metadata)), nil
}

// keep caches and returns a copy of piece, which may be part of a much larger buffer.
func (t *Table) keep(at extent, piece []byte, priority cache.Priority) []byte {
	piece = bytes.Clone(piece)
	t.storage.Cache.Add(t.cacheKey(at), piece, priority)
	return piece
}

func (t *Table) cacheKey(at extent) cache.Key {
	return cache.Key{Table: uint64(t.ID), Offset: uint64(at.offset)}
}

func (t *Table) read(ctx context.Context, at extent) (whole []byte, err error) {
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
