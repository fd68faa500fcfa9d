//go:build linux

package main

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// fullRacks is five racks of one node, each with 3.6 GiB of documents and a link of 4 Gbit/s.
	fullRacks = "nodes=5,per-machine=1,link=500,packet=2us,cores=0,workload=blobs,bytes=262144,objects=24576,reads=1"

	fillTime         = 45 * time.Second
	rowsBesideRepair = 1000 // A second.
)

const (
	repairTime figure = "repair_s" // From its first copy to its last.
	repairMB   figure = "repaired_mb"
	repairRate figure = "survivor_mb_per_s"
	repairP99  figure = "repair_p99_times" // The rows' p99 during the repair, over the lower of those before the fault and before the repair.
)

var rackScenario = scenario{
	name: "rack", about: "a rack that holds gigabytes is lost, beside a load on rows", shape: fullRacks, faults: "lose:r5@0s",
	play: repairRack, targets: []target{{repairRate, 100, 150}, {repairP99, 1.5, 1.25}},
}

func repairRack(ctx context.Context, r *run) error {
	return readDocuments(documentLoads{preparing: fillTime, ranges: r.plan.shape.Nodes, gets: 1, rows: rowsBesideRepair}, neverCoded)(ctx, r)
}

// watchCopies notes how much is coded and repaired, until the deadline or the end of the repair.
func (r *run) watchCopies(ctx context.Context, deadline time.Time) error {
	var mostLeft int64
	return r.cluster.watchStorage(ctx, deadline, func(s storageStatus) bool {
		mostLeft = max(mostLeft, s.Repair.BytesLeft)
		r.Figures[repairMB], r.Figures[codedMB] = float64(mostLeft-s.Repair.BytesLeft)/1e6, float64(s.Erasure.CodedBytes+s.Erasure.OverlapBytes)/1e6
		return mostLeft > 0 && s.Repair.BytesLeft == 0
	})
}

var repairLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="(repairing the|repair has finished)`)

// repairSpan returns when the first lost node's repair began, and when the last one's ended. That is zero if one has not.
func (c *cluster) repairSpan() (began, ended time.Time, err error) {
	var times []time.Time
	var finished int
	for _, n := range c.nodes {
		log, err := os.ReadFile(c.logFile(n.ID))
		if err != nil {
			return began, ended, err
		}
		for _, match := range repairLine.FindAllStringSubmatch(string(log), -1) {
			at, err := time.Parse(time.RFC3339, match[1])
			if err != nil {
				return began, ended, err
			}
			times, finished = append(times, at), finished+strings.Count(match[2], "finished")
		}
	}
	if finished == 0 || 2*finished < len(times) {
		return began, ended, nil
	}
	return slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare), nil
}

// measureRepair takes the waits of the rows, whose first calmSeconds come before the onset.
func (r *run) measureRepair(onset time.Time, rows timeline) error {
	began, ended, err := r.cluster.repairSpan()
	if !ended.After(began) {
		return err
	}
	shape, took := r.plan.shape, ended.Sub(began).Seconds()
	survivors := shape.Nodes - shape.Nodes/shape.racks()
	second := func(t time.Time) int { return min(calmSeconds+max(0, int(t.Sub(onset)/time.Second)), len(rows)-1) }
	during := rows[second(began) : second(ended)+1]
	r.Figures[repairTime], r.Figures[repairRate] = took, r.Figures[repairMB]/took/float64(survivors)
	p99 := func(t timeline) float64 { return float64(t.sum().quantile(0.99)) }
	justBefore := rows[second(began)-calmSeconds : second(began)]
	r.Figures[repairP99] = p99(during) / max(1, min(p99(rows[:calmSeconds]), p99(justBefore)))
	return nil
}
