package server

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/known"
)

// A small extent suits the disks. Half of a large one is more than they can lend.
const fillerBytes, smallExtent, largeExtent = 256 << 10, 6, 48 // The last two count fillers.

// filler is a blob that fills a cluster. Its keys are in no order, so every extent has some from all over its range.
type filler struct {
	r      *Range
	number int
}

func (f filler) key() []byte {
	return keys.AppendRow(fmt.Append(nil, "blob", f.number*7919%1009), "head")
}

func (f filler) data() []byte { return bytes.Repeat([]byte{byte(f.number)}, fillerBytes) }

func (f filler) run(command func(tx partition.Tx, key []byte) error) error {
	return f.r.runInternal("test", f.key(), func(tx partition.Tx) error {
		tx.Lock(keys.Boundary(f.key()))
		return command(tx, f.key())
	})
}

func (f filler) put(tx partition.Tx, key []byte) error {
	span, err := tx.WriteBlob(f.data())
	tx.Put(key, partition.Row{Spans: []stream.Span{span}})
	return err
}

func (f filler) delete(tx partition.Tx, key []byte) error {
	_, _, err := tx.Get(key)
	tx.Delete(key)
	return err
}

func (f filler) check(tx partition.Tx, key []byte) error {
	row, found, err := tx.Get(key)
	var got []byte
	if found {
		got, err = tx.ReadBlob(nil, row.Spans[0], 0, fillerBytes)
	}
	if !bytes.Equal(got, f.data()) {
		return fmt.Errorf("blob %d is wrong (error: %v)", f.number, err)
	}
	return nil
}

// fill writes to the ranges in turn until the nodes refuse, as uploads do that outrun the news of a full cluster.
// It is given the size of each range's extents.
func (b *bench) fill(capacity int64, extents ...int) (stored []filler) {
	rangeCount, ranges := len(extents), []*Range{b.open()}
	for id := partition.RangeID(2); len(ranges) < rangeCount; id++ {
		b.must(b.streams.Relink(nil, []stream.SetID{stream.SetID(id)}))
		ranges = append(ranges, b.openRange(partition.Range{ID: id, Epoch: 1}))
	}
	for _, d := range b.disks {
		d.SetCapacity(capacity)
	}
	for i := 0; ; i++ {
		f := filler{ranges[i%rangeCount], i}
		if f.run(f.put) != nil {
			return stored
		}
		stored = append(stored, f)
		if (i/rangeCount+1)%extents[i%rangeCount] == 0 {
			f.r.Blobs.Roll()
		}
	}
}

func TestDeletingBlobsFromAllOverEndsAFullCluster(t *testing.T) {
	for name, deleted := range map[string]func(number int) bool{
		"most of them":                     func(number int) bool { return number%4 != 0 },
		"too few to be worth it otherwise": func(number int) bool { return number%6 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				stored, streams := b.fill(80<<20, slices.Repeat([]int{smallExtent}, 5)...), b.server.config.Streams
				if time.Sleep(time.Minute); !streams.Full() {
					b.Fatalf("%d blobs did not fill the cluster", len(stored))
				}
				for _, f := range stored {
					if deleted(f.number) {
						b.must(f.run(f.delete))
					}
				}
				if time.Sleep(5 * time.Minute); streams.Full() {
					b.Fatalf("the cluster is still full, with %d bytes on a disk", b.disks[0].UsedBytes())
				}
				for _, f := range stored {
					if !deleted(f.number) {
						b.must(f.run(f.check))
					}
				}
				b.must(stored[0].run(stored[0].put))
			})
		})
	}
}

// deleteEveryOther deletes those of one of rangeCount ranges.
func (b *bench) deleteEveryOther(stored []filler, rangeCount, which int) {
	for i := which; i < len(stored); i += 2 * rangeCount {
		b.must(stored[i].run(stored[i].delete))
	}
}

// Ranges look for garbage at equal intervals, so one that can do nothing may always ask just before one that can.
func TestARangeThatNoLoanWouldHelpKeepsNoOtherFromBorrowing(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		stored := b.fill(80<<20, largeExtent, smallExtent)
		time.Sleep(time.Minute)
		helpless, other := stored[0].r, stored[1].r
		b.deleteEveryOther(stored[:4*largeExtent], 2, 0)
		b.must(other.Collector.Pause(b.Context(), func() error {
			b.deleteEveryOther(stored, 2, 1)
			return helpless.maintenance.Collections.Collect(b.Context(), true)
		}))
		before := other.Blobs.Written()
		if b.must(other.maintenance.Collections.Collect(b.Context(), true)); other.Blobs.Written() == before {
			b.Error("the range that could have made room got no turn")
		}
	})
}

