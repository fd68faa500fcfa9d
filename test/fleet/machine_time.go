package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"strake/internal/stream"
)

// spent is what the mean machine did in each second of a span. Processor time is in cores, and the rest of time in shares.
type spent struct {
	nodes, kernel, own, busy, stolen, idle float64
	awaitedCPU, awaitedDisk, diskBusy      float64
	megabytes, packets, switches           float64
}

// sent is by the busiest interface that leaves the machine.
func (u usage) sent() (most [2]int64) {
	for name, link := range u.Links {
		if name != "lo" && link[0] > most[0] {
			most = link
		}
	}
	return most
}

func spentBetween(machines [][]usage, from, to int) (s spent) {
	machines = slices.DeleteFunc(slices.Clone(machines), func(u []usage) bool { return to <= from || len(u) <= to })
	for _, u := range machines {
		a, b, weight := u[from], u[to], 1/float64(len(machines)*(to-from))
		add := func(sum *float64, d time.Duration) { *sum += weight * d.Seconds() }
		ticks := b.Ticks.Since(a.Ticks)
		add(&s.nodes, b.CPU-a.CPU)
		add(&s.kernel, b.NodesKernel-a.NodesKernel)
		add(&s.own, b.Own-a.Own)
		add(&s.busy, time.Duration(ticks.Busy)*tick)
		add(&s.stolen, time.Duration(ticks.Stolen)*tick)
		add(&s.idle, time.Duration(ticks.Idle)*tick)
		add(&s.awaitedCPU, b.AwaitedCPU-a.AwaitedCPU)
		add(&s.awaitedDisk, b.AwaitedDisk-a.AwaitedDisk)
		add(&s.diskBusy, b.DiskBusy-a.DiskBusy)
		s.megabytes += weight * float64(b.sent()[0]-a.sent()[0]) / 1e6
		s.packets += weight * float64(b.sent()[1]-a.sent()[1])
		s.switches += weight * float64(b.Switches-a.Switches)
	}
	return s
}

func (s spent) percent(cores float64) float64 { return 100 * cores / max(s.busy+s.stolen+s.idle, 1) }

func (s spent) printRow(w io.Writer, name string) {
	fmt.Fprint(w, name)
	for _, cores := range []float64{s.nodes - s.kernel, s.kernel, s.own, s.busy - s.nodes - s.own, s.stolen, s.idle} {
		fmt.Fprintf(w, "\t%.1f", s.percent(cores))
	}
	fmt.Fprintf(w, "\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\n", 100*s.awaitedCPU, 100*s.awaitedDisk, 100*s.diskBusy, s.megabytes, s.packets, s.switches)
}

// finisher is a machine that had a part in some work.
type finisher struct {
	host      string
	ended     time.Duration
	megabytes float64 // Its part.
	stolen    float64 // In percent, while it worked.
	failed    bool
}

// race is the machines that shared some work, in the order in which they finished.
type race []finisher

func (r race) sorted() race {
	return slices.SortedFunc(slices.Values(r), func(a, b finisher) int { return cmp.Compare(a.ended, b.ended) })
}

func (r race) endedBy(share float64) time.Duration { return r[int(share*float64(len(r)-1))].ended }

func (r race) mean() (mean finisher, failed int) {
	for _, f := range r {
		mean.megabytes, mean.stolen = mean.megabytes+f.megabytes/float64(len(r)), mean.stolen+f.stolen/float64(len(r))
		if f.failed {
			failed++
		}
	}
	return mean, failed
}

func (r race) print(w io.Writer, name string, limit float64) {
	fmt.Fprintf(w, "%s could take %.1f s. Of %d machines, half had finished after %.0f s, 90%% after %.0f, and the last, %s, after %.0f.\n",
		name, limit, len(r), r.endedBy(0.5).Seconds(), r.endedBy(0.9).Seconds(), r[len(r)-1].host, r.endedBy(1).Seconds())
	for i, some := range []race{r[:len(r)*9/10], r[len(r)*9/10:]} {
		mean, failed := some.mean()
		fmt.Fprintf(w, "  The %s had %.0f MB each and %.0f%% of their time stolen, and %d failed.\n", []string{"first nine tenths", "last tenth"}[i], mean.megabytes, mean.stolen, failed)
	}
}

