package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/known"
)

func TestTheCollectorLeavesARangeItsLastBlobExtent(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		c.mustWriteWith(1, order{BlobBytes: 1000})
		time.Sleep(time.Second) // The spare is allocated.
		c.killLeader()
		var last stream.ExtentID
		for range 40 { // The first extent ends, and the spare is mostly garbage.
			last = c.mustWriteWith(1, order{BlobBytes: 1 << 20}).lastSpan().Extent
		}
		c.pushOut(1)
		for range 30 {
			time.Sleep(2 * time.Second)
			c.mustWriteWith(1, order{BlobBytes: 1000})
		}
		c.pushOut(1)
		c.elect(0)
		c.await("the garbage goes", 5*time.Minute, func() error {
			if time.Sleep(time.Second); c.exists(last) {
				return fmt.Errorf("extent %d is still there", last)
			}
			return nil
		})
	})
}

// writeBlobsAtOnce writes one to each ledger, and returns a refusal if there was any. None may be left in doubt.
func (c *cluster) writeBlobsAtOnce() (refusal error) {
	var outcomes []func() error
	for ledger := range ledgers {
		outcomes = append(outcomes, later(func() (view, error) { return c.operator.write(c.ctx, ledger, order{BlobBytes: 1000}) }))
	}
	for _, outcome := range outcomes {
		if err := outcome(); rpc.NotApplied(err) {
			refusal = err
		} else if err != nil {
			c.Errorf("a write that had no extent to go to was left in doubt: %v", err)
		}
	}
	return refusal
}

func TestARangesFirstBlobIsWrittenWithoutAManager(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		c.mustWrite(1)
		c.killLeader()
		if err := c.writeBlobsAtOnce(); err != nil {
			c.Error(err)
		}
		c.elect(0)
		c.mustWriteWith(1, order{BlobBytes: 1000})
	})
}

func TestAWriteThatHasNoBlobExtentIsRefusedBeyondDoubt(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		c.mustWrite(1)
		fence := stream.FenceRequest{Manager: coordinator.Epoch(c.leaders.elections)}
		for _, extent := range c.openBlobExtents() {
			fence.Extents = append(fence.Extents, extent.ID)
		}
		c.killLeader()
		must(call(c, c.operator.endpoint.Peer(c.owner(0).addr), stream.Fence, fence))
		if c.writeBlobsAtOnce() == nil {
			c.Error("no write was refused")
		}
		c.elect(0)
		c.mustWriteWith(1, order{BlobBytes: 1000})
	})
}

func (c *cluster) openBlobExtents() []stream.Extent {
	extents := must(ask(c, stream.Preview, stream.SetID(c.rangeOf(ledgerKey(0)).ID))).Extents
	return slices.DeleteFunc(extents, func(e stream.Extent) bool { return e.Kind != stream.Blobs || e.Sealed })
}

// Only a manager makes extents, and a node that has restarted takes appends on none that it had.
func TestBlobsAreWrittenThoughNodesRestartWithoutAManager(t *testing.T) {
	var symptom error
	scenario(t, 5, func(c *cluster) {
		c.mustWriteWith(1, order{BlobBytes: 1000})
		time.Sleep(settleTime)
		owner := c.owner(0)
		c.killLeader()
		c.restartInTurn(owner)
		symptom = c.writeBlobsAtOnce()
		c.elect(0)
		c.mustWriteWith(1, order{BlobBytes: 1000})
	})
	known.Bug(t, "no-leader", symptom)
}

