package extent

import (
	"context"
	"errors"
	"time"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	maxRunningCopies = 4
	maxWaitingCopies = 1024

	// On a node that is taking appends, a copy rests for a multiple of the time beyond promptWrite
	// that it took to write a chunk, and of the time beyond promptFetch that it took to fetch it.
	// So it backs off as the disk gets slower or the network fills, though never to a stop.
	writeRestFactor = 4
	promptWrite     = 5 * time.Millisecond
	fetchRestFactor = 16
	promptFetch     = 30 * time.Millisecond
	maxCopyRest     = 600 * time.Millisecond
)

func copyRest(fetching, writing time.Duration) time.Duration {
	return min(writeRestFactor*max(0, writing-promptWrite)+fetchRestFactor*max(0, fetching-promptFetch), maxCopyRest)
}

// copyJob is a copy under way, which a repeated request joins.
type copyJob struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (n *Node) copyExtent(request stream.CopyRequest) (rpc.None, error) {
	job, err := n.startCopy(request)
	if err != nil {
		return rpc.None{}, err
	}
	<-job.done
	return rpc.None{}, job.err
}

func (n *Node) startCopy(request stream.CopyRequest) (*copyJob, error) {
	extent := request.Extent
	if !extent.Sealed || extent.Length < 0 || extent.ID == managerNote {
		return nil, rpc.Errorf(rpc.Invalid, "extent %d is not sealed, and cannot be copied", extent.ID)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.obeyLocked(request.Manager); err != nil {
		return nil, err
	}
	switch {
	case n.outOfServiceLocked() != nil:
		return nil, n.outOfServiceLocked()
	case n.copies[extent.ID] != nil:
		return n.copies[extent.ID], nil
	case len(n.copies) >= maxWaitingCopies:
		return nil, errBusy
	case n.freeBytes < n.config.Limits.ReserveBytes+extent.Length:
		return nil, errFull
	}
	ctx, cancel := context.WithCancel(n.ctx)
	job := &copyJob{cancel: cancel, done: make(chan struct{})}
	n.copies[extent.ID] = job
	target := &file{name: fileName{extent.ID, n.newGenerationLocked(), extent.Length, stagePartial}}
	n.running.Go(func() {
		defer close(job.done)
		defer cancel()
		job.err = n.finishCopy(ctx, extent, target, n.fill(ctx, extent, target))
	})
	return job, nil
}

// fill makes target a durable sealed file with all of the extent.
func (n *Node) fill(ctx context.Context, extent stream.Extent, target *file) error {
	if err := n.copySlots.Acquire(ctx); err != nil {
		return err
	}
	defer n.copySlots.Release()
	from := n.sourcesOf(extent)
	for offset := int64(0); offset < extent.Length; {
		start, appends := time.Now(), n.Stats().Appends
		blocks, err := from.fetch(ctx, offset)
		if err != nil {
			return err
		}
		fetched := time.Now()
		if err := n.files.write(target, func(f disk.File) error { return writeSteadily(f, blocks, offset) }); err != nil {
			return err
		}
		offset += int64(len(blocks))
		if n.Stats().Appends > appends {
			_ = wait.Sleep(ctx, copyRest(fetched.Sub(start), time.Since(fetched))) // The next fetch notices an end.
		}
	}
	if err := n.files.seal(target, extent.Length); err != nil {
		return err
	}
	return n.config.FS.SyncDir(filesDir)
}

// finishCopy puts target in place of what the node had, unless filling it failed
// or the extent was deleted meanwhile.
func (n *Node) finishCopy(ctx context.Context, extent stream.Extent, target *file, err error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.copies, extent.ID)
	if ctx.Err() != nil {
		err = rpc.Errorf(rpc.Unavailable, "the copy of extent %d was called off", extent.ID)
	}
	if err != nil {
		n.garbage = append(n.garbage, target)
		if errors.Is(err, errNotDurable) {
			n.log.Warn("could not write a copy", "extent", extent.ID, "error", err)
		} else if disk.IsFull(err) {
			return errFull
		}
		return err
	}
	if old := n.replicas[extent.ID]; old != nil {
		n.removeLocked(old)
	}
	n.addLocked(&replica{id: extent.ID, file: target, sealed: true, length: extent.Length, fileBytes: extent.Length})
	n.counters.CopiedBytes += extent.Length
	return nil
}
