package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
)

func TestAClientOfAHardDiskWaitsForAtMostOneStepOfBackgroundWork(t *testing.T) {
	const seek, bytesPerSecond, background = 8 * time.Millisecond, 150 << 20, 64 << 20
	synctest.Test(t, func(t *testing.T) {
		s, arm := ForHardDisk(), make(chan struct{}, 1)
		var steps int
		step := func(from, to int64) error {
			arm <- struct{}{}
			time.Sleep(seek + time.Duration(to-from)*time.Second/bytesPerSecond)
			steps++
			<-arm
			return nil
		}
		var work sync.WaitGroup
		for _, class := range []admission.Class{admission.Repair, admission.Repair, admission.Compaction, admission.Scrub} {
			work.Go(func() { _ = s.Run(t.Context(), class, background, step) })
		}
		const reads = 100
		for range reads {
			time.Sleep(17 * time.Millisecond)
			began := time.Now()
			_ = s.Run(t.Context(), admission.Command, 64<<10, step)
			if took := time.Since(began); took > 24*time.Millisecond {
				t.Errorf("a read took %s", took)
			}
		}
		work.Wait()
		time.Sleep(time.Second)
		if want := reads + 4*background/maxStepBytes; steps != want {
			t.Errorf("the disk sought %d times, and not %d", steps, want)
		}
	})
}
