package etcd

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"strake/internal/wait"
	"strake/internal/wire"
)

// A log that is in use may fail to be read because a record is half written, or
// a file has just been purged. One that fails so often in a row is damaged.
const (
	logReadAttempts = 5
	logReadPause    = 50 * time.Millisecond
)

// export writes an image of this member to a file that lasts until it is closed.
// It checks the image, and so the disk: a donor learns of its own damage.
func (c *Coordinator) export(ctx context.Context) (*os.File, manifest, error) {
	file, err := os.CreateTemp(c.disk.scratch(), "outgoing")
	if err != nil {
		return nil, manifest{}, err
	}
	defer os.Remove(file.Name())
	var m manifest
	c.diskMu.Lock()
	if running := c.member.Load(); running != nil {
		c.diskMu.Unlock()
		m, err = writeImage(file, func(w io.Writer) (int64, raftLog, error) { return running.copyRunning(ctx, c.disk, w) })
		running.noteDamage(err)
	} else {
		if m, err = writeImage(file, c.disk.copyStopped); errors.Is(err, errDamaged) {
			c.inspected = nil
		}
		c.diskMu.Unlock()
	}
	if err != nil {
		file.Close()
		return nil, manifest{}, err
	}
	return file, m, nil
}

// writeImage takes a function that writes a database, and returns its size and the log that goes with it.
func writeImage(file *os.File, copyState func(io.Writer) (int64, raftLog, error)) (manifest, error) {
	checksum := crc32.New(castagnoli)
	w := io.MultiWriter(file, checksum)
	databaseBytes, log, err := copyState(w)
	if err != nil {
		return manifest{}, err
	}
	if _, _, err := checkDatabase(file.Name(), log, func(_, _ []byte) {}); err != nil {
		return manifest{}, err
	}
	n, err := w.Write(wire.Marshal(log))
	return manifest{DatabaseBytes: databaseBytes, TotalBytes: databaseBytes + int64(n), Checksum: checksum.Sum32()}, err
}

func (m *member) copyRunning(ctx context.Context, d disk, w io.Writer) (n int64, log raftLog, err error) {
	// With the log read first, the database is at or beyond where the log begins.
	if log, err = readLogInUse(ctx, d.current()); err != nil {
		return 0, log, err
	}
	g, err := m.readGuard(ctx)
	if err != nil {
		return 0, log, err
	}
	log.Marker = max(g.Sequence, readMarker(d.current()))
	err = m.use(func() (err error) {
		snapshot := m.server.Backend().Snapshot()
		defer snapshot.Close()
		n, err = snapshot.WriteTo(w)
		return err
	})
	return n, log, err
}

func readLogInUse(ctx context.Context, dir string) (log raftLog, err error) {
	for range logReadAttempts {
		if log, err = readLog(dir); err == nil {
			return log, nil
		}
		if err := wait.Sleep(ctx, logReadPause); err != nil {
			return log, err
		}
	}
	return log, fmt.Errorf("%w: %v", errDamaged, err)
}

func (d disk) copyStopped(w io.Writer) (int64, raftLog, error) {
	log, path, err := d.read()
	if err != nil {
		return 0, log, err
	}
	database, err := os.Open(path)
	if err != nil {
		return 0, log, err
	}
	defer database.Close()
	var used io.Reader = database
	if db, err := openBolt(database); err == nil { // The file is grown far ahead of its pages.
		used = io.LimitReader(database, int64(db.pages)*db.pageBytes)
	}
	n, err := io.Copy(w, used)
	return n, log, err
}
