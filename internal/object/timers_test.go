package object

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

const (
	length = time.Minute // Of every timer here.
	year   = 365 * 24 * time.Hour
)

// timers has one store, in which a test starts a timer.
type timers struct {
	*testing.T
	store     *objecttest.Store
	queues    queue.Client
	container blob.Container
	blob      blob.Ref
}

var jobs = queue.Name{Account: "account", Queue: "jobs"}

func newTimers(t *testing.T, offset time.Duration) *timers {
	store := objecttest.NewStore()
	store.SetOffset(offset)
	f := &timers{T: t, store: store, queues: queue.Client{Executor: store}}
	f.container = blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: "account", Name: "scans"}
	f.blob = blob.Ref{Container: f.container, Name: "blob"}
	must.Get(f.container.Create(t.Context(), nil, access.Private))
	must.Get(f.blob.Put(t.Context(), &blob.Creation{Type: blob.BlockBlob}))
	_, _, err := f.queues.Create(t.Context(), jobs, nil)
	check(err)
	return f
}

func check(err error) { must.Get(0, err) }

func (f *timers) collect() {
	check(f.store.Collect(Application(f.store).Expire, func() bool { return false }))
}

func (f *timers) visible() []queue.Message { return must.Get(f.queues.Peek(f.Context(), nil, jobs, 1)) }

func (f *timers) listed() (n int) {
	must.Get(f.container.List(f.Context(), &blob.Listing{Limit: 10, Versions: true, Deleted: true}, func(*blob.Entry) { n++ }))
	return n
}

func (f *timers) sweeps(rule blob.Rule) bool {
	_, deleted, err := f.container.Sweep(f.Context(), rule, nil)
	check(err)
	return deleted > 0
}

var acquire = blob.LeaseRequest{Action: blob.Acquire, Proposed: "id", Seconds: int64(length / time.Second)}

// everyTimer has a function for each kind of timer. It starts one, and returns a function that reports whether that has ended.
var everyTimer = map[string]func(f *timers) (ended func() bool){
	"a message's life": func(f *timers) func() bool {
		must.Get(f.queues.Put(f.Context(), jobs, nil, 0, length))
		return func() bool { f.collect(); return len(f.visible()) == 0 }
	},
	"the life of a hidden message": func(f *timers) func() bool {
		must.Get(f.queues.Put(f.Context(), jobs, nil, 0, length))
		must.Get(f.queues.Receive(f.Context(), nil, jobs, 1, time.Hour))
		return func() bool { f.collect(); return f.store.Count("account/queue/jobs") == 1 }
	},
	"a message's delay": func(f *timers) func() bool {
		must.Get(f.queues.Put(f.Context(), jobs, nil, length, queue.Forever))
		return func() bool { return len(f.visible()) == 1 }
	},
	"a visibility timeout": func(f *timers) func() bool {
		must.Get(f.queues.Put(f.Context(), jobs, nil, 0, time.Hour))
		must.Get(f.queues.Receive(f.Context(), nil, jobs, 1, length))
		return func() bool { return len(f.visible()) == 1 }
	},
	"an updated visibility timeout": func(f *timers) func() bool {
		m := must.Get(f.queues.Put(f.Context(), jobs, nil, 0, time.Hour))
		must.Get(f.queues.Update(f.Context(), jobs, m.ID, m.Receipt, length, nil))
		return func() bool { return len(f.visible()) == 1 }
	},
	"a blob's lease": func(f *timers) func() bool {
		must.Get(f.blob.Lease(f.Context(), acquire, blob.Conditions{}))
		return func() bool {
			_, err := f.blob.Put(f.Context(), &blob.Creation{Type: blob.BlockBlob})
			return err == nil
		}
	},
	"a lease's break": func(f *timers) func() bool {
		must.Get(f.blob.Lease(f.Context(), blob.LeaseRequest{Action: blob.Acquire, Proposed: "id"}, blob.Conditions{}))
		must.Get(f.blob.Lease(f.Context(), blob.LeaseRequest{Action: blob.Break, BreakPeriod: blob.Optional{Set: true, Value: acquire.Seconds}}, blob.Conditions{}))
		return func() bool {
			s := must.Get(f.blob.Stat(f.Context(), 0, blob.Conditions{}))
			return s.Lease.State(s.Now) == blob.Broken
		}
	},
	"a container's lease": func(f *timers) func() bool {
		must.Get(f.container.Lease(f.Context(), acquire, blob.Conditions{}))
		return func() bool {
			s := must.Get(f.container.Stat(f.Context(), ""))
			return s.Lease.State(s.Now) == blob.Expired
		}
	},
	"a deleted blob's retention": func(f *timers) func() bool {
		f.blob.Container.Protection.KeepBlobs = length
		check(f.blob.Delete(f.Context(), &blob.Deletion{}))
		return func() bool { f.collect(); return f.listed() == 0 }
	},
	"a deleted container's retention": func(f *timers) func() bool {
		generation := must.Get(f.container.Catalog.Get(f.Context(), "account", "scans")).Generation
		f.container.Protection.KeepContainers = length
		check(f.container.Delete(f.Context(), blob.Conditions{}))
		marked := append(keys.AppendRow([]byte("account/blob"), "d"), fmt.Sprint("scans!", generation)...)
		return func() bool { f.collect(); return f.store.Count(string(marked)) == 1 }
	},
	"a blob's age": func(f *timers) func() bool {
		must.Get(f.blob.Put(f.Context(), &blob.Creation{Type: blob.BlockBlob}))
		return func() bool { return f.sweeps(blob.Rule{BlobAge: length}) }
	},
	"a version's age": func(f *timers) func() bool {
		f.blob.Container.Protection.Versioning = true
		must.Get(f.blob.Put(f.Context(), &blob.Creation{Type: blob.BlockBlob}))
		return func() bool { return f.sweeps(blob.Rule{VersionAge: length}) }
	},
}

