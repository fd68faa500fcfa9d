package extent

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
)

const (
	// Of an open file, the start checks what was written since its last note, or
	// all of it if that is no more than this. The scrub checks the rest.
	maxFullScanBytes = 1 << 20
	parallelScans    = 8
)

// Why recovery calls a replica damaged.
var (
	errShortFile   = errors.New("its file is shorter than what was synced")
	errJournalGap  = errors.New("the journal has lost some of its appends")
	errJournalLoss = errors.New("the journal has lost records that may have been its last appends")
	errNoNote      = errors.New("the journal has lost all record of it")
	errKnownDamage = errors.New("it was damaged before the restart")
)

// foundFile is a file that was on the disk at start.
type foundFile struct {
	*file
	size int64
}

// recoverState rebuilds the node's state from its disk. Nothing else runs yet, but
// for the scans that it starts itself.
func (n *Node) recoverState() (err error) {
	files, err := n.findFiles()
	if err != nil {
		return err
	}
	catalog, limits := newCatalog(), n.config.Limits
	n.journal, err = journal.Open(journal.Config{
		FS: n.config.FS, Boot: n.config.Boot, MinSegmentBytes: limits.MinSegmentBytes, MaxSegmentBytes: limits.MaxSegmentBytes,
	}, catalog)
	if err != nil {
		return err
	}
	n.manager = catalog.manager

	var scans errgroup.Group
	scans.SetLimit(parallelScans)
	for _, r := range n.restoreAll(catalog, files) {
		scans.Go(func() error { return n.recoverFile(r, files[r.id].size) })
	}
	if err := scans.Wait(); err != nil {
		n.journal.Close()
		return err
	}
	// A killed process may have left names that are visible but not durable.
	if len(files) > 0 {
		if err := n.config.FS.SyncDir(filesDir); err != nil {
			n.failLocked(err)
		}
	}
	n.renewNotesLocked()
	n.makeRoom()
	return nil
}

// findFiles picks each extent's best file, and leaves the others as garbage.
func (n *Node) findFiles() (map[stream.ExtentID]foundFile, error) {
	if err := n.config.FS.MakeDir(filesDir); err != nil {
		return nil, err
	}
	listed, err := n.config.FS.List(filesDir)
	if err != nil {
		return nil, err
	}
	files := map[stream.ExtentID]foundFile{}
	for _, entry := range listed {
		name, ok := parseFileName(entry.Name)
		if !ok {
			n.log.Warn("ignoring a file that is not a replica", "dir", filesDir, "name", entry.Name)
			continue
		}
		n.generation = max(n.generation, name.generation)
		found := foundFile{&file{name: name, exists: true, durable: true}, entry.Size}
		switch best, rival := files[name.extent]; {
		case name.stage == stagePartial || rival && !supersedes(name, best.name):
			n.garbage = append(n.garbage, found.file)
		case rival:
			n.garbage = append(n.garbage, best.file)
			files[name.extent] = found
		default:
			files[name.extent] = found
		}
	}
	return files, nil
}

func supersedes(a, b fileName) bool {
	if a.stage != b.stage {
		return a.stage == stageSealed
	}
	return a.generation > b.generation
}

// restoreAll makes a replica of everything that the files or the journal know
// of, and returns those whose files must be read to learn their lengths.
func (n *Node) restoreAll(c *catalog, files map[stream.ExtentID]foundFile) (toScan []*replica) {
	for id, f := range files {
		switch {
		case f.name.stage == stageSealed:
			n.restoreSealedFile(f)
			if c.entries[id] != nil {
				delete(c.entries, id)
				n.staleNotes[id] = true
			}
		case c.forgotten[id]:
			n.garbage = append(n.garbage, f.file)
		case c.entries[id] == nil:
			r := &replica{id: id, file: f.file, length: f.size, fileBytes: f.size}
			n.addLocked(r)
			n.noteLocked(r)
			n.damageLocked(r, 0, errNoNote)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.entries)) {
		f := files[id]
		if f.file == nil {
			f.file = &file{name: fileName{extent: id, generation: n.newGenerationLocked(), stage: stageOpen}}
		}
		if r := n.restoreNoted(id, c.entries[id], c.losses, f); !r.sealed && !r.damaged && f.size > 0 {
			toScan = append(toScan, r)
		}
	}
	return toScan
}

func (n *Node) restoreSealedFile(f foundFile) {
	r := &replica{id: f.name.extent, file: f.file, sealed: true, length: f.name.length, fileBytes: f.name.length}
	n.addLocked(r)
	if f.size < r.length {
		n.damageLocked(r, 0, errShortFile)
	}
}

func (n *Node) restoreNoted(id stream.ExtentID, e *entry, losses int, f foundFile) *replica {
	r := &replica{id: id, isLog: e.isLog, file: f.file, sealed: e.sealed, length: e.length, fileBytes: e.fileBytes, pieces: e.pieces}
	n.addLocked(r)
	n.noteLocked(r)
	if e.damaged {
		n.damageLocked(r, e.goodBytes, errKnownDamage)
	}
	switch covered := e.covered(); {
	case f.size < e.fileBytes:
		n.damageLocked(r, 0, errShortFile)
	case covered < e.length:
		n.damageLocked(r, covered, errJournalGap)
	case e.isLog && !e.sealed && e.losses < losses:
		n.damageLocked(r, covered, errJournalLoss)
	}
	return r
}

// recoverFile checks the end of an open replica's file. The note says how much
// was synced: a bad block below that is damage, and one above it a torn write.
func (n *Node) recoverFile(r *replica, size int64) error {
	synced, from := r.fileBytes, r.fileBytes
	if synced <= maxFullScanBytes {
		from = 0
	}
	if r.isLog {
		size = synced // What follows is still in the journal.
	}
	end, _, cause := scan(r.id, func(dst []byte, offset int64) error { return n.files.read(r.file, dst, offset) }, from, size)
	if cause != nil && rpc.CodeOf(cause) != rpc.Corrupt && !isLoss(cause) {
		return fmt.Errorf("reading %s: %w", r.file.name.path(), cause)
	}
	damaged := end < synced || isLoss(cause)
	if !damaged && size > synced {
		cause = n.files.write(r.file, func(f disk.File) error { return f.Truncate(end) })
		damaged = cause != nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if damaged {
		n.damageLocked(r, min(end, synced), cause)
	} else if !r.isLog {
		r.length = end
		n.setFileBytesLocked(r, end)
	}
	return nil
}
