package extent

import (
	"context"
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/stream"
)

// restartWith starts the node again on those disks, and returns how long that took.
func (r *rig) restartWith(disks ...Disk) time.Duration {
	began := time.Now()
	node, err := Open(Config{Self: r.self, Disks: disks, Endpoint: r.endpoint, Leader: r, Log: quiet, Limits: smallLimits})
	r.ok(err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- node.Run(ctx) }()
	r.node, r.stop = node, func() { cancel(); <-stopped }
	return time.Since(began)
}

func (r *rig) mounted(name string, memory *disktest.Memory) Disk {
	tree, err := memory.Mount()
	r.ok(err)
	return Disk{Name: name, FS: tree}
}

func TestANodeStartsWithoutADiskThatHangs(t *testing.T) {
	const outage = time.Minute
	for name, hang := range map[string]func(*rig, Disk) Disk{
		"in its recovery": func(r *rig, d Disk) Disk {
			r.disk.Stall(outage)
			return d
		},
		"in its preparation": func(_ *rig, d Disk) Disk {
			return Disk{Name: d.Name, Prepare: func() Disk {
				time.Sleep(outage)
				return d
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 1, func(r *rig) {
				r.create(stream.Blobs, 1)
				stored := r.grow(1, nil, 100)
				r.stop()
				if took := r.restartWith(hang(r, r.mounted("hung", r.disk)), r.mounted("sound", disktest.NewMemory(2))); took > 2*hungAfter {
					r.t.Fatalf("the node took %v to start", took)
				}
				if got := r.nextHeartbeat(); got.Failed || got.Disks[0].Failure == "" || r.node.Release("hung") == nil {
					r.t.Errorf("the node reports %+v, or has let go of a disk that is still being opened", got)
				}
				r.create(stream.Log, 2)
				r.wantStored(2, r.grow(2, nil, 100))

				time.Sleep(outage)
				if got := r.nextHeartbeat(); len(got.Disks) != 2 || got.Disks[0].Failure != "" {
					r.t.Errorf("once the disk answers, the node reports %+v", got)
				}
				r.wantFence(1, stream.Restarted, len(stored))
			})
		})
	}
}

func TestAnUnlistedDiskIsLeftOutIfItHangsOrHasBeenCopied(t *testing.T) {
	const outage = time.Minute
	for name, tc := range map[string]struct {
		hangs, copied bool
		later         stream.ExtentID // It is written after the copy was made.
		wantDisks     int
	}{
		"sound":  {wantDisks: 2},
		"hung":   {hangs: true, wantDisks: 1},
		"copied": {copied: true, wantDisks: 1},

		"copied before an append": {copied: true, later: 1, wantDisks: 2},
		"copied before an extent": {copied: true, later: 2, wantDisks: 2},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 1, func(r *rig) {
				r.create(stream.Blobs, 1)
				stored := r.grow(1, nil, 100)
				fresh := disktest.NewMemory(2)
				if tc.copied {
					fresh.Restore(r.disk.Snapshot())
				}
				if tc.later == 1 {
					stored = r.grow(1, stored, 100)
				} else if tc.later != 0 {
					r.create(stream.Blobs, tc.later)
				}
				r.stop()
				added, unlisted := r.mounted("new", fresh), r.mounted("old", r.disk)
				added.Added, unlisted.Unlisted = true, true
				if tc.hangs {
					r.disk.Stall(outage)
				}
				r.restartWith(added, unlisted)
				if disks := r.node.Disks(); len(disks) != tc.wantDisks {
					r.t.Errorf("the node has the disks %+v", disks)
				}
				if !tc.hangs {
					r.wantFence(1, stream.Restarted, len(stored))
				} else if r.node.Release("old") == nil {
					r.t.Error("the node has let go of a disk that is still being opened")
				}
				time.Sleep(2 * outage)
				if disks := r.node.Disks(); len(disks) != tc.wantDisks || r.node.Release("old") != nil {
					r.t.Errorf("later the node has the disks %+v, or cannot let go of the old one", disks)
				}
			})
		})
	}
}

func TestANodeWaitsForItsOnlyDisk(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.stop()
		only := r.mounted("only", r.disk)
		r.disk.Stall(time.Minute)
		if r.restartWith(only); r.nextHeartbeat().Failed {
			r.t.Error("the node has started without it")
		}
	})
}

func TestADiskThatAnswersLateGivesUpWhatWasMadeAgain(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Blobs, 1)
		r.grow(1, nil, 100)
		r.stop()
		hung := r.mounted("hung", r.disk)
		r.disk.Stall(time.Minute)
		r.restartWith(hung, r.mounted("sound", disktest.NewMemory(2)))
		r.nextHeartbeat()
		r.create(stream.Blobs, 1)
		stored := r.grow(1, nil, 50)
		time.Sleep(time.Minute)
		if late := r.node.stores()[0]; late.stuck || len(late.inventory()) > 0 {
			r.t.Errorf("the disk is still stuck, or holds %+v", late.inventory())
		}
		r.wantStored(1, r.grow(1, stored, 50))
	})
}