func TestExtentsAreNoLargerThanAFullClusterCanEmpty(t *testing.T) {
	for name, deleteOneIn := range map[string]int{"half is deleted": 2, "a third is deleted": 3} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				const capacity = 56 << 20
				for _, d := range b.disks {
					d.SetCapacity(capacity)
				}
				time.Sleep(5 * time.Second) // The disks have been this small all along.
				stored, streams := b.fill(capacity, largeExtent), b.server.config.Streams
				if time.Sleep(time.Minute); !streams.Full() {
					b.Fatalf("%d blobs did not fill the cluster", len(stored))
				}
				stored = stored[:len(stored)/largeExtent*largeExtent]
				for i := 0; i < len(stored); i += deleteOneIn {
					b.must(stored[i].run(stored[i].delete))
				}
				if time.Sleep(5 * time.Minute); streams.Full() {
					b.Fatalf("the cluster is still full, with %d bytes on a disk", b.disks[0].UsedBytes())
				}
				for i, f := range stored {
					if i%deleteOneIn != 0 {
						b.must(f.run(f.check))
					}
				}
				b.must(stored[0].run(stored[0].put))
			})
		})
	}
}

// An extent may be kept ready for months before it is written to.
func TestAnExtentEndsAtWhatCanBeLentWhenItIsWritten(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		time.Sleep(time.Minute)
		for _, d := range b.disks {
			d.SetCapacity(56 << 20)
		}
		time.Sleep(5 * time.Second)
		for i := range largeExtent {
			f := filler{r, i}
			b.must(f.run(f.put))
		}
		space, err := stream.CheckSpace.Call(b.Context(), b.listen(b.Context(), "operator").Peer(coordinatorAddr), rpc.None{})
		b.must(err)
		r.Blobs.Roll()
		for _, extent := range r.Set.Extents(stream.Blobs) {
			if extent.Length > space.GrantBytes+2*fillerBytes {
				b.Errorf("an extent has %d bytes, and %d can be lent", extent.Length, space.GrantBytes)
			}
		}
	})
}

func TestALargeExtentIsEmptiedWhileThereIsRoomAboveTheReserve(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const liveBytes = largeExtent / 2 * fillerBytes // Of each extent.
		const journalBytes = 8 << 20                    // A node keeps that back.
		r := b.open()
		var stored []filler
		for i := range 3 * largeExtent {
			stored = append(stored, filler{r, i})
			b.must(stored[i].run(stored[i].put))
			if len(stored)%largeExtent == 0 {
				r.Blobs.Roll()
			}
		}
		time.Sleep(time.Minute)
		before := b.disks[0].UsedBytes()
		for _, d := range b.disks {
			d.SetCapacity(d.UsedBytes() + journalBytes + 2*liveBytes)
		}
		time.Sleep(5 * time.Second) // The nodes report that.
		b.deleteEveryOther(stored, 1, 0)
		if time.Sleep(5 * time.Minute); b.disks[0].UsedBytes() > before-2*liveBytes {
			b.Errorf("a disk had %d bytes, and has %d", before, b.disks[0].UsedBytes())
		}
		for i := 1; i < len(stored); i += 2 {
			b.must(stored[i].run(stored[i].check))
		}
	})
}

// The disks shrink here, and the extents are written before anybody knows that.
func TestDeletingHalfOfEachLargeExtentEndsAFullCluster(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		stored, streams := b.fill(56<<20, largeExtent), b.server.config.Streams
		if time.Sleep(time.Minute); !streams.Full() {
			b.Fatalf("%d blobs did not fill the cluster", len(stored))
		}
		b.deleteEveryOther(stored[:len(stored)/largeExtent*largeExtent], 1, 0)
		var symptom error
		if time.Sleep(5 * time.Minute); streams.Full() {
			symptom = errors.New("the cluster is still full, since what is left of each extent is more than can be lent")
		}
		known.Bug(b.T, "full-cluster", symptom)
		for i := 1; i < len(stored); i += 2 {
			b.must(stored[i].run(stored[i].check))
		}
	})
}
