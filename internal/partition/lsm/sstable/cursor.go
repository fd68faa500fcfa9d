package sstable

import (
	"bytes"
	"context"

	"strake/internal/buffer"
	"strake/internal/partition/keys"
)

// A read costs far more than its bytes, so a scan's first takes in a page of rows, if its interval
// reaches that far. Each miss that follows on from the block before reads further ahead than the last.
const (
	minReadAheadBytes     = 24 << 10
	maxReadAheadBytes     = 256 << 10
	maxBulkReadAheadBytes = 1 << 20
	// A server with little memory makes small tables, and a compaction reads many at once.
	bulkReadsPerTable = 8
	// A scan that has come this far is a long one, and would only flush the cache.
	maxCachedReadAheadBytes = 64 << 10
)

// Access says how a cursor will be used.
type Access struct {
	// Bulk reads far ahead and leaves the cached blocks as they are.
	Bulk bool

	// OnePartition says that only one partition key's rows are wanted, and
	// PartitionHash is then the Hash of its boundary.
	OnePartition  bool
	PartitionHash uint64
}

// AccessFor returns the access for a foreground scan of an interval.
func AccessFor(within keys.Interval) Access {
	boundary := keys.Boundary(within.Start)
	rest, hasPrefix := bytes.CutPrefix(within.End, boundary)
	if hasPrefix && len(rest) > 0 && string(rest) <= "\x01" { // As far as keys.AfterPartition.
		return Access{OnePartition: true, PartitionHash: Hash(boundary)}
	}
	return Access{}
}

// Cursor walks forward through a table's rows. Its keys rise even if the table is
// damaged, or else it fails, so a merge cannot spread disorder. The zero Cursor needs a Reset.
type Cursor struct {
	ctx    context.Context
	table  *Table
	end    []byte
	access Access

	directory      *directory
	section        *section
	sectionNumber  int
	blockNumber    int
	rows           blockReader
	key, value     []byte
	hasKey         bool
	cached, missed bool
	err            error

	// Blocks that are not cached lie in these buffers, which the cursor reuses.
	ahead, plain   []byte
	aheadAt        extent
	readAheadBytes int64
}

// Reset points the cursor at the rows of table that are below end, or at all of
// them if end is empty. It is nowhere until the next Seek.
func (c *Cursor) Reset(ctx context.Context, table *Table, end []byte, access Access) {
	*c = Cursor{ctx: ctx, table: table, end: end, access: access, key: c.key[:0], ahead: c.ahead, plain: c.plain, sectionNumber: -1}
}

// SetContext replaces the one that Reset was given.
func (c *Cursor) SetContext(ctx context.Context) { c.ctx = ctx }

// HasMissed reports whether any block since the Reset was not cached.
func (c *Cursor) HasMissed() bool { return c.missed }

// Close lets go of the table. A Reset will reuse the cursor's own memory.
func (c *Cursor) Close() {
	buffer.Put(c.ahead)
	buffer.Put(c.plain)
	*c = Cursor{key: c.key[:0]}
}

// Seek moves to the first row at or after key, which must be above the current
// row, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	if c.sectionNumber < 0 {
		if c.directory, c.err = c.table.directory(c.ctx); c.err != nil {
			return false
		}
	}
	if number := c.directory.find(key); number > c.sectionNumber && !c.enterSection(number) {
		return false
	}
	if number := c.section.find(key); number > c.blockNumber {
		if number > c.blockNumber+1 && !c.access.Bulk {
			c.readAheadBytes = 0
		}
		c.blockNumber, c.rows = number-1, blockReader{}
	}
	for c.rows.more() || c.nextBlock() {
		shared, suffix, value, found := c.rows.seek(key, SharedPrefix(c.key, key))
		if found {
			c.key, c.value, c.hasKey = append(append(c.key[:0], key[:shared]...), suffix...), value, true
			return len(c.end) == 0 || bytes.Compare(c.key, c.end) < 0
		}
		if c.rows.corrupt {
			c.err = c.table.describe(ErrCorrupt)
			break
		}
	}
	return false
}

