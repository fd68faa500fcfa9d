package extent

import (
	"syscall"

	"strake/internal/stream"
)

// As a disk fills, the manager stops new data first. That takes a moment, so the store has limits of
// its own: blobs leave half of the manager's reserve for tables, and tables leave Limits.ReserveBytes
// for the journal. Logs are never refused while the journal has room, since their replicas confirm reads.
// Blobs that are rewritten to make room leave only a quarter of the reserve: see stream.Borrow.

// minFileBytes is the room without which no table or blob extent is created. It keeps a full cluster
// from recording and deleting extents that can take nothing.
func (l Limits) minFileBytes() int64 { return l.ReserveBytes / 8 }

// purpose is what room is wanted for.
type purpose struct {
	kind     stream.Kind
	borrowed bool
}

// roomLocked is how much of the free bytes may be taken.
func (s *store) roomLocked(p purpose, free int64) int64 {
	room := free - s.limits.ReserveBytes
	switch reserve := stream.ReserveBytes(s.fileBytes + room); {
	case p.kind != stream.Blobs:
		return room
	case p.borrowed:
		return room - stream.UnlentBytes(reserve)
	default:
		return room - reserve/2
	}
}

// hasRoom reports whether a replica is worth making here.
func (s *store) hasRoom(p purpose) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoomLocked(p)
}

func (s *store) hasRoomLocked(p purpose) bool {
	return p.kind == stream.Log || s.roomLocked(p, s.freeBytes) >= s.limits.minFileBytes()
}

// checkRoom comes before each write to a file. It asks the disk, which other processes may share.
func (s *store) checkRoom(p purpose, bytes int64) error {
	free, err := s.fs.FreeBytes()
	if err != nil {
		return nil // The write will tell.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.freeBytes = free; s.roomLocked(p, free) < bytes {
		return syscall.ENOSPC
	}
	return nil
}
