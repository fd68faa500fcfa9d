package client

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// byFirstByte keeps the records that begin as the keys do.
func byFirstByte(records [][]byte, keys stream.Keys) error {
	for i, record := range records {
		if record[0] != keys.Start[0] {
			records[i] = nil
		}
	}
	return nil
}

func (c *cluster) serveSifts(node string) {
	client := c.nodes[node].client
	stream.Sift.Serve(client.config.Endpoint, NewSifter(client, byFirstByte, 1<<20).Sift)
}

// writeSharedLog has set 1 log records of every size for so many parts, and be split with its log.
func (c *cluster) writeSharedLog(parts int) (records [][]byte, holders []string) {
	owner := stream.Owner{Set: storySet, Epoch: 1}
	set, _, err := c.nodes["a"].client.Acquire(c.ctx, owner)
	c.must(err)
	log := c.openLog(set)
	time.Sleep(time.Second)
	random := rand.NewChaCha8([32]byte{})
	for i := range 400 {
		record := make([]byte, 1+random.Uint64()%(2<<(i%16)))
		if i%3 > 0 { // The rest can be packed.
			_, _ = random.Read(record)
		}
		record[0] = byte(random.Uint64() % uint64(parts))
		log.Append(nil, record)
		records = append(records, record)
		time.Sleep(time.Duration(i%2) * time.Millisecond)
	}
	time.Sleep(time.Second)
	holders = log.Replicas()
	c.split(set, log, parts)
	return records, holders
}

func (c *cluster) openLog(set *Set) *Log {
	log, _, err := set.ReplayLog(0, func([]byte) error { return nil })
	c.must(err)
	c.must(log.Secure(func(uint64) {}))
	return log
}

// split numbers the parts' sets from 2.
func (c *cluster) split(set *Set, log *Log, parts int) {
	last, err := set.Yield(log, set.OpenBlobs())
	c.must(err)
	split := stream.Handover{Last: []stream.CommitRequest{last}, Replaces: []stream.Owner{set.owner}, SharesLog: true}
	for i := range stream.SetID(parts) {
		split.Successors = append(split.Successors, stream.Successor{Owner: stream.Owner{Set: 2 + i, Epoch: 1}})
	}
	c.must(c.streams.HandOver(split))
}

func TestEachPartOfASplitReadsOnlyItsShareOfTheLog(t *testing.T) {
	const parts = 8
	for name, tc := range map[string]struct {
		sifting, stalled int // Of the holders. The writer's own node is the last.
		readsAll         bool
		within           time.Duration
	}{
		"every holder sifts":      {sifting: 3, within: 100 * time.Millisecond},
		"two holders are silent":  {sifting: 3, stalled: 2, within: 2 * time.Second},
		"only one holder sifts":   {sifting: 1, within: 100 * time.Millisecond},
		"none sifts for any part": {readsAll: true, within: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer time.Sleep(time.Minute)
				defer stop()
				c := newCluster(ctx, t)
				names := []string{"a", "b", "c", "d", "e", "f"}
				c.do("cluster", names)
				records, holders := c.writeSharedLog(parts)
				for _, holder := range holders[:tc.sifting] {
					c.serveSifts(holder)
				}
				reader := names[slices.IndexFunc(names, func(name string) bool { return !slices.Contains(holders, name) })]
				for _, holder := range holders[:tc.stalled] {
					c.network.Cut(holder, reader)
				}

				c.network.SetBandwidth(reader, 100<<20)
				before, _ := c.network.Carried(reader)
				for part := range byte(parts) {
					node := reader
					if part == 0 {
						node = "a"
					}
					if took := c.expectShare(node, part, records); took > tc.within {
						t.Errorf("part %d took %v", part, took)
					}
				}
				after, _ := c.network.Carried(reader)
				if logBytes := len(slices.Concat(records...)); (after-before > logBytes) != tc.readsAll {
					t.Errorf("the parts received %d bytes of a log of %d", after-before, logBytes)
				}
			})
		})
	}
}

// expectShare returns how long the replay took.
func (c *cluster) expectShare(node string, part byte, records [][]byte) time.Duration {
	set, _, err := c.nodes[node].client.Acquire(c.ctx, stream.Owner{Set: 2 + stream.SetID(part), Epoch: 1})
	c.must(err)
	keys := stream.Keys{Start: []byte{part}}
	set.Share, records = Share{byFirstByte, keys}, slices.Clone(records)
	c.must(byFirstByte(records, keys))
	began := time.Now()
	log, unconfirmed, err := set.ReplayLog(0, func(record []byte) error {
		if want := records[0]; !bytes.Equal(record, want) {
			return rpc.Errorf(rpc.Invalid, "it has %d bytes, want %d", len(record), len(want))
		}
		records = records[1:]
		return nil
	})
	c.must(err)
	took := time.Since(began)
	if len(records)+len(unconfirmed) > 0 {
		c.Errorf("part %d lacks %d records, and has %d in doubt", part, len(records), len(unconfirmed))
	}
	// What one part lets go of stays for the others.
	c.must(set.Commit([]byte("root"), log.Unneeded(1<<32)))
	log.Close()
	return took
}

// Only a node that has since fallen silent has the last record of the first owner.
func TestNoPartWaitsForATailThatTheOwnerWhichWasSplitHadAppendedAgain(t *testing.T) {
	withOwner(t, func(c *cluster, _ *machine, first *Set) {
		c.do("cluster", []string{"e", "f"})
		for name := range c.nodes {
			c.serveSifts(name)
		}
		records := [][]byte{{0, 'a'}, {1, 'b'}, {0, 'c'}}
		log := c.openLog(first)
		log.Append(nil, records[0])
		log.Append(nil, records[1])
		time.Sleep(time.Second)
		holders := log.Replicas()
		others := slices.DeleteFunc([]string{"b", "c", "d", "e", "f"}, func(name string) bool { return slices.Contains(holders, name) })
		c.do("cut", []string{"a", "b", "c", "d", "e", "f"})
		log.Append(nil, records[2])
		time.Sleep(10 * time.Millisecond)
		log.Close()
		c.network.Reset(func(from, _ string) bool { return from == "a" })
		c.do("heal", nil)
		c.do("cut", []string{managerAddr, holders[0]})

		owner := stream.Owner{Set: storySet, Epoch: 2}
		second, _, err := c.nodes[others[0]].client.Acquire(c.ctx, owner)
		c.must(err)
		c.split(second, c.openLog(second), 2)
		if !slices.ContainsFunc(second.Extents(stream.Log), func(e stream.Extent) bool { return e.Unconfirmed }) {
			t.Fatal("no tail was in doubt")
		}
		c.do("stall", []string{"a"})
		if took := c.expectShare(others[1], 0, records); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestTwoSetsWithLogsAreNotMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		c := newCluster(ctx, t)
		c.do("cluster", []string{"a", "b", "c"})
		c.writeSharedLog(2)
		merge := stream.Handover{SharesLog: true, Successors: []stream.Successor{{Owner: stream.Owner{Set: 4, Epoch: 1}}}}
		for _, owner := range []stream.Owner{{Set: 2, Epoch: 1}, {Set: 3, Epoch: 1}} {
			merge.Last, merge.Replaces = append(merge.Last, stream.CommitRequest{Owner: owner, Sequence: 1}), append(merge.Replaces, owner)
		}
		if err := c.streams.HandOver(merge); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("the merge gave %v", err)
		}
	})
}
