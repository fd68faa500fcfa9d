package etcd

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	fsys "strake/internal/disk"
	"strake/internal/wait"
)

// Etcd crashes at the first write that finds no room, and a start needs room for several
// copies of the database. So a coordinator holds space back in two ways. The database always has
// blocks allocated beyond its end, which no other program can take. And a ballast file is given up
// when the disk is nearly full, which makes room for new log segments and for a start.
const (
	reserveInterval    = 100 * time.Millisecond
	databaseAheadBytes = 2 << 20

	// A start may hold this many copies of the database: its own, one going out, and one coming in.
	databaseCopies = 3

	// The ballast is made only while the disk has this many times its size free.
	ballastMargin = 4
)

func (d disk) ballast() string { return filepath.Join(string(d), "ballast") }

// ballastBytes is how large the ballast should be, given how large it is and what is free.
func ballastBytes(held, free, database int64, running bool) int64 {
	startBytes := 3*wal.SegmentSizeBytes + databaseCopies*database
	needed := startBytes
	if running {
		needed = wal.SegmentSizeBytes + databaseAheadBytes
	}
	switch {
	case free < needed:
		return 0
	case running && free > ballastMargin*startBytes:
		return max(held, startBytes)
	}
	return held
}

// KeepReserve holds space back until ctx ends. It does what it can, since a coordinator without a
// reserve is better than none.
func (c *Coordinator) KeepReserve(ctx context.Context) {
	database := datadir.ToBackendFileName(c.disk.current())
	for range wait.Beats(ctx, reserveInterval) {
		free, err := fsys.FreeBytes(string(c.disk))
		if err != nil {
			continue
		}
		m, size, held := c.member.Load(), fsys.AllocatedBytes(database), fsys.AllocatedBytes(c.disk.ballast())
		switch want := ballastBytes(held, free, size, m != nil); {
		case want < held:
			c.config.Log.Warn("the disk is nearly full; giving up the space that was held back", "free_bytes", free, "bytes", held)
			_ = os.Remove(c.disk.ballast())
		case want > held:
			if file, err := os.OpenFile(c.disk.ballast(), os.O_CREATE, 0o600); err == nil && file.Close() == nil {
				_ = fsys.Allocate(c.disk.ballast(), want)
			}
		}
		if m == nil {
			continue
		}
		if used := m.server.Backend().Size(); size < used+databaseAheadBytes/2 {
			_ = fsys.Allocate(database, used+databaseAheadBytes)
		}
	}
}
