package dashboard

import (
	"math"
	"slices"
	"time"

	"strake/internal/admin"
)

const (
	keptFor  = 10 * time.Minute
	maxBands = 128
)

// Overview is all that the page shows, apart from a usage.Usage.
type Overview struct {
	Time      int64              `json:"time"` // Like all times here, in Unix milliseconds.
	Verdict   admin.Verdict      `json:"verdict"`
	Leader    string             `json:"leader"`
	Balancing bool               `json:"balancing"`
	Nodes     []admin.NodeStatus `json:"nodes"`
	Ranges    int                `json:"ranges"`
	Extents   admin.ExtentCounts `json:"extents"`
	Repair    admin.Repair       `json:"repair"`
	Erasure   admin.Erasure      `json:"erasure"`
	Sites     []admin.SiteStatus `json:"sites,omitempty"`
	Space     admin.Space        `json:"space"`
	// RepairPeak is the most bytes that were left since there were last none.
	RepairPeak int64    `json:"repair_peak"`
	HotKeys    []HotKey `json:"hot_keys"`
	Events     []Event  `json:"events"`
	Frames     []Frame  `json:"frames"`

	BusiestRanges []admin.RangeStatus `json:"busiest_ranges"`
	LastBackup    admin.Backup        `json:"last_backup,omitzero"`
}

// Frame is one moment of the charts.
type Frame struct {
	Time    int64    `json:"time"`
	Traffic *Traffic `json:"traffic"` // Nil in a term's first.

	// The key space is cut into bands of equally many ranges. Each has its first
	// key, and the requests a second of its busiest range.
	Bands []string  `json:"bands"`
	Heat  []float64 `json:"heat"`
}

// History turns a series of statuses into overviews. The zero value is empty.
type History struct {
	// These go into each overview as they are.
	HotKeys    []HotKey
	Leadership []Event

	at         time.Time
	status     *admin.Status
	frames     []Frame // Never changed once added.
	repairPeak int64
	absences   []Event // Coordinators that went or came back between two statuses.
}

// Add takes in the status at a time.
func (h *History) Add(at time.Time, status *admin.Status) {
	frame := Frame{Time: at.UnixMilli()}
	frame.Bands, frame.Heat = bands(status.Ranges)
	if h.status != nil {
		h.absences = append(h.absences, coordinatorsChanged(h.status.Nodes, status.Nodes, at)...)
		h.absences = h.absences[max(0, len(h.absences)-maxLeadershipEvents):]
		frame.Traffic = trafficBetween(h.status.Nodes, status.Nodes, at.Sub(h.at))
		if last := h.frames[len(h.frames)-1]; slices.Equal(last.Bands, frame.Bands) {
			frame.Bands = last.Bands // One copy will do.
		}
	}
	h.at, h.status, h.frames = at, status, append(framesAfter(h.frames, at.Add(-keptFor).UnixMilli()), frame)
	h.repairPeak = max(h.repairPeak, status.Repair.BytesLeft)
	if status.Repair.BytesLeft == 0 {
		h.repairPeak = 0
	}
}

// Overview describes the latest status, with the frames that came after a time.
func (h *History) Overview(after int64) Overview {
	s := h.status
	return Overview{
		Time: h.at.UnixMilli(), Verdict: s.Verdict, Leader: s.Leaders.PartitionManager, Balancing: s.Balancing,
		Nodes: s.Nodes, Ranges: len(s.Ranges), Extents: s.Extents, Repair: s.Repair, Space: s.Space, Erasure: s.Erasure, Sites: s.Sites, RepairPeak: h.repairPeak,
		HotKeys: h.HotKeys, Events: describeEvents(s, slices.Concat(h.Leadership, h.absences)), Frames: framesAfter(h.frames, after),
		BusiestRanges: admin.DescribeRanges(busiest(s.Partitions.Ranges)), LastBackup: s.LastBackup,
	}
}

func framesAfter(frames []Frame, after int64) []Frame {
	for len(frames) > 0 && frames[0].Time <= after {
		frames = frames[1:]
	}
	return frames
}

func bands(ranges []admin.RangeStatus) (starts []string, heat []float64) {
	n := min(len(ranges), maxBands)
	starts, heat = make([]string, n), make([]float64, n)
	for i, r := range slices.Backward(ranges) {
		band := i * n / len(ranges)
		starts[band], heat[band] = r.Start, max(heat[band], math.Round(r.RequestsPerSecond))
	}
	return starts, heat
}
