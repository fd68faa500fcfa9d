package manager

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/stream"
)

var codedSeeds = flag.Uint64("coded-seeds", 4, "how many seeds TestCodedExtentsOutlastRandomFaults runs")

// The simulation has few seconds in which an extent changes its form. Here that never stops, since coding is turned on and off.
// In each round the disks of two racks may forget or garble anything, and the coordinators may go back to any earlier state.
func TestCodedExtentsOutlastRandomFaults(t *testing.T) {
	for seed := range *codedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := [][2]int{{6, 1}, {7, 1}, {6, 2}, {10, 1}}[seed%4]
			withCodedCluster(t, shape[0], shape[1], func(c codedCluster) {
				f := codedFaults{codedCluster: c, random: rand.New(rand.NewPCG(seed, 0)), images: map[string][]disktest.Image{}}
				for range 5 {
					c.writeBlobs(1 + f.random.IntN(60_000))
				}
				c.awaitOrder(time.Minute)
				for range 3 {
					f.round()
				}
			})
		})
	}
}

type codedFaults struct {
	codedCluster
	random    *rand.Rand
	images    map[string][]disktest.Image
	survivors []func()
}

func draw[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (f *codedFaults) round() {
	ids, reader := slices.Sorted(maps.Keys(f.nodes)), f.newReader()
	unlucky := []string{f.nodes[draw(f.random, ids)].Rack, f.nodes[draw(f.random, ids)].Rack}
	for range 60 {
		s := f.nodes[draw(f.random, ids)]
		if slices.Contains(unlucky, s.Rack) && f.random.IntN(2) == 0 {
			f.harmDisk(s)
		} else {
			f.disturb(s)
		}
		time.Sleep(time.Duration(f.random.ExpFloat64() * float64(500*time.Millisecond)))
		if f.random.IntN(10) == 0 {
			_ = f.readAll(reader) // It may fail, and checks that it is not wrong.
		}
	}
	f.heal()
}

func (f *codedFaults) harmDisk(s *server) {
	if s.hard != nil && f.random.IntN(2) == 0 {
		f.harmHardDisk(s)
		return
	}
	switch f.random.IntN(5) {
	case 0:
		f.restartWith(s.ID, disktest.Image{})
	case 1, 2:
		f.restartWith(s.ID, draw(f.random, append(f.images[s.ID], s.disk.Snapshot())))
	case 3:
		s.disk.FlipBit()
	case 4:
		s.disk.LoseWrites(2)
	}
}

func (f *codedFaults) harmHardDisk(s *server) {
	if f.random.IntN(2) == 0 {
		s.hard.FlipBit()
		return
	}
	f.kill(s.ID)
	s.hard.Restore(disktest.Image{})
	f.start(s.ID)
}

func (f *codedFaults) disturb(s *server) {
	switch f.random.IntN(12) {
	case 0:
		f.cluster.kill(s.ID)
	case 1, 2, 3:
		f.cluster.kill(s.ID)
		f.start(s.ID)
	case 4:
		for id, s := range f.nodes {
			f.images[id] = append(f.images[id], s.disk.Snapshot())
		}
		f.survivors = append(f.survivors, f.store.Survivor())
	case 5:
		f.newTerm()
	case 6:
		if len(f.survivors) > 0 && f.random.IntN(3) == 0 {
			draw(f.random, f.survivors)()
			f.newTerm()
		}
	case 7:
		s.faulty.Store(f.random.IntN(4) == 0)
	case 8:
		s.disk.SetLatency(time.Duration(f.random.IntN(50)) * time.Millisecond)
	case 9:
		f.startAll()
	default:
		_, _ = try(f.leaderState, stream.SetErasure, f.drawPolicy()) // Too many nodes may be down for the mirror.
	}
}

func (f *codedFaults) drawPolicy() stream.ErasurePolicy {
	return stream.ErasurePolicy{Mode: stream.ErasureMode(f.random.IntN(2)), MinBytes: 1, Overlap: time.Duration(f.random.IntN(2)) * time.Second}
}

func (f *codedFaults) startAll() {
	for id, s := range f.nodes {
		if s.faulty.Store(false); s.stop == nil {
			f.start(id)
		}
	}
}

// heal ends the faults, has all damage found, and waits for every extent to be whole in one form.
func (f *codedFaults) heal() {
	for id, s := range f.nodes {
		s.disk.LoseWrites(0)
		s.disk.SetLatency(0)
		f.cluster.kill(id) // A write to a journal that was lost shows only now.
	}
	f.startAll()
	time.Sleep(3 * time.Second)
	policy := f.drawPolicy()
	f.await("the policy to be taken", time.Minute, func() bool {
		_, err := try(f.leaderState, stream.SetErasure, policy)
		return err == nil
	})
	f.await("one form", 20*time.Minute, func() bool {
		time.Sleep(time.Second)
		erasure := f.status().Erasure
		return f.verify().Clean() && (policy.Mode == stream.ErasureOn && erasure.ReplicatedBytes == 0 || policy.Mode == stream.ErasureOff && erasure.FragmentBytes == 0)
	})
	if policy.Mode == stream.ErasureOn {
		f.awaitCoded(2 * time.Minute)
	} else {
		f.awaitOrder(2 * time.Minute)
		f.must(f.readAll(f.newReader()))
	}
}
