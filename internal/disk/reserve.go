package disk

import "errors"

// Reserver is a SynchronousFile that can be given space without being written.
type Reserver interface {
	// Reserve makes the file at least this long. What it adds reads as zeros.
	Reserve(size int64) error
}

// Reserve fails with errors.ErrUnsupported if the file, or its file system, cannot do that.
func Reserve(file SynchronousFile, size int64) error {
	if reserver, ok := file.(Reserver); ok {
		return reserver.Reserve(size)
	}
	return errors.ErrUnsupported
}

func (f watchedSynchronousFile) Reserve(size int64) error {
	defer f.disk.begin().Add(-1)
	return Reserve(f.SynchronousFile, size)
}

// KeepsNoJournal reports whether the file system is known to write its own records in place. A first
// write into reserved space then costs it one page more, and not a commit of its journal.
func KeepsNoJournal(fs FS) bool {
	known, ok := fs.(interface{ KeepsNoJournal() bool })
	return ok && known.KeepsNoJournal()
}

// KeepsNoJournal is the package's.
func (w *Watched) KeepsNoJournal() bool { return KeepsNoJournal(w.inner) }