func stolenPercent(u []usage, from, to time.Duration) float64 {
	s := spentBetween([][]usage{u}, int(from/time.Second), min(int(to/time.Second), len(u)-1))
	return s.percent(s.stolen)
}

// uploaders are all machines, each with its share of the step fill.
func (o outcome) uploaders(megabytes float64) (r race) {
	for _, step := range o.steps["fill"] {
		r = append(r, finisher{step.Host, step.Took, megabytes / float64(len(o.steps["fill"])), stolenPercent(step.Usage, 0, step.Took), step.Error != ""})
	}
	return r.sorted()
}

// repairers are the machines that copied for the lost rack within the timed part. Their times count from the start of the repair.
func repairers(records []record, began time.Duration) (r race) {
	for _, record := range records {
		f := finisher{host: record.Host}
		for _, s := range record.Metrics {
			written := s[repairedBytes]
			for i := int(began / scrapeInterval); i+1 < len(written); i++ {
				if written[i+1] > written[i] {
					f.ended, f.megabytes = max(f.ended, time.Duration(i+1)*scrapeInterval-began), f.megabytes+(written[i+1]-written[i])/1e6
				}
			}
		}
		if f.megabytes > 0 {
			f.stolen = stolenPercent(record.Usage, began, began+f.ended)
			r = append(r, f)
		}
	}
	return r.sorted()
}

// printMachineTime holds each piece of work against the hardware's limit, and shows what the storage machines did until 90% had finished.
func (o outcome) printMachineTime(w io.Writer, s *settings, records []record, storage []string, storageNodes int) {
	usages, machines := map[string][][]usage{}, float64(len(storage))
	var sentMBps, writtenMBps float64 // By all together.
	for name, steps := range o.steps {
		for _, step := range steps {
			if slices.Contains(storage, step.Host) {
				usages[name], sentMBps, writtenMBps = append(usages[name], step.Usage), sentMBps+step.SentMBps, writtenMBps+step.WrittenMBps
			}
		}
	}
	for _, r := range records {
		if slices.Contains(storage, r.Host) {
			usages["play"] = append(usages["play"], r.Usage)
		}
	}
	fmt.Fprintf(w, "\nThe mean storage machine could send %.0f MB/s while it received as much, or write %.0f.\n", sentMBps/machines, writtenMBps/machines)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\n% OF PROCESSORS\tNODES\tTHEIR KERNEL\tTHIS PROGRAM\tALL ELSE\tSTOLEN\tIDLE\t% AWAITING ONE\tOR A DISK\tDISK BUSY\tMB/S SENT\tPACKETS/S\tSWITCHES/S")
	spentBetween(usages["reference"], 0, int(o.referenceFor/time.Second)).printRow(table, "the reference program")
	stored := float64(s.fillMiB*storageNodes<<20) / 1e6
	if r := o.uploaders(stored / stream.Replicas); len(r) > 0 {
		// A storage machine sends each blob to an owner and to each replica, and is also the client for its share of them.
		sent := stored + stored/stream.Replicas*(1+machines/float64(len(r)))
		r.print(w, "Filling", max(sent/sentMBps, stored/writtenMBps))
		spentBetween(usages["fill"], 0, int(r.endedBy(0.9)/time.Second)).printRow(table, "filling")
	}
	for _, p := range o.phases() {
		from, to := p.seconds()
		spentBetween(usages["play"], from, to).printRow(table, p.name)
	}
	if o.repair == nil {
		return
	}
	began := o.loseAt + o.repair.Began
	if r := repairers(records, began); len(r) > 0 {
		r.print(w, "The repair", float64(o.repair.ShortBytes)/1e6/min(sentMBps, writtenMBps)*float64(storageNodes)/float64(o.repair.Survivors))
		spentBetween(usages["play"], int(began/time.Second), int((began+r.endedBy(0.9))/time.Second)).printRow(table, "repairing")
	}
}
