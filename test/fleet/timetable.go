package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"strake/internal/wait"
)

// timetable says when things happen. The faults' times count from the start of the timed part, and zero leaves a fault out.
type timetable struct {
	start                   time.Time
	ramp, warmup, duration  time.Duration
	surgeAt                 time.Duration
	stallAt, stallFor       time.Duration
	loseAt                  time.Duration
	rack                    string
	referenceFor, profileAt time.Duration
}

func (t *timetable) declare(f *flag.FlagSet) {
	f.DurationVar(&t.ramp, "ramp", 0, "raise the rate gradually for this long")
	f.DurationVar(&t.warmup, "warmup", 20*time.Second, "load before the timed part")
	f.DurationVar(&t.duration, "duration", 130*time.Second, "how long the timed part lasts")
	f.DurationVar(&t.surgeAt, "surge-at", 15*time.Second, "when one depot begins to draw 40% of the requests, which it does to the end; 0 for never")
	f.DurationVar(&t.stallAt, "stall-at", 45*time.Second, "when the owner of one of its partition keys is stopped; 0 for never")
	f.DurationVar(&t.stallFor, "stall-for", 30*time.Second, "how long that owner is stopped")
	f.DurationVar(&t.loseAt, "lose-at", 85*time.Second, "when the nodes of -rack fall silent and lose their disks; 0 for never")
	f.StringVar(&t.rack, "rack", "r2", "the rack to lose")
	f.DurationVar(&t.referenceFor, "reference-for", 30*time.Second, "how long the reference program is timed")
	f.DurationVar(&t.profileAt, "profile-at", 30*time.Second, "when the coordinators and up to 64 other nodes write a profile to -out; 0 for never")
}

func (t timetable) check() error {
	if max(t.surgeAt, t.loseAt) >= t.duration || t.stallAt > 0 && t.stallAt+t.stallFor > t.duration {
		return errors.New("every fault must come within -duration")
	}
	return nil
}

// phase lasts from one fault to the next.
type phase struct {
	name     string
	from, to time.Duration
}

func (p phase) String() string { return fmt.Sprintf("%s until %v", p.name, p.to) }

func (p phase) has(at time.Duration) bool { return p.from <= at && at < p.to }

func (p phase) seconds() (from, to int) { return int(p.from / time.Second), int(p.to / time.Second) }

func (t timetable) phases() []phase {
	faults := []phase{{name: "hot depot", from: t.surgeAt}, {name: "stalled owner", from: t.stallAt}, {name: "lost rack", from: t.loseAt}}
	faults = slices.DeleteFunc(faults, func(p phase) bool { return p.from == 0 })
	slices.SortStableFunc(faults, func(a, b phase) int { return cmp.Compare(a.from, b.from) })
	phases := append([]phase{{name: "calm"}}, faults...)
	for i, end := len(phases)-1, t.duration; i >= 0; i-- {
		phases[i].to, end = end, phases[i].from
	}
	return phases
}

func (t timetable) time(offset time.Duration) time.Time {
	return t.start.Add(t.ramp + t.warmup + offset)
}

func (t timetable) sleepUntil(ctx context.Context, offset time.Duration) error {
	return wait.Sleep(ctx, time.Until(t.time(offset)))
}
