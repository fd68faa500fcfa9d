//go:build browser

package browser_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/internal/admin/usage"
	"strake/internal/coordinator"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/trace"
	"strake/internal/traffic"
	"strake/test/must"
)

const (
	racks, nodesPerRack = 20, 30
	ranges, frames      = 10_000, 300

	hotRange, hotFrom  = 6400, 90
	lostRack, lostFrom = 12, 220

	hostileKey = "tidewater/t/<img/src=x/onerror=alert(1)>"
)

func member(i int) rpc.Node {
	rack := fmt.Sprint("r", i/nodesPerRack+1)
	return rpc.Node{ID: fmt.Sprintf("%sn%d", rack, i%nodesPerRack+1), Rack: rack, Addr: "10.0.0.1:10004"}
}

// largeCluster makes up ten minutes of a cluster at full scale, with a hot depot and then a lost rack.
func largeCluster() *dashboard.History {
	history, random := new(dashboard.History), rand.New(rand.NewPCG(1, 1))
	all := make([]partition.RangeStatus, ranges)
	for i := range all {
		all[i].ID, all[i].Owner, all[i].Condition = partition.RangeID(i+1), member(i%(racks*nodesPerRack)), partition.RangeServing
		all[i].Bounds.Start = fmt.Appendf(nil, "tidewater/%s/depot%05d", []string{"b/documents/1", "q/dispatch", "t/tracking/1"}[i*3/ranges], i)
		all[max(0, i-1)].Bounds.End = all[i].Bounds.Start
		all[i].Load = 12 * random.ExpFloat64() * random.ExpFloat64()
	}
	var membership coordinator.Membership
	for i := range 5 {
		membership.Members = append(membership.Members, coordinator.Member{ID: fmt.Sprint("c", i+1)})
	}
	var events []partition.Event
	var counts traffic.Stats
	for frame := range frames {
		now := time.Now().Add(time.Duration(frame-frames) * 2 * time.Second)
		for i := range all {
			all[i].RequestsPerSecond = all[i].Load * (0.8 + 0.4*random.Float64())
		}
		if frame >= hotFrom {
			all[hotRange].RequestsPerSecond = max(900, 60_000/float64(1+frame-hotFrom))
		}
		if frame%4 == 0 {
			kind, r := partition.EventMove, all[random.IntN(ranges)]
			if frame >= hotFrom && frame < hotFrom+40 {
				kind, r = partition.EventSplit, all[hotRange]
			}
			events = append(events, partition.Event{Time: now.UnixNano(), Kind: kind, Server: "r1n1", From: []partition.RangeID{r.ID}, To: []partition.Range{r.Range, r.Range}})
		}
		streams, partitions := accounts(frame, random)
		partitions.Ranges, partitions.Events = all, events
		status := admin.Describe(nil, membership, streams, partitions)
		for bucket, n := range []uint64{2: 30, 3: 80, 4: 45, 5: 9, 6: random.Uint64N(4)} {
			counts.Latency[bucket], counts.Requests, counts.BytesOut = counts.Latency[bucket]+n, counts.Requests+n, counts.BytesOut+4000*n
		}
		if frame >= lostFrom {
			counts.Busy += 2
		}
		for i := range racks * nodesPerRack {
			if n := &status.Nodes[len(membership.Members)+i]; n.State == admin.Up {
				n.Traffic = map[rest.Kind]traffic.Stats{rest.Blob: counts, rest.Queue: counts, rest.Table: counts}
			}
		}
		status.Leaders.PartitionManager, status.Verdict = "c2", admin.Detector(status)
		history.Add(now, status)
	}
	return history
}

func accounts(frame int, random *rand.Rand) (streams stream.ClusterStatus, partitions partition.ClusterStatus) {
	streams.Extents.Total, partitions.Balancing = 1_200_000, true
	streams.FreeCapacityBytes = 90 << 40
	for i := range racks * nodesPerRack {
		up := frame < lostFrom || i/nodesPerRack != lostRack
		streams.Nodes = append(streams.Nodes, stream.NodeStatus{Node: member(i), Up: up, Full: i == 77, UsedBytes: 1536 << 30})
		partitions.Servers = append(partitions.Servers, partition.ServerStatus{Node: member(i), Up: up, RequestsPerSecond: 100 + 300*random.Float64()})
	}
	if frame >= lostFrom {
		const rate = 24 << 30
		streams.Extents.UnderReplicated = 163_000
		streams.Repair = stream.RepairProgress{BytesLeft: 45<<40 - int64(frame-lostFrom)*2*rate, BytesPerSecond: rate}
	}
	return streams, partitions
}

func hotKeys() []dashboard.HotKey {
	hot := []dashboard.HotKey{{Key: hostileKey, Owner: "r1n1", RequestsPerSecond: 90}}
	for i := range 9 {
		hot = append(hot, dashboard.HotKey{Key: fmt.Sprintf("tidewater/t/tracking/1/depot06400-%03d", i), Owner: member(i).ID, RequestsPerSecond: 900 / float64(1+i)})
	}
	return hot
}

