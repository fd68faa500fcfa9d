package extent

import (
	"syscall"

	"strake/internal/stream"
)

// As a disk fills, the manager stops new data first. That takes a moment, so the store has limits of
// its own: blobs leave half of the manager's reserve for tables, and tables leave Limits.ReserveBytes
// for the journal. Logs are never refused while the journal has room, since their leases guard reads.

// minFileBytes is the room without which no table or blob extent is created. It keeps a full cluster
// from recording and deleting extents that can take nothing.
func (l Limits) minFileBytes() int64 { return l.ReserveBytes / 8 }

// roomLocked is how much a file of that kind may take of the free bytes.
func (s *store) roomLocked(kind stream.Kind, free int64) int64 {
	room := free - s.limits.ReserveBytes
	if kind == stream.Blobs {
		room -= stream.ReserveBytes(s.fileBytes+room) / 2
	}
	return room
}

// checkRoom comes before each write to a file. It asks the disk, which other processes may share.
func (s *store) checkRoom(kind stream.Kind, bytes int64) error {
	free, err := s.fs.FreeBytes()
	if err != nil {
		return nil // The write will tell.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.freeBytes = free; s.roomLocked(kind, free) < bytes {
		return syscall.ENOSPC
	}
	return nil
}
