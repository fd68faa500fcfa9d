package server

import (
	"strings"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/known"
)

// showLapse reads a row whose lease has ended since the range last stored its time.
func (b *bench) showLapse(r *Range) (took time.Duration, err error) {
	leaseEnds := time.Now().Add(readAfterLapse)
	time.Sleep(2 * readAfterLapse)
	began := time.Now()
	_, err = b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, leaseEnds))()
	return time.Since(began), err
}

const readAfterLapse = 10 * time.Millisecond

// This is a case of TestWhichReadsWaitForAPendingWrite, with the mirror. Only the write is held up.
func TestShowingALeaseAsOverDoesNotWaitForAnotherKeysWrite(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
		written := b.start(r, partition.Writes, leithRow, time.Minute, func(tx partition.Tx) string {
			b.network.Cut(serverAddr, "c") // Any earlier, and the write would wait for the replicas.
			b.network.Cut("a", "c")
			b.network.Cut("b", "c")
			return putting(leithRow)(tx)
		})
		if took, err := b.showLapse(r); err != nil || took >= checkpointTimeout || r.commits.isDurable(2) {
			t.Errorf("the read got %v after %v, and the write was durable by then: %t", err, took, r.commits.isDurable(2))
		}
		if r.commits.lastApplied() < 2 {
			t.Error("the write has not been logged")
		}
		b.network.Heal()
		_, err := written()
		b.must(err)
	})
}

func TestAWaitForTheMirrorOutlastsAChangeOfLeader(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 5 * time.Second} {
		withBench(t, 0, trueTime, func(b *bench) {
			r, mirrored := b.open(), make(chan error, 1)
			b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) }))
			b.network.Isolate("b")
			b.network.Isolate("c")
			b.must(r.maintenance.Checkpoints.CommitWith(b.Context(), r.Set.Commit))
			go func() { mirrored <- r.Set.AwaitMirror(b.Context()) }()
			time.Sleep(after)
			b.newTerm()
			if time.Sleep(10 * time.Second); len(mirrored) > 0 {
				b.Fatalf("with one rack, the wait ended with %v", <-mirrored)
			}
			b.network.Heal()
			if time.Sleep(10 * time.Second); len(mirrored) == 0 {
				b.Fatal("with every rack back, the wait goes on")
			}
			b.must(<-mirrored)
			b.network.Isolate("c")
			b.newTerm()
			time.Sleep(10 * time.Second)
			_, err := b.showLapse(r)
			b.must(err)
		})
	}
}

func TestAFullClusterShowsALeaseAsOver(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		stored := b.fill(64<<20, smallExtent)
		_, err := b.showLapse(stored[0].r)
		b.must(err)
		b.must(stored[0].run(stored[0].delete))
		b.network.Isolate("c")
		_, err = b.showLapse(stored[0].r)
		b.must(err)
	})
}

// useUpEveryByte has something else take the disks' reserves, and writes until the journals are full too.
func (b *bench) useUpEveryByte(r *Range) {
	for written := make(chan error, 1); ; {
		go func() {
			written <- r.write(func(tx partition.Tx) { tx.Put(leithRow, partition.Row{Value: make([]byte, 4000)}) })
		}()
		select {
		case err := <-written:
			b.must(err)
		case <-time.After(3 * time.Second):
			time.Sleep(5 * time.Second)
			return
		}
		for _, d := range b.disks {
			d.SetCapacity(d.UsedBytes())
		}
	}
}

func TestALeaseIsShownAsOverThoughNoDiskTakesAnotherByte(t *testing.T) {
	var symptom error
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.useUpEveryByte(r)
		_, err := b.start(r, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))()
		b.must(err)
		if _, symptom = b.showLapse(r); symptom != nil && !strings.Contains(symptom.Error(), errTimeNotStored.Error()) {
			t.Fatal(symptom)
		}
		for _, d := range b.disks {
			d.SetCapacity(1 << 40)
		}
		time.Sleep(10 * time.Second)
		_, err = b.showLapse(r)
		b.must(err)
	})
	known.Bug(t, "full-cluster", symptom)
}