// largeUsage has each of the 600 front-ends count requests to a thousand accounts.
func largeUsage() *usage.Usage {
	random := rand.New(rand.NewPCG(1, 1))
	skewed := rand.NewZipf(random, 1.1, 1, 999)
	var reports []admin.Answer[traffic.Report]
	for i := range racks * nodesPerRack {
		meter := traffic.NewMeter(func(string) bool { return true })
		for j := range 250 {
			r := traffic.Request{
				Name:  []traffic.Name{{Service: "blob", Operation: "GetBlob"}, {Service: "queue", Operation: "PutMessage"}, {Service: "table", Operation: "GetEntity"}}[j%3],
				Began: time.Now(), Took: time.Duration(random.ExpFloat64() * 2e6), Status: 200, ID: fmt.Sprint(i, "-", j), Method: "GET", Path: bytes.NewBufferString("/" + hostileKey), Trace: new(trace.Request),
			}
			r.Account, r.Resource = fmt.Sprint("shipper", skewed.Uint64()), fmt.Sprint("depot", skewed.Uint64())
			r.Trace.Add(trace.Stage(random.IntN(trace.Stages)), r.Took*3/4)
			meter.Count(&r)
		}
		reports = append(reports, admin.Answer[traffic.Report]{Node: member(i).ID, Value: meter.Report()})
	}
	return usage.Merge(reports)
}

// madeUp is a dashboard.Source that never changes.
type madeUp struct {
	history *dashboard.History
	usage   *usage.Usage
}

func (m madeUp) Overview(_ context.Context, after int64) ([]byte, error) {
	return json.Marshal(m.history.Overview(after))
}

func (m madeUp) Usage(context.Context) ([]byte, error) { return json.Marshal(m.usage) }

// openMadeUp serves the page as an admin port does, with TLS, a token and its content policy.
func openMadeUp(t *testing.T, history *dashboard.History, usage *usage.Usage) page {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go admin.Serve(t.Context(), listener, admin.ServerConfig{
		Token: "token", TLS: withCertificate.TLS, Log: slog.New(slog.DiscardHandler),
		Dashboard: dashboard.Handler(madeUp{history, usage}), Metrics: http.NotFoundHandler(),
	})
	return open(t, "https://admin:token@"+listener.Addr().String())
}

func TestSixHundredNodes(t *testing.T) {
	history := largeCluster()
	history.HotKeys = hotKeys()
	p := openMadeUp(t, history, largeUsage())
	p.awaitText("#causes", "Rack r13 (30 nodes) is down.")
	p.awaitText("#repair", "min left")
	p.awaitText("#figures", "turned away")
	p.awaitText("#keys", hostileKey)
	p.await(`$$(".node").length == 605 && $("#racks").getBoundingClientRect().bottom < innerHeight`)
	p.point(".node.ailing", 0.5, 0.5)
	p.awaitText("#tip", "its disk is full")
	p.awaitText("#slowest", hostileKey)
	p.awaitText("#ranges tbody tr", fmt.Sprintf("%d\t%s\t900", hotRange+1, member(hotRange%(racks*nodesPerRack)).ID))
	p.awaitText("#unlisted", "quieter ones are not listed")
	p.await(`$$("#accounts tbody tr").length == 100 && $$("#resources tbody tr").length == 30 && $$("#frontends tbody tr").length == 600 && !$("main img")`)
	p.screenshot("600-nodes")
	p.step("the keyboard", func(p page) {
		p.do(chromedp.KeyEvent(strings.Repeat(kb.Tab, 6))) // Past two links and three charts.
		p.awaitText("#node", "its disk is full")
		p.do(chromedp.KeyEvent(kb.ArrowDown + kb.ArrowLeft))
		p.awaitText("#node", "r4n17 is up")
		p.do(chromedp.KeyEvent(kb.Tab))
		p.await(`document.activeElement == $("#events")`)
	})
	t.Log("a redraw takes", run(p, chromedp.Evaluate[float64](`(t => (dispatchEvent(new Event("resize")), performance.now() - t))(performance.now())`)), "ms")

	p.point("h1", 0.5, 0.5)
	p.showOnAPhone("600-nodes-narrow")
	p.await(`new Set($$("#keys code").map((key) => key.innerText)).size == 10 && $$("#keys code").every((key) => key.scrollWidth <= key.clientWidth)`)
}

func TestUncheckedNodesAreCountedAndSlowRequestsAreLegible(t *testing.T) {
	streams, partitions := accounts(0, rand.New(rand.NewPCG(1, 1)))
	status, history := admin.Describe(nil, coordinator.Membership{}, streams, partitions), new(dashboard.History)
	for i := range 3 {
		status.Nodes[i].State = admin.Unready
	}
	history.Add(time.Now(), status)
	meter := traffic.NewMeter(func(string) bool { return true })
	r := traffic.Request{Began: time.Now(), Took: trace.Stages * time.Second, Status: 200, Path: bytes.NewBufferString("/a/%C3%A9t%C3%A9%E2%80%AE"), Trace: new(trace.Request)}
	for _, stage := range trace.InOrder {
		r.Trace.Add(stage, time.Second)
	}
	meter.Count(&r)

	p := openMadeUp(t, history, usage.Merge([]admin.Answer[traffic.Report]{{Node: "r1n1", Value: meter.Report()}}))
	p.await(`/597\s+of 600; 3 more answer/.test($("#figures").innerText)`)
	p.awaitText("#slowest", "/a/été%E2%80%AE") // The last would reverse the line.
	p.await(fmt.Sprintf(`new Set($$("#slowest .stages i").map((part) => getComputedStyle(part).getPropertyValue("--tone")).filter(Boolean)).size == %d`, trace.Stages))
}