// Next moves to the next row, and reports whether there is one. Once it or Seek
// has returned false, the cursor needs a Reset.
func (c *Cursor) Next() bool {
	if !c.rows.more() && !c.nextBlock() {
		return false
	}
	shared, suffix, value, found := c.rows.next()
	if !found || shared > len(c.key) || c.hasKey && bytes.Compare(suffix, c.key[shared:]) <= 0 {
		c.err = c.table.describe(ErrCorrupt)
		return false
	}
	c.key, c.value, c.hasKey = append(c.key[:shared], suffix...), value, true
	return len(c.end) == 0 || bytes.Compare(c.key, c.end) < 0
}

// Key returns the current key, which is valid until the cursor moves.
func (c *Cursor) Key() []byte { return c.key[:len(c.key):len(c.key)] }

// Value returns the current value, which is valid until the cursor moves.
func (c *Cursor) Value() []byte { return c.value }

// Cached reports whether the current row was found in the cache.
func (c *Cursor) Cached() bool { return c.cached }

// Err is what stopped the cursor, if it was not the end.
func (c *Cursor) Err() error { return c.err }

// enterSection moves to just before the first useful section from number on.
func (c *Cursor) enterSection(number int) bool {
	for ; c.directory.reaches(number, c.end); number++ {
		var s *section
		if s, c.err = c.table.section(c.ctx, c.directory, number); c.err != nil {
			return false
		}
		if !c.access.OnePartition || s.filter.admits(c.access.PartitionHash) {
			c.sectionNumber, c.section, c.blockNumber, c.rows = number, s, -1, blockReader{}
			return true
		}
	}
	return false
}

func (c *Cursor) nextBlock() bool {
	if c.blockNumber+1 == c.section.len() && !c.enterSection(c.sectionNumber+1) {
		return false
	}
	c.blockNumber++
	if !c.section.reaches(c.blockNumber, c.end) {
		return false
	}
	var block []byte
	block, c.err = c.fetch(c.section, c.blockNumber)
	c.rows = readBlock(block)
	return c.err == nil
}

func (c *Cursor) fetch(s *section, i int) (block []byte, err error) {
	if c.access.Bulk {
		block = s.blocks[i].Peek(c.table.storage.Cache)
	} else {
		block = s.blocks[i].Get(c.table.storage.Cache)
	}
	c.cached = block != nil
	if c.cached {
		return block, nil
	}
	c.missed = true
	admitted := !c.access.Bulk && c.readAheadBytes <= maxCachedReadAheadBytes && c.table.miss(s, i)
	if admitted && c.readAheadBytes == 0 && c.table.storage.Cache.HasRoom() {
		c.readAheadBytes = minReadAheadBytes
		return c.table.admit(c.ctx, s, i)
	}
	at := s.piece(i)
	if at.offset < c.aheadAt.offset || at.end > c.aheadAt.end {
		if err := c.readAhead(at); err != nil {
			return nil, err
		}
	}
	block = c.ahead[at.offset-c.aheadAt.offset : at.end-c.aheadAt.offset]
	if admitted {
		return c.table.keepBlock(s, i, block)
	}
	if block[0] != compressedMark {
		return block, nil
	}
	if c.plain == nil {
		c.plain = buffer.Get(largeBlockBytes)
	}
	if c.plain, err = appendUncompressed(c.plain[:0], block); err != nil {
		return nil, c.table.describe(err)
	}
	return c.plain, nil
}

func (c *Cursor) readAhead(at extent) (err error) {
	limit := c.directory.offset(0) // Where the blocks end.
	if !c.directory.reaches(c.sectionNumber+1, c.end) && len(c.end) > 0 {
		limit = c.section.piece(c.section.find(c.end)).end
	}
	c.readAheadBytes = max(c.readAheadBytes, minReadAheadBytes)
	c.aheadAt = extent{at.offset, max(at.end, min(at.offset+c.readAheadBytes, limit))}
	if c.access.Bulk {
		c.readAheadBytes = max(min(8*c.readAheadBytes, maxBulkReadAheadBytes, c.table.Bytes/bulkReadsPerTable), maxReadAheadBytes)
	} else {
		c.readAheadBytes = min(2*c.readAheadBytes, maxReadAheadBytes)
	}
	buffer.Put(c.ahead)
	c.ahead, err = c.table.read(c.ctx, c.aheadAt)
	return err
}