// Rows cannot be flushed without a manager. They may pass a range's usual 80 MiB, but not a quarter of their server's memory.
func TestManyRowsAreWrittenWithoutAManager(t *testing.T) {
	for memory, bound := range map[int64]int{1 << 30: 80 << 20, 64 << 20: 16 << 20} {
		t.Run(fmt.Sprint(memory>>20, " MiB of memory"), func(t *testing.T) {
			var symptom error
			simulate(t, shape{Racks: 3, NodesPerRack: 1, MemoryBytes: memory, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
				c.fillLog(0)
				c.killLeader()
				for rows := 0; symptom == nil && rows*largeRowBytes < bound*3/2; rows++ {
					if err := c.writeLargeRow(rows, nil); rpc.NotApplied(err) && rows*largeRowBytes > bound*3/4 {
						symptom = fmt.Errorf("after %d MiB: %w", rows*largeRowBytes>>20, err)
					} else if err != nil {
						c.Fatalf("after %d rows: %v", rows, err)
					}
					time.Sleep(50 * time.Millisecond)
				}
				c.mustRead(0)
				c.elect(0)
				c.mustWrite(0)
			})
			if int64(bound) >= memory/4 {
				known.Bug(t, "no-leader", symptom)
			} else if symptom != nil {
				t.Error(symptom)
			}
		})
	}
}

// settleTime lets a range look its extents over, and replace them.
const settleTime = 15 * time.Second

func (c *cluster) restartInTurn(except ...*node) {
	for _, n := range c.nodes {
		if !slices.Contains(except, n) {
			n.kill()
			n.start()
			time.Sleep(time.Minute)
		}
	}
}

// inAll lists the nodes that have a replica of each of the extents.
func inAll(extents []stream.Extent) (shared []string) {
	counts := map[string]int{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			if counts[replica.ID]++; counts[replica.ID] == len(extents) {
				shared = append(shared, replica.ID)
			}
		}
	}
	return shared
}

func TestALogGetsBetterSparesOnceRacksAreBack(t *testing.T) {
	for _, racks := range []int{4, 5, 6} {
		for victim := range stream.Replicas - 1 {
			t.Run(fmt.Sprint(racks, " racks, replica ", victim), func(t *testing.T) {
				scenario(t, racks, func(c *cluster) {
					owner := c.owner(0)
					away := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == owner })[stream.Replicas-1:]
					for _, n := range away {
						n.kill()
					}
					time.Sleep(20 * time.Second)
					c.mustWrite(0)
					c.collectFully() // Its checkpoint renews the log's extents.
					for _, n := range away {
						n.start()
					}
					time.Sleep(30 * time.Second)
					logs := must(ask(c, stream.OpenLogs, stream.SetID(c.rangeOf(ledgerKey(0)).ID)))
					if shared := inAll(logs); len(shared) > 0 {
						c.Errorf("every extent of the log is on %v", shared)
					}
					lost := c.logReplicas(c.rangeOf(ledgerKey(0)))[victim]
					c.killLeader()
					lost.cutPower()
					c.mustWrite(0)
					c.mustRead(0)
				})
			})
		}
	}
}

// withoutAManagerAndEachNode prepares a cluster, and then takes away its leader and one node other than the owner.
func withoutAManagerAndEachNode(t *testing.T, racks int, prepare func(*cluster)) {
	for victim := range racks - 1 {
		t.Run(fmt.Sprint(racks, " racks, node ", victim), func(t *testing.T) {
			scenario(t, racks, func(c *cluster) {
				prepare(c)
				owner := c.owner(0)
				shared := inAll(c.openBlobExtents())
				if slices.ContainsFunc(shared, func(id string) bool { return id != owner.member.ID }) {
					c.Errorf("every open blob extent is on %v", shared)
				}
				c.killLeader()
				slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == owner })[victim].cutPower()
				c.mustWrite(0)
				if err := c.writeBlobsAtOnce(); err != nil {
					c.Error(err)
				}
				c.elect(0)
				c.checkService()
			})
		})
	}
}

func TestBlobsAreWrittenWithNeitherAManagerNorOneOfFourNodes(t *testing.T) {
	withoutAManagerAndEachNode(t, 4, func(c *cluster) {
		c.mustWriteWith(0, order{BlobBytes: 1000})
		time.Sleep(time.Second) // The spares are allocated.
	})
}

func TestARangesFirstBlobIsWrittenWithNeitherAManagerNorOneNode(t *testing.T) {
	withoutAManagerAndEachNode(t, 4, func(*cluster) { time.Sleep(settleTime) })
}

