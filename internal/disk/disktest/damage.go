package disktest

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"strake/internal/disk"
)

// randomPage picks a page of a random file. It passes over pages that hold only zeros, and
// returns no name if there are no others.
func (m *Memory) randomPage() (name string, index int) {
	names := slices.Sorted(maps.Keys(m.names))
	for _, i := range m.random.Perm(len(names)) {
		pages := m.names[names[i]].visible.pages
		for _, index := range m.random.Perm(len(pages)) {
			if pages[index] != nil {
				return names[i], index
			}
		}
	}
	return "", 0
}

// FlipBit inverts a random bit of a random file, and says where. It returns no name if the
// files hold only zeros.
func (m *Memory) FlipBit() (name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name, index := m.randomPage()
	if name == "" {
		return "", 0
	}
	file, start := m.names[name], int64(index)*disk.PageBytes
	offset = start + m.random.Int64N(min(disk.PageBytes, file.visible.size-start))
	file.garble(offset, []byte{file.visible.page(index)[offset-start] ^ 1<<m.random.IntN(8)})
	return name, offset
}

// MisplacePage puts a copy of one random page over another, half of the time in the same
// file, and says where. It returns no name if the files hold only zeros.
func (m *Memory) MisplacePage() (name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name, index := m.randomPage()
	if name == "" {
		return "", 0
	}
	stray := m.names[name].visible.page(index)
	if m.random.IntN(2) == 0 {
		name, _ = m.randomPage()
	}
	file := m.names[name]
	offset = int64(m.random.IntN(len(file.visible.pages))) * disk.PageBytes
	file.garble(offset, stray[:])
	return name, offset
}

// Replace finds some bytes in a file, and puts others of the same length in their place.
func (m *Memory) Replace(old, replacement []byte) (found bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	file, at := m.find(old)
	if file != nil {
		file.garble(at, replacement)
	}
	return file != nil
}

// Holds reports whether some file has those bytes.
func (m *Memory) Holds(wanted []byte) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	file, _ := m.find(wanted)
	return file != nil
}

func (m *Memory) find(wanted []byte) (*inode, int64) {
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		file := m.names[name]
		all := make([]byte, file.visible.size)
		file.read(all, 0)
		if at := bytes.Index(all, wanted); at >= 0 {
			return file, int64(at)
		}
	}
	return nil, 0
}

// LoseWrites has the next count writes report success, and leave the bytes that were there:
// zeros in a file that grows, and stale data in one that is overwritten.
func (m *Memory) LoseWrites(count int) { m.set(func() { m.writesToLose = count }) }

// MisdirectWrites has the next count writes report success, and land on other pages of their files.
func (m *Memory) MisdirectWrites(count int) { m.set(func() { m.writesToMisdirect = count }) }

// write stores p, unless the disk has been told to lie about it.
func (m *Memory) write(file *inode, p []byte, offset int64) {
	if m.writesToLose+m.writesToMisdirect == 0 || len(p) == 0 {
		file.write(p, offset)
		return
	}
	file.visible.resize(max(file.visible.size, offset+int64(len(p))))
	if m.writesToLose > 0 {
		m.writesToLose--
		return
	}
	m.writesToMisdirect--
	file.garble(int64(m.random.IntN(len(file.visible.pages)))*disk.PageBytes+offset%disk.PageBytes, p)
}

// Vanish removes every file and directory. A process that has a file open can still use it.
func (m *Memory) Vanish() {
	m.set(func() {
		m.dirs, m.unsynced = map[string]bool{".": true}, nil
		m.names, m.durableNames = map[string]*inode{}, map[string]*inode{}
	})
}

// SetReadOnly makes every change fail, as when a file system has been remounted after an error.
func (m *Memory) SetReadOnly(readOnly bool) { m.set(func() { m.readOnly = readOnly }) }

// FailLookups makes looking up, opening or creating any name that starts with prefix fail with
// err, as for a corrupt inode or directory. A nil err ends that.
func (m *Memory) FailLookups(prefix string, err error) {
	m.set(func() { m.badPrefix, m.lookupErr = prefix, err })
}

func (m *Memory) lookUp(name string) error {
	if m.lookupErr != nil && strings.HasPrefix(name, m.badPrefix) {
		return &fs.PathError{Op: "lookup", Path: name, Err: m.lookupErr}
	}
	return nil
}
