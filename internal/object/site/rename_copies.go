package site

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// The records of renames lie outside the account, and so do not cross the link. The primary's leader keeps a copy of each
// beside the progress, from which a promotion stores the record again. A copy is named by its digest.

var writeRenameCopyCommand = &partition.Command{Op: 0x9f, Name: "site.write-rename-copy", Effect: partition.Deletes, Bulk: true, Run: runWriteRenameCopy}

// runWriteRenameCopy deletes the copy if it is given none.
func runWriteRenameCopy(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	if len(request.Body) == 0 {
		tx.Delete(request.Key)
	} else {
		tx.Put(request.Key, partition.Row{Value: request.Body})
	}
	return nil, nil
}

func renameCopyKey(account string, digest []byte) []byte {
	return keys.AppendRow(keys.Boundary(progressKey(account)), append([]byte("r"), digest...))
}

// listRenameCopies returns their keys.
func listRenameCopies(ctx context.Context, executor partition.Executor, account string) (listed []string, _ error) {
	for left := keys.Prefixed(renameCopyKey(account, nil)); !isOver(left); {
		reply, err := executor.Execute(ctx, listCommand, partition.Request{Key: left.Start, Args: left.End})
		if err != nil {
			return nil, err
		}
		r := wire.NewReader(reply)
		for left.Start = r.Bytes(); r.Len() > 0; {
			listed = append(listed, r.Text())
		}
	}
	return listed, nil
}

func (k *keeper) writeRenameCopy(ctx context.Context, key string, record []byte) error {
	_, err := k.Executor.Execute(ctx, writeRenameCopyCommand, partition.Request{Key: []byte(key), Body: record})
	return err
}

// copyRenames returns the keys of the copies whose records have gone.
func (k *keeper) copyRenames(ctx context.Context) (ended []string, _ error) {
	ended, listErr := listRenameCopies(ctx, k.Executor, k.name)
	renames, err := renamesOf(ctx, k.Executor, k.name)
	err = cmp.Or(listErr, err)
	for i := len(renames) - 1; i >= 0 && err == nil; i-- { // A rename's further records come before its own.
		record, _ := renames[i].MarshalBinary() // It cannot fail.
		digest := sha256.Sum256(record)
		key := string(renameCopyKey(k.name, digest[:]))
		if at, copied := slices.BinarySearch(ended, key); copied {
			ended = slices.Delete(ended, at, at+1)
		} else {
			err = k.writeRenameCopy(ctx, key, record)
		}
	}
	return ended, err
}

// dropRenameCopies takes a watermark from after their records had gone. It keeps each until its rename's last delete has crossed.
func (k *keeper) dropRenameCopies(ctx context.Context, ended []string, mark Watermark) (err error) {
	earlier := k.synced.endedRenames
	k.synced.endedRenames = map[string]Watermark{}
	for _, key := range ended {
		goal, seen := earlier[key]
		if !seen {
			goal = mark
		}
		k.synced.endedRenames[key] = goal
		if err == nil && mark.ShortOf(goal) == 0 {
			err = k.writeRenameCopy(ctx, key, nil)
		}
	}
	return err
}

// discardRenameCopies is for a site that is alone, and so has the records themselves.
func (k *keeper) discardRenameCopies(ctx context.Context) error {
	copies, err := listRenameCopies(ctx, k.Executor, k.name)
	for i := 0; i < len(copies) && err == nil; i++ {
		err = k.writeRenameCopy(ctx, copies[i], nil)
	}
	return err
}

// takeRenameCopies is for a site that is being promoted. Its front-ends then finish the renames.
func takeRenameCopies(ctx context.Context, executor partition.Executor, account string) error {
	copies, err := listRenameCopies(ctx, executor, account)
	var renames []blob.Rename
	for i := 0; i < len(copies) && err == nil; i++ {
		var record []byte
		if record, err = executor.Execute(ctx, readProgressCommand, partition.Request{Key: []byte(copies[i])}); len(record) > 0 {
			renames = append(renames, blob.Rename{})
			err = renames[len(renames)-1].UnmarshalBinary(record)
		}
	}
	slices.SortFunc(renames, func(a, b blob.Rename) int { return cmp.Compare(a.ID, b.ID) })
	for i := 0; i < len(renames) && err == nil; i++ {
		err = blob.RenameLog{Executor: executor}.Restore(ctx, renames[i], 0)
	}
	return err
}

// MayResume is for blob.Departures. It says yes after any failure.
func MayResume(executor partition.Executor) func(ctx context.Context, account string, term uint32, heard time.Time) bool {
	return func(ctx context.Context, account string, term uint32, heard time.Time) bool {
		copies, listErr := listRenameCopies(ctx, executor, account)
		progress, err := ReadProgress(ctx, executor, account, term)
		return cmp.Or(listErr, err) != nil || len(copies) > 0 || progress.LastSync.Time().Before(heard)
	}
}
