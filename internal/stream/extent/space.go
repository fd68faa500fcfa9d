package extent

import (
	"errors"
	"syscall"

	"strake/internal/disk"
	"strake/internal/stream"
)

// As a disk fills, the manager stops new data first. That takes a moment, so the store has limits of
// its own: blobs leave half of the manager's reserve for tables, and tables leave Limits.ReserveBytes
// for the journal. Logs are never refused while the journal has space, since their replicas confirm reads.
// Blobs that are rewritten to free space leave only a quarter of the reserve, under a grant from stream.UseReserve.

// purpose is what space is wanted for.
type purpose struct {
	kind        stream.Kind
	fromReserve bool
	hard        bool // It is for a hard disk.
}

// minFileBytes is the free capacity without which no table or blob extent is created. It keeps a full cluster
// from recording and deleting extents that can take nothing.
func (l Limits) minFileBytes() int64 { return l.ReserveBytes / 8 }

// diskSpace decides how much of a disk's free capacity each purpose may take.
type diskSpace struct {
	fs     disk.FS
	limits Limits
	table  *replicaTable

	// table.mu guards these.
	freeBytes int64 // What the disk last reported.
	overQuota bool  // A user's quota does not show in that.
}

func (d *diskSpace) noteFreeLocked(bytes int64) {
	d.freeBytes = bytes
	if d.overQuota {
		d.freeBytes = 0
	}
}

// isWithinQuota finds out by making a file, which it removes again.
func (d *diskSpace) isWithinQuota() bool {
	const name, bytes = "quota-probe", 1 << 20
	file, err := d.fs.Create(name)
	if err == nil {
		_, err = file.WriteAt(make([]byte, bytes), 0)
		err = errors.Join(err, file.Sync(), file.Close(), d.fs.Remove(name))
	}
	return !errors.Is(err, syscall.EDQUOT)
}

// availableLocked is how many of the free bytes may be taken for p.
func (d *diskSpace) availableLocked(p purpose) int64 {
	available := d.freeBytes - d.limits.ReserveBytes
	switch reserve := stream.ReserveBytes(d.table.fileBytes + available); {
	case p.kind != stream.Blobs:
		return available
	case p.fromReserve:
		return available - stream.UnlentBytes(reserve)
	default:
		return available - reserve/2
	}
}

// isShortLocked reports whether blobs are close to being refused.
func (d *diskSpace) isShortLocked() bool {
	return d.availableLocked(purpose{kind: stream.Blobs}) < stream.ReserveBytes(d.table.fileBytes)
}

// takesReplica reports whether a replica is worth making here.
func (d *diskSpace) takesReplica(p purpose) bool {
	d.table.mu.Lock()
	defer d.table.mu.Unlock()
	return d.takesReplicaLocked(p)
}

func (d *diskSpace) takesReplicaLocked(p purpose) bool {
	return p.kind == stream.Log || d.availableLocked(p) >= d.limits.minFileBytes()
}

// check comes before each write to a file. It asks the disk, which other processes may share.
func (d *diskSpace) check(p purpose, bytes int64) error {
	free, err := d.fs.FreeBytes()
	if err != nil {
		return nil // The write will tell.
	}
	d.table.mu.Lock()
	defer d.table.mu.Unlock()
	d.noteFreeLocked(free)
	if d.availableLocked(p) < bytes {
		return syscall.ENOSPC
	}
	return nil
}