// A replica takes no appends once its node has restarted. The cluster has been whole for minutes when it loses its leader.
func TestALogReplacesSparesWhoseNodesHaveRestarted(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		c.mustWrite(0)
		tail := c.logReplicas(c.rangeOf(ledgerKey(0)))
		c.restartInTurn(append(tail, c.owner(0))...)
		c.killLeader()
		tail[0].cutPower()
		if _, err := c.operator.write(c.ctx, 0, order{}); err != nil {
			c.Error(err)
		}
		c.elect(0)
		c.checkService()
	})
}

func TestAnIdleRangeOutlastsItsLeaderAfterARollingRestart(t *testing.T) {
	restart := func(c *cluster) {
		c.mustWriteWith(0, order{BlobBytes: 1000})
		c.restartInTurn(c.owner(0))
	}
	withoutAManagerAndEachNode(t, 4, restart)
	t.Run("3 racks", func(t *testing.T) {
		scenario(t, 3, func(c *cluster) {
			restart(c)
			c.killLeader()
			c.mustWriteWith(0, order{BlobBytes: 1000})
			if _, err := c.operator.read(c.ctx, 0, order{Fetch: true}); err != nil {
				c.Error(err)
			}
		})
	})
}

func TestADownloadBesideItsOwnerOutlastsItsBlobAndTheLeader(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		span := c.mustWriteWith(1, order{BlobBytes: 5000}).lastSpan()
		streams := c.owner(1).process.streams
		defer streams.PinForReading(c.ctx, []stream.ExtentID{span.Extent})()
		c.pushOut(1)
		c.collectFully()
		c.killLeader()
		if _, err := streams.Read(c.ctx, nil, span, 0, span.Length); err != nil {
			c.Error(err)
		}
	})
}

// leaveABlobBehind writes a blob, and has its range move to a node that has none of its replicas.
func (c *cluster) leaveABlobBehind() (ids []stream.ExtentID, holders []string) {
	ids = []stream.ExtentID{c.mustWriteWith(1, order{BlobBytes: 5000}).lastSpan().Extent}
	holders = inAll(must(ask(c, stream.Locate, ids)))
	other := slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(holders, n.addr) })
	c.reshape("move", ledgerKey(1), c.nodes[other].addr)
	return ids, holders
}

// moveAllReplicas has a reader read a blob that was left behind, and then removes all its nodes.
func (c *cluster) moveAllReplicas(reader *front) (moved []stream.Extent) {
	ids, holders := c.leaveABlobBehind()
	must(reader.readWhole(1))
	for _, id := range holders {
		must(ask(c, stream.Remove, stream.Selection{Node: id}))
		time.Sleep(time.Minute)
		c.node(id).kill()
	}
	time.Sleep(settleTime)
	return must(ask(c, stream.Locate, ids))
}

func TestAReaderWithoutAManagerTriesWhereItIsToldThatAnExtentIs(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		reader := c.fronts[0]
		moved := c.moveAllReplicas(reader)
		c.killLeader()
		reader.streams.Learn(moved) // As from an owner that knows better.
		if _, err := reader.readWhole(1); err != nil {
			c.Error(err)
		}
	})
}

func TestAnOwnerWithoutAManagerFindsAnExtentWhoseReplicasHaveAllMoved(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.moveAllReplicas(c.fronts[0])
		c.killLeader()
		if _, err := c.operator.read(c.ctx, 1, order{Fetch: true}); err != nil {
			c.Error(err)
		}
		c.elect(0)
		c.mustRead(1)
	})
}

func TestAReaderThatIsCutFromTheManagersIsToldWhereAllTheReplicasHaveMoved(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		reader := c.fronts[0]
		moved := c.moveAllReplicas(reader)
		for _, addr := range coordinatorAddrs {
			c.network.Cut(frontAddrs[0], addr)
		}
		reader.streams.Learn(c.owner(1).process.streams.Known([]stream.Span{{Extent: moved[0].ID}})) // As a download does.
		if _, err := reader.readWhole(1); err != nil {
			c.Error(err)
		}
	})
}

