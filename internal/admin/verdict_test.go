package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// managers is what they say of five racks of two nodes, with one range.
type managers struct {
	stream.ClusterStatus
	Partitions partition.ClusterStatus
	Membership coordinator.Membership
}

func healthyManagers() *managers {
	m := &managers{Partitions: partition.ClusterStatus{Ranges: []partition.RangeStatus{{Condition: partition.RangeServing}}}}
	for i := range 10 {
		member := rpc.Node{ID: fmt.Sprintf("r%dn%d", i/2+1, i%2+1), Rack: fmt.Sprint("r", i/2+1), Addr: fmt.Sprint(i)}
		m.Nodes = append(m.Nodes, stream.NodeStatus{Node: member, Up: true})
		m.Partitions.Servers = append(m.Partitions.Servers, partition.ServerStatus{Node: member, Up: true})
	}
	return m
}

func (m *managers) kill(nodes ...int) {
	for _, i := range nodes {
		m.Nodes[i].Up = false
	}
}

const waitingToHear = "A new leader is waiting to hear from r1n1, r1n2, r2n1, r2n2 and 5 more. Requests are served meanwhile."

// electAnew leaves only the last node checked.
func (m *managers) electAnew() {
	for i := range 9 {
		m.Nodes[i].Up, m.Nodes[i].Presumed = false, true
	}
}

func TestVerdict(t *testing.T) {
	handover := func(d time.Duration) func(*managers) {
		return func(m *managers) {
			m.Partitions.Ranges[0] = partition.RangeStatus{Condition: partition.RangeOpening, Handover: d}
		}
	}
	for name, tc := range map[string]struct {
		harm  func(*managers)
		level Level
		says  string
	}{
		"nothing wrong":  {func(*managers) {}, Healthy, ""},
		"a routine move": {handover(time.Second), Healthy, ""},
		"a removed node": {func(m *managers) {
			m.kill(0)
			m.Nodes[0].AdminState, m.Membership.Removed = stream.Removed, []coordinator.Removal{{ID: "r1n1"}}
		}, Healthy, ""},
		"the last of three racks runs twice": {func(m *managers) {
			m.Nodes, m.Partitions.Servers = m.Nodes[:5], m.Partitions.Servers[:5]
			m.Nodes[4].Up, m.Nodes[4].Twinned = false, true
		}, Degraded, "Node r3n1 is running twice, from copies of its folder: stop one."},
		"a coordinator's earlier machine stored too": {func(m *managers) {
			m.kill(0)
			m.Nodes[0].AdminState, m.Partitions.Servers[0].Up, m.Partitions.Servers[0].Drained = stream.Removed, false, true
			m.Membership.Members = []coordinator.Member{{ID: "r1n1", Addr: "new"}}
			m.Membership.Replacements = []coordinator.Replacement{{Member: m.Membership.Members[0], KeyID: "key"}}
		}, Healthy, ""},
		"an emptied node": {func(m *managers) { m.Nodes[0].AdminState = stream.Removed }, Degraded, "Node r1n1 has been emptied, but is not shut out."},
		"a leaving node":  {func(m *managers) { m.Nodes[0].AdminState = stream.Leaving }, Degraded, "Node r1n1 is being removed."},
		"a move is stuck": {handover(time.Minute), Critical, "Range 0 (opening) is not fully served."},
		"a rack and more": {func(m *managers) { m.kill(2, 3, 5) }, Degraded, "Rack r2 (2 nodes) is down. Node r3n2 is down."},
		"three racks":     {func(m *managers) { m.kill(0, 1, 2, 3, 4, 5) }, Critical, "Writes are refused: they need three racks, and 2 are working. Racks r1 (2 nodes), r2 (2 nodes) and r3 (2 nodes) are down."},
		"a failed disk":   {func(m *managers) { m.kill(0); m.Nodes[0].Failed = true }, Degraded, "The disk of r1n1 has failed. Node r1n1 is down."},
		"a lost extent":   {func(m *managers) { m.Extents.Lost = 1 }, Critical, "1 extent has no copy on any node that is up."},
		"all clocks are wrong": {func(m *managers) { m.Partitions.TimeDoubt = -time.Hour }, Degraded, "The time is in doubt: most machines' clocks are 1h0m0s behind the cluster's," +
			" which does not follow them. Mend them, or if they are right, see strake clock accept --help."},
		"there is no time": {func(m *managers) { m.Partitions.TimeUnknown = true }, Critical, "The machines that are up cannot settle what time it is, so no range opens on a server that restarts." +
			" Start the others, or see strake clock accept --help."},
		"unreadable rows": {func(m *managers) {
			m.Partitions.Troubles = []partition.Trouble{{Range: 7, Work: partition.ReadingRows, Failure: "corrupt table"}}
		}, Critical, "Range 7 cannot read some of its rows: corrupt table."},
		"failing maintenance": {func(m *managers) {
			m.Partitions.Troubles = []partition.Trouble{{Range: 7, Work: "compacting", Failure: "no replica answers"}}
		}, Degraded, "Range 7 keeps failing at compacting: no replica answers."},
		"a wrong clock": {func(m *managers) { m.Partitions.Servers[1].ClockOffset = -time.Minute }, Degraded, "The clock of r1n2 (by -1m0s) is wrong."},
		"a limping node": {func(m *managers) {
			m.Partitions.Servers[0].Relieved = 2
			m.Partitions.Health = []health.Status{{Node: m.Nodes[0].Node, State: health.FailSlow, Seen: "it was slow"}}
		}, Degraded, "Node r1n1 is limping: it was slow. So 2 ranges were taken from it; logs, new extents and reads go to other nodes, and it fails /readyz."},
		"a new leader reads the mirror": {func(m *managers) { m.electAnew(); m.Mirror.Awaited = []string{"r1n1"} }, Degraded, waitingToHear},
		"its first change is slow":      {func(m *managers) { m.electAnew(); m.Mirror.BehindFor = time.Second }, Degraded, waitingToHear},
		"its first change is stuck": {func(m *managers) { m.electAnew(); m.Mirror.BehindFor = time.Minute }, Critical,
			"The storage nodes have yet to take the latest changes to the metadata, so writes that need a new extent wait. " + waitingToHear},
		"it awaits a node that is down": {func(m *managers) { m.electAnew(); m.kill(9); m.Mirror.Awaited = []string{"r5n2"} }, Critical,
			"The coordinators have all restarted, and wait for r5n2 to show that their metadata is the latest. Node r5n2 is down. " + waitingToHear},
		"a cut link": {func(m *managers) {
			m.Partitions.BadLinks = []health.Link{{From: "r1n1", To: "r2n1"}}
		}, Degraded, "The link from r1n1 to r2n1 is cut or too slow."},
		"an unreachable node": {func(m *managers) {
			m.Partitions.Health = []health.Status{{Node: m.Nodes[0].Node, State: health.Unreachable}}
		}, Degraded, "Node r1n1 is down."},
		"many full disks": {func(m *managers) {
			for i := range 7 {
				m.Nodes[i].Full = true
			}
		}, Degraded, "The disks of r1n1, r1n2, r2n1, r2n2 and 3 more are full."},
		"a reboot": {func(m *managers) {
			m.kill(0)
			m.Nodes[0].Replicas, m.Nodes[0].AwaitedFor, m.Extents.UnderReplicated = 9, 5*time.Minute, 9
		}, Degraded, "Node r1n1 is down. 9 extents are short of copies. Repair waits up to 5 min more for r1n1 to return."},
		"repair": {func(m *managers) {
			m.Extents.UnderReplicated, m.Repair = 1200, stream.RepairProgress{BytesLeft: 600 << 30, BytesPerSecond: 1 << 30}
		}, Degraded, "1,200 extents are short of copies, with 600 GiB to copy in about 10 min."},
	} {
		m := healthyManagers()
		tc.harm(m)
		verdict := Detector(Describe(nil, m.Membership, m.ClusterStatus, m.Partitions))
		var texts []string
		for _, cause := range verdict.Causes {
			texts = append(texts, cause.Text)
		}
		if says := strings.Join(texts, " "); verdict.Level != tc.level || says != tc.says {
			t.Errorf("%s: got %s, %q; want %s, %q", name, verdict.Level, says, tc.level, tc.says)
		}
	}
}

