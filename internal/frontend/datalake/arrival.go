package datalake

import (
	"crypto/sha256"

	"strake/internal/object/blob"
)

// A rename knows by its copy that it has only to delete the original. If a second rename took that copy away, the file would keep
// both names for good. So the second deletes the original first, as whoever finishes the first would, while it has the copy locked.

// finishArrival completes the move that has brought a mover's blob to its present name, if that is unfinished.
func (n *renaming) finishArrival(m *mover) error {
	if n.resumed != nil && n.resumed.Kind == blob.FileRename { // Its request did this before it made its copy.
		return nil
	}
	if id, _, ok := fileRenameIn(m.CameBy); ok {
		return n.deleteOriginal(m, m.source.on, id)
	}
	// No walk comes into the destination of a directory's unfinished rename, so only a file's own rename has to look for one.
	if len(m.CameBy) != sha256.Size || n.resumed != nil || pathOf(m.source.on) != n.moves {
		return nil
	}
	for _, parent := range parentsOf(m.source.on) {
		ids, err := blob.RenameClaims(parent).All(n.life.Context())
		for i := 0; i < len(ids) && err == nil; i++ {
			err = n.deleteOriginal(m, parent, ids[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteOriginal does nothing unless the rename with that ID is unfinished, has that destination, and has made the mover's blob.
func (n *renaming) deleteOriginal(m *mover, destination blob.Ref, id string) error {
	record, err := n.rivals().claimant(destination, id)
	if record == nil || record.Destination != pathOf(destination) {
		return err
	}
	if record.Kind != blob.FileRename { // Its move of one file is like a file's rename that has no ID and no lease.
		original := blob.Path{Container: record.Source.Container, Name: record.Source.Name + m.source.on.Name[len(destination.Name):]}
		record = &blob.Rename{Account: record.Account, Kind: blob.FileRename, Source: original, Destination: pathOf(m.source.on), Displaced: record.Displaced}
	}
	earlier := n.resuming(n.life, record)
	earlier.walkEnds = n.walkEnds
	err = earlier.withLock(earlier.source, "", func(original *intentLock) error {
		if err := earlier.recallLease(); err != nil {
			return err
		}
		err := earlier.resumeFile(original, m.CameBy)
		m.source.ended = err != nil && earlier.progress.changed.Load() // The delete may yet arrive, so the copy's lock is left to lapse.
		return err
	})
	if err = unlessNoFileSystem(err); isObstacle(err) { // The client would take that refusal to be about its own source.
		return errClaimed
	}
	return asUnapplied(err)
}
