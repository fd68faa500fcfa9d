package extent

import (
	"errors"
	"io/fs"
	"time"

	"strake/internal/admission"
	"strake/internal/wait"
)

// A disk that discards what is freed serves nothing else meanwhile, so files are freed in steps.
const freeStepBytes = 1 << 20

// removeGarbage frees removed segments and deletes files, in the lowest class unless it has fallen behind or space is short.
func (c *reclaimer) removeGarbage() {
	for range wait.Ticks(c.life.ctx, maintenanceInterval) {
		c.table.mu.Lock()
		garbage, short := c.table.garbage, c.space.isShortLocked()
		c.table.garbage = nil
		if c.health.hasFailed() {
			// A replica that was discarded only because its disk had failed may be the better one (see supplants).
			// What really is garbage will be found again when the disk is next opened.
			garbage = nil
		}
		c.table.mu.Unlock()
		began := time.Now()
		schedule := func(step func() error) error {
			class := raisedIfBehind(began, maxGarbagePass, admission.Scrub, admission.Flush)
			if short {
				class = admission.Flush
			}
			c.removalSteps.Add(1)
			return c.io.scheduler.Run(c.life.ctx, class, 0, func(_, _ int64) error { return step() })
		}
		if short {
			c.io.journal.FreeExcess(0)
		}
		for range c.io.journal.StepsToFree() {
			if schedule(func() error { c.io.journal.FreeStep(); return nil }) != nil {
				return // The store is stopping.
			}
		}
		for _, f := range garbage {
			err := c.removeFile(f, schedule)
			if c.life.ended() {
				return
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				c.log.Warn("could not remove a file; the next start will find it again", "error", err)
			}
		}
	}
}

// removeFile shrinks a sealed file first. A crash then leaves it shorter than its name says, so nobody will trust it.
func (c *reclaimer) removeFile(f *file, schedule func(step func() error) error) error {
	if !c.io.files.retire(f) {
		return nil
	}
	if f.name.stage == stageSealed && f.name.length > freeStepBytes {
		handle, err := c.fs.Open(f.name.path())
		for size := f.name.length - freeStepBytes; size > 0 && err == nil; size -= freeStepBytes {
			err = schedule(func() error { return handle.Truncate(size) })
		}
		closeHandle(handle)
	}
	return schedule(func() error { return c.fs.Remove(f.name.path()) })
}