// restore does to every row what a restore does. A backup holds containers' entries apart from the rows.
func restore(key []byte, row partition.Row, shift time.Duration) ([]byte, partition.Row, error) {
	key, row, err := ShiftTimers(key, row, shift)
	if boundary, name := keys.Split(key); err == nil && bytes.Equal(boundary, []byte("account/blob")) && name[0] == 'n' {
		var entry catalog.Entry
		check(entry.UnmarshalBinary(row.Value))
		check(blob.ShiftContainerTimers(&entry, shift))
		row.Value = must.Get(entry.MarshalBinary())
	}
	return key, row, err
}

func TestEveryTimerEndsOnTime(t *testing.T) {
	for event, tc := range map[string]struct {
		lag    time.Duration // When it starts.
		during func(*timers)
	}{
		"the calendar steps":                   {during: func(f *timers) { f.store.StepCalendar(year) }},
		"it starts after a pause":              {lag: 10 * time.Second, during: func(*timers) {}},
		"it is restored to a later run time":   {during: func(f *timers) { check(f.store.Rewrite(year, restore)) }},
		"it is restored to an earlier one too": {during: func(f *timers) { check(f.store.Rewrite(-year, restore)) }},
	} {
		for name, start := range everyTimer {
			for _, offset := range []time.Duration{0, year, -year} { // With none, the rows are those of format 6.
				t.Run(fmt.Sprint(name, "/", event, "/", offset), func(t *testing.T) {
					f := newTimers(t, offset)
					f.store.MayLag.Store(int64(tc.lag))
					ended := start(f)
					tc.during(f)
					f.store.Advance(tc.lag + length - time.Second)
					if ended() {
						t.Fatal("it has ended early")
					}
					f.store.Advance(time.Second)
					if !ended() {
						t.Error("it has not ended")
					}
				})
			}
		}
	}
}

func TestClientsAreShownCalendarTimes(t *testing.T) {
	for _, offset := range []time.Duration{0, year, -year} {
		f := newTimers(t, offset)
		expect := func(what string, got time.Time, fromNow time.Duration) {
			if off := got.Sub(f.store.Now()) - fromNow; off.Abs() > time.Millisecond {
				t.Errorf("with an offset of %v, %s is off by %v", offset, what, off)
			}
		}
		put := must.Get(f.queues.Put(t.Context(), jobs, nil, 0, time.Hour))
		expect("InsertionTime", put.Inserted, 0)
		expect("ExpirationTime", put.Expires, time.Hour)
		expect("TimeNextVisible", put.Visible, 0)

		f.store.StepCalendar(time.Hour)
		got := must.Get(f.queues.Receive(t.Context(), nil, jobs, 1, length))[0]
		expect("InsertionTime after a step", got.Inserted, -time.Hour)
		expect("ExpirationTime after a step", got.Expires, time.Hour)
		expect("TimeNextVisible after a step", got.Visible, length)
		expect("TimeNextVisible of an update", must.Get(f.queues.Update(t.Context(), jobs, got.ID, got.Receipt, time.Second, nil)).Visible, time.Second)
		if forever := must.Get(f.queues.Put(t.Context(), jobs, nil, 0, queue.Forever)); forever.Expires.Year() != 9999 {
			t.Errorf("a message that never expires does so at %v", forever.Expires)
		}

		expect("a blob's Last-Modified", must.Get(f.blob.Put(t.Context(), &blob.Creation{Type: blob.BlockBlob})).Modified.Time(), 0)
		expect("a container's Last-Modified", must.Get(f.container.SetMetadata(t.Context(), nil, blob.Conditions{})).Modified.Time(), 0)
	}
}

func TestAMessageShowsTheLengthsThatItWasGivenThoughItsTimersStartLate(t *testing.T) {
	f := newTimers(t, 0)
	f.store.MayLag.Store(int64(400 * time.Millisecond))
	m := must.Get(f.queues.Put(t.Context(), jobs, nil, time.Minute, time.Hour))
	if hidden, life := m.Visible.Sub(m.Inserted), m.Expires.Sub(m.Inserted); hidden != time.Minute || life != time.Hour {
		t.Errorf("it is shown as hidden for %v, and as living for %v", hidden, life)
	}
}

func TestATimerOfNoLengthEndsAtOnceAfterAPause(t *testing.T) {
	f := newTimers(t, 0)
	f.store.MayLag.Store(int64(time.Hour))
	m := must.Get(f.queues.Put(t.Context(), jobs, nil, length, queue.Forever))
	must.Get(f.queues.Update(t.Context(), jobs, m.ID, m.Receipt, 0, nil))
	if len(f.visible()) != 1 {
		t.Error("a message that was released is hidden")
	}
	must.Get(f.blob.Lease(t.Context(), acquire, blob.Conditions{}))
	broken := must.Get(f.blob.Lease(t.Context(), blob.LeaseRequest{Action: blob.Break, BreakPeriod: blob.Optional{Set: true}}, blob.Conditions{}))
	if state := broken.Lease.State(broken.Now); state != blob.Broken {
		t.Errorf("a lease that was broken at once is %s", state)
	}
}