func TestTheVerdictIsCriticalWithoutAFrontEnd(t *testing.T) {
	for name, tc := range map[string]struct {
		harm  func(*managers)
		level Level
	}{
		"one is left":           {func(m *managers) { m.kill(0) }, Degraded},
		"none is":               {func(m *managers) { m.kill(0, 2) }, Critical},
		"one has only no disk":  {func(m *managers) { m.kill(0, 2); m.Nodes[0].Failed = true }, Degraded},
		"and has since stopped": {func(m *managers) { m.kill(0, 2); m.Nodes[0].Failed, m.Nodes[0].Silence = true, time.Minute }, Critical},
	} {
		m := healthyManagers()
		tc.harm(m)
		frontends := []Node{{ID: "r1n1", Roles: []Role{Frontend}}, {ID: "r2n1", Roles: []Role{Frontend}}}
		if verdict := Detector(Describe(frontends, coordinator.Membership{}, m.ClusterStatus, m.Partitions)); verdict.Level != tc.level {
			t.Errorf("%s: got %+v, want %s", name, verdict, tc.level)
		}
	}
}

func TestNodesThatWaitOnlyForTheirListOfDisksServe(t *testing.T) {
	for note, want := range map[string]Level{DisksAreChanging: Degraded, DiskListIsUnreadable + "a typo": Degraded, "it is stopping": Critical} {
		m := healthyManagers()
		s := Describe(nil, m.Membership, m.ClusterStatus, m.Partitions)
		s.Ranges[0].Owner = s.Nodes[0].ID
		for i := range s.Nodes {
			n := &s.Nodes[i]
			n.State, n.Note, n.Roles = Unready, note, []Role{Extent, Partition, Frontend}
		}
		if verdict := Detector(s); verdict.Level != want || s.Serving() != (want == Degraded) {
			t.Errorf("%s: the verdict is %+v, and the ranges are served: %t", note, verdict, s.Serving())
		}
	}
}

func TestANodeThatChangesItsDisksIsNotCalledDown(t *testing.T) {
	m := healthyManagers()
	s := Describe(nil, m.Membership, m.ClusterStatus, m.Partitions)
	n := &s.Nodes[0]
	n.State, n.Note, n.Roles = Unready, DisksAreChanging, []Role{Coordinator, Extent}
	if causes := Detector(s).Causes; len(causes) != 1 || causes[0].Code != "removal-unfinished" || !strings.Contains(causes[0].Next, "disk") {
		t.Errorf("the causes are %+v", causes)
	}
}
