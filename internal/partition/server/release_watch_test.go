package server

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
)

func TestAYieldWhoseFlushIsTooSlowSealsTheLogAndLosesNothing(t *testing.T) {
	for name, tc := range map[string]struct {
		linkRate     int
		wantReleased bool
	}{"a narrow link": {2 << 20, true}, "a far narrower one": {100 << 10, false}} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				const rows = 2000
				r := b.open()
				for i := range rows {
					b.must(r.send(fmt.Append(nil, i), 400))
				}
				b.network.SetBandwidth(serverAddr, tc.linkRate)
				began := time.Now()
				last, err := r.yield(partition.Order{Flush: true})
				b.must(err)
				if took := time.Since(began); last.Release != tc.wantReleased || took > lastFlushTrial+time.Second {
					b.Fatalf("it took %v, and the last commit is %+v", took, last)
				}
				b.network.SetBandwidth(serverAddr, 1<<30)
				b.must(b.streams.HandOver(stream.Handover{Last: []stream.CommitRequest{last.CommitRequest}}))
				b.must(b.openRange(partition.Range{ID: firstRange.ID, Epoch: 2}).write(func(tx partition.Tx) {
					for i := range rows {
						if _, found, err := tx.Get(fmt.Append(nil, i)); !found || err != nil {
							b.Errorf("row %d is missing: %v", i, err)
							return
						}
					}
				}))
			})
		})
	}
}

func TestALastFlushIsJudgedByItsLatestPace(t *testing.T) {
	for name, tc := range map[string]struct {
		perLook []int64 // For half a second each.
		want    bool
	}{
		"it has only just begun":       {[]int64{0, 0}, false},
		"it keeps pace":                {[]int64{30, 30, 30, 30}, false},
		"it began late":                {[]int64{0, 0, 40, 40}, false},
		"its link has narrowed":        {[]int64{60, 60, 3, 3}, true},
		"it has nothing more to store": {[]int64{100, 100, 0, 0}, false},
	} {
		var stored int64
		var history []int64
		for _, bytes := range tc.perLook {
			for range 5 {
				stored += bytes
				history = append(history, stored)
			}
		}
		if got := hasLostPace(history, 1000, releaseTimeout-time.Duration(len(history))*releaseLookInterval); got != tc.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
