package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path atomically and durably, for its owner's eyes only.
func WriteFile(path string, content io.Reader) error {
	// Unsynced pages would otherwise pile up, and then hold back every other sync on the disk.
	const syncEveryBytes = 8 << 20

	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.new")
	if err != nil {
		return err
	}
	for written := int64(syncEveryBytes); written == syncEveryBytes && err == nil; {
		written, err = io.Copy(file, io.LimitReader(content, syncEveryBytes))
		err = cmp.Or(err, file.Sync())
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDir(filepath.Dir(path))
}
