package disktest

import (
	"maps"
	"slices"

	"strake/internal/disk"
)

// sectorBytes is the unit that a power cut cannot tear.
const sectorBytes = 512

// A page never changes once it is in a content, so contents can share them.
type page [disk.PageBytes]byte

// content is the bytes of a simulated file. A nil page is all zeros, as is
// everything past size.
type content struct {
	size  int64
	pages []*page
}

func (c content) clone() content { return content{c.size, slices.Clone(c.pages)} }

func (c content) page(index int) page {
	if index >= len(c.pages) || c.pages[index] == nil {
		return page{}
	}
	return *c.pages[index]
}

func (c content) setPage(index int, p page) {
	c.pages[index] = nil
	if p != (page{}) {
		c.pages[index] = &p
	}
}

func (c *content) resize(size int64) {
	count := int((size + disk.PageBytes - 1) / disk.PageBytes)
	c.pages = append(c.pages, make([]*page, max(0, count-len(c.pages)))...)[:count]
	if kept := size % disk.PageBytes; size < c.size && kept > 0 {
		last := c.page(count - 1)
		clear(last[kept:])
		c.setPage(count-1, last)
	}
	c.size = size
}

// inode is a simulated file: what reads see, and what is on the platter.
type inode struct {
	visible, durable content
	dirty            map[int]bool // Pages that the next sync will write.
}

func newInode(c content) *inode { return &inode{c.clone(), c.clone(), map[int]bool{}} }

func (f *inode) read(p []byte, offset int64) (n int) {
	p = p[:max(0, min(int64(len(p)), f.visible.size-offset))]
	for n < len(p) {
		at := offset + int64(n)
		source := f.visible.page(int(at / disk.PageBytes))
		n += copy(p[n:], source[at%disk.PageBytes:])
	}
	return n
}

func (f *inode) write(p []byte, offset int64) {
	if end := offset + int64(len(p)); len(p) > 0 && end > f.visible.size {
		f.visible.resize(end)
	}
	for len(p) > 0 {
		index := int(offset / disk.PageBytes)
		changed := f.visible.page(index)
		n := copy(changed[offset%disk.PageBytes:], p)
		f.visible.setPage(index, changed)
		f.dirty[index] = true
		p, offset = p[n:], offset+int64(n)
	}
}

func (f *inode) truncate(size int64) {
	for index := int(size / disk.PageBytes); index < len(f.visible.pages); index++ {
		f.dirty[index] = true
	}
	f.visible.resize(size)
}

func (f *inode) sync() {
	f.durable.resize(f.visible.size)
	for index := range f.dirty {
		if index < len(f.visible.pages) {
			f.durable.pages[index] = f.visible.pages[index]
		}
	}
	clear(f.dirty)
}

// failSync does as Linux does: the pages stay readable but are never written.
func (f *inode) failSync() { clear(f.dirty) }

func (f *inode) crash(survives func() bool) {
	if survives() {
		f.durable.resize(f.visible.size)
	}
	for _, index := range slices.Sorted(maps.Keys(f.dirty)) {
		if index >= min(len(f.durable.pages), len(f.visible.pages)) {
			break
		}
		torn, fresh := f.durable.page(index), f.visible.page(index)
		limit := int(min(disk.PageBytes, f.durable.size-int64(index)*disk.PageBytes, f.visible.size-int64(index)*disk.PageBytes))
		for start := 0; start < limit; start += sectorBytes {
			if survives() {
				copy(torn[start:min(start+sectorBytes, limit)], fresh[start:])
			}
		}
		f.durable.setPage(index, torn)
	}
	*f = *newInode(f.durable)
}

// garble changes bytes behind the file system's back, so it never changes the file's size.
func (f *inode) garble(offset int64, p []byte) {
	for _, c := range []content{f.visible, f.durable} {
		for at, rest := offset, p[:max(0, min(int64(len(p)), c.size-offset))]; len(rest) > 0; {
			index := int(at / disk.PageBytes)
			changed := c.page(index)
			n := copy(changed[at%disk.PageBytes:], rest)
			c.setPage(index, changed)
			at, rest = at+int64(n), rest[n:]
		}
	}
}