func TestAnOwnerFindsAnExtentWhoseReplicasAllMovedJustBeforeTheManagerWent(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		ids, holders := c.leaveABlobBehind()
		owner := c.owner(1)
		for _, id := range holders {
			must(ask(c, stream.Remove, stream.Selection{Node: id}))
		}
		c.await("all its replicas move", time.Minute, func() error {
			if now := inAll(must(ask(c, stream.Locate, ids))); slices.ContainsFunc(now, func(id string) bool { return slices.Contains(holders, id) }) {
				return fmt.Errorf("it is on %v", now)
			}
			return nil
		})
		c.killLeader()
		for _, id := range holders {
			c.node(id).kill()
		}
		if _, err := owner.process.streams.Read(c.ctx, nil, stream.Span{Extent: ids[0], Length: 5000}, 0, 5000); err != nil {
			c.Error(err)
		}
	})
}

func TestAReaderFindsFragmentsThatMovedJustBeforeTheManagerWent(t *testing.T) {
	simulate(t, shape{Racks: 7, NodesPerRack: 2, MemoryBytes: 16 << 20, Latency: time.Millisecond}, 1, func(c *cluster) {
		c.mustWriteWith(1, order{BlobBytes: 5000})
		c.codeEagerly(rand.New(rand.NewPCG(1, 0)))
		c.await("the blob is coded", repairLimit, func() error {
			_ = c.collectAll() // That seals its extent.
			return c.findReplicatedBlob()
		})
		span, reader := c.mustRead(1).lastSpan(), c.newFront("reader", 0)
		locate := func() stream.Extent { return must(ask(c, stream.Locate, []stream.ExtentID{span.Extent}))[0] }
		before := locate()
		reader.streams.Learn([]stream.Extent{before})
		gone := before.Coding.Fragments[:before.Coding.Code.ParityFragments()+1]
		for _, holder := range gone {
			must(ask(c, stream.Remove, stream.Selection{Node: holder.ID}))
		}
		c.await("too many fragments move", repairLimit, func() error {
			if now := locate().Coding.Fragments; slices.ContainsFunc(now, func(n rpc.Node) bool { return slices.Contains(gone, n) }) {
				return fmt.Errorf("they are on %v", now)
			}
			return nil
		})
		c.killLeader()
		for _, holder := range gone {
			c.node(holder.ID).kill()
		}
		if _, err := reader.streams.Read(c.ctx, nil, span, 0, span.Length); err != nil {
			c.Error(err)
		}
	})
}

// The extent that has ended may be the only one without the node that goes next.
func TestBlobsAreWrittenThoughAnExtentEndsAndThenANodeDiesWithoutAManager(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"it is full": func(c *cluster) {
			for range 17 {
				c.mustWriteWith(1, order{BlobBytes: 1 << 20})
			}
		},
		"it is mostly garbage": func(c *cluster) {
			for range 10 {
				c.mustWriteWith(1, order{BlobBytes: 1 << 20})
			}
			c.pushOut(1)
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				first := c.mustWriteWith(1, order{BlobBytes: 1000}).lastSpan().Extent
				time.Sleep(settleTime)
				owner := c.owner(0)
				spares := slices.DeleteFunc(c.openBlobExtents(), func(e stream.Extent) bool { return e.ID == first })
				victim := slices.DeleteFunc(inAll(spares), func(id string) bool { return id == owner.member.ID })[0]
				c.killLeader()
				end(c)
				c.node(victim).cutPower()
				if err := c.writeBlobsAtOnce(); err != nil {
					c.Error(err)
				}
				c.elect(0)
				c.await("the extent is sealed", time.Minute, func() error {
					if slices.ContainsFunc(c.openBlobExtents(), func(e stream.Extent) bool { return e.ID == first }) {
						return fmt.Errorf("extent %d is open", first)
					}
					return nil
				})
				c.checkService()
			})
		})
	}
}
