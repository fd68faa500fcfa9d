package memtable

// Cursor walks a table's keys in order, as they were at one sequence number.
type Cursor struct {
	table         *Table
	seq           uint64
	node, version words
}

// Cursor returns a cursor that is nowhere until its first Seek.
func (t *Table) Cursor(seq uint64) *Cursor { return &Cursor{table: t, seq: seq} }

// Seek moves to the first key at or after key, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool { return c.settle(c.table.seek(key)) }

// Next moves to the next key, and reports whether there is one.
func (c *Cursor) Next() bool { return c.settle(address(c.node[nodeLinks].Load())) }

func (c *Cursor) settle(at address) bool {
	for ; at != 0; at = address(c.node[nodeLinks].Load()) {
		c.node = c.table.words.from(at)
		if c.version = c.table.versionAt(c.node, c.seq); c.version != nil {
			return true
		}
	}
	return false
}

// Key returns the current key.
func (c *Cursor) Key() []byte { return c.table.keyOf(c.node) }

// Value returns the current value, which is nil only for a tombstone.
func (c *Cursor) Value() []byte { return c.table.valueOf(c.version) }
