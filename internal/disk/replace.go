package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path atomically and durably, for its owner's eyes only.
func WriteFile(path string, content io.Reader) error { return Owner{}.WriteFile(path, content) }

// WriteFile is the package's, for a file that is to be the owner's.
func (o Owner) WriteFile(path string, content io.Reader) error {
	// Dirty pages would otherwise pile up, and then hold back every other sync on the disk.
	const stepBytes = 256 << 10

	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.new")
	if err != nil {
		return err
	}
	o.take(file)
	for offset, written := int64(0), int64(stepBytes); written == stepBytes && err == nil; offset += written {
		if written, err = io.Copy(file, io.LimitReader(content, stepBytes)); written == stepBytes && err == nil {
			err = (&cachedFile{osFile: osFile{file}}).Writeback(offset, written)
		}
	}
	if err = cmp.Or(err, osFile{file}.syncAll(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDir(filepath.Dir(path))
}
