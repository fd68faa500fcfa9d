package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/tools/bench"
	"strake/internal/tools/chaos"
	"strake/internal/traffic"
	"strake/test/rangelog"
)

// outcome is the records of all machines, as one.
type outcome struct {
	timetable
	errors       []string
	referenceP99 float64 // In milliseconds, or zero if it is not known.

	generators int
	sick       []string      // One line for each such generator.
	robbed     int           // So many of those had their processors stolen.
	all, sound *bench.Report // The second leaves out the robbed generators, and is nil if all were.

	usage         [][]usage // Of each machine that has nodes.
	metrics       []series  // Of each node.
	traces        map[string][]traffic.Record
	stages        map[string]stageProfile
	stalled, lost []string
	events        []rangelog.Event

	checks, hotChecks *chaos.Report
	repair            *repair

	steps map[string][]stepRecord // By the name of the step.
}

func judge(_ context.Context, s *settings) error {
	cluster, err := admin.Load(s.dir)
	if err != nil {
		return err
	}
	records, references, steps, err := s.gather(cluster)
	if err != nil {
		return err
	}
	o, err := combine(s.timetable, records, references)
	if err != nil {
		return err
	}
	o.steps = steps
	o.print(os.Stdout)
	o.printMachineTime(os.Stdout, s, records, storageHosts(cluster), len(cluster.With(admin.Extent)))
	if err := errors.Join(o.verdict().err(), o.draw(filepath.Join(s.outDir, fmt.Sprintf("run-%d.svg", s.seed)))); err != nil {
		return err
	}
	fmt.Println("The run passed.")
	return nil
}

// gather reads every machine's records, and each generator's report on the reference program, which is nil if it left none.
func (s *settings) gather(cluster *admin.Cluster) (records []record, references []*bench.Report, steps map[string][]stepRecord, err error) {
	var clients clientHosts
	if err := readJSON(filepath.Join(s.dir, clientsFile), &clients); err != nil {
		return nil, nil, nil, err
	}
	paths, steps := map[string]string{}, map[string][]stepRecord{}
	err = filepath.WalkDir(s.outDir, func(path string, _ fs.DirEntry, err error) error {
		paths[filepath.Base(path)] = path
		return err
	})
	for _, host := range allHosts(cluster, clients) {
		r := record{Host: host}
		if path, found := paths[host+s.recordSuffix()]; found {
			err = errors.Join(err, readJSON(path, &r))
		} else {
			r.Errors = []string{"it left no record"}
		}
		records = append(records, r)
		for _, name := range []string{"hardware", "reference", "fill"} {
			if path, found := paths[host+stepSuffix(name)]; found {
				var step stepRecord
				err = errors.Join(err, readJSON(path, &step))
				steps[name] = append(steps[name], step)
			}
		}
	}
	references = make([]*bench.Report, len(clients.Generators))
	for i, host := range clients.Generators {
		if path, found := paths[host+referenceSuffix]; found {
			err = errors.Join(err, readJSON(path, &references[i]))
		}
	}
	return records, references, steps, err
}

func combine(t timetable, records []record, references []*bench.Report) (o outcome, err error) {
	o = outcome{timetable: t, referenceP99: referenceP99(references), traces: map[string][]traffic.Record{}, stages: map[string]stageProfile{}}
	for _, p := range t.phases() {
		o.stages[p.name] = stageProfile{}
	}
	for _, r := range records {
		for _, text := range r.Errors {
			o.errors = append(o.errors, r.Host+": "+text)
		}
		if r.Checks != nil {
			o.checks, o.hotChecks, o.repair = r.Checks, r.HotChecks, r.Repair
		}
		if len(r.Usage) > int(t.duration/time.Second) {
			o.usage = append(o.usage, r.Usage)
		}
		o.metrics = slices.AppendSeq(o.metrics, maps.Values(r.Metrics))
		for phase, sum := range o.stages {
			for number, b := range r.Stages[phase] {
				sum.add(number, b)
			}
		}
		for phase, traces := range r.Traces {
			o.traces[phase] = append(o.traces[phase], traces...)
		}
		o.stalled, o.lost, o.events = append(o.stalled, r.Stalled...), append(o.lost, r.Lost...), append(o.events, r.Events...)
	}
	return o, o.mergeLoads(records)
}

func (o *outcome) mergeLoads(records []record) (err error) {
	var all, sound []*bench.Report
	for _, r := range records {
		if r.Load == nil || len(r.Load.Stages) == 0 {
			continue
		}
		if r.Phases != fmt.Sprint(o.phases()) {
			return fmt.Errorf("%s played %s; give the judge the same flags", r.Host, r.Phases)
		}
		all = append(all, r.Load)
		if sickness := o.sickness(r.Load.Stages[0], o.referenceP99); sickness != "" {
			o.sick = append(o.sick, fmt.Sprintf("the generator %s was sick: %s", r.Host, sickness))
		}
		if o.wasRobbed(r.Load.Stages[0]) {
			o.robbed++
		} else {
			sound = append(sound, r.Load)
		}
	}
	if o.generators = len(all); o.generators == 0 {
		return fmt.Errorf("no generator left a report: %q", o.errors)
	}
	if o.all, err = bench.Merge(all); err == nil && len(sound) > 0 {
		o.sound, err = bench.Merge(sound)
	}
	return err
}

func (o outcome) began() time.Time { return o.all.Stages[0].Started }
