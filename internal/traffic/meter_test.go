package traffic

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"strake/internal/wire"
	"strake/test/must"
)

func isReal(account string) bool { return strings.HasPrefix(account, "real") }

// answered is a request that has just ended.
func answered(account, queue string, status int, took time.Duration) *Request {
	return &Request{Name: Name{"queue", "PutMessage", account, queue}, Began: time.Now().Add(-took), Took: took, Status: status, BytesIn: 2, BytesOut: 3}
}

func inVirtualTime(t *testing.T, test func(t *testing.T, m *Meter)) {
	synctest.Test(t, func(t *testing.T) { test(t, NewMeter(isReal)) })
}

func TestCountsAreExactWhileTheyAreRead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, m *Meter) {
		var clients sync.WaitGroup
		for _, status := range []int{200, 201, 404, 403, 500, 503} {
			clients.Go(func() {
				for i := range 1000 {
					time.Sleep(20 * time.Millisecond)
					m.Count(answered("real", "q", status, time.Millisecond))
					if i%100 == 0 {
						m.Report()
					}
				}
			})
		}
		clients.Wait()
		want := Stats{Requests: 6000, Refused: 2000, Denied: 1000, Busy: 1000, Failed: 1000, BytesIn: 12_000, BytesOut: 18_000, LatencySum: 6 * time.Second}
		want.Latency[4] = 6000
		totals, report := m.Totals(), m.Report()
		for _, rows := range [][]Row{totals.Operations, totals.Accounts, report.Operations, report.Accounts} {
			if len(rows) != 1 || rows[0].Stats != want {
				t.Errorf("got %+v, want %+v", rows, want)
			}
		}
		time.Sleep(Window + periodLength)
		if report := m.Report(); len(report.Operations)+len(report.Accounts)+len(report.Resources) > 0 || m.Totals().Accounts[0].Stats != want {
			t.Errorf("a minute later the report is %+v, and the totals are %+v", report, m.Totals())
		}
	})
}

func TestNoClientMakesTheMeterGrow(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, m *Meter) {
		const requests, accounts = 100_000, 3 * MaxNamedAccounts
		for i := range requests {
			m.Count(answered(fmt.Sprint("real", i%accounts), fmt.Sprint("q", i), 404, 0))
			m.Count(answered(fmt.Sprint("invented", i), "q", 403, 0))
		}
		var sum Stats
		named := m.Totals().Accounts
		for _, row := range named {
			sum.Add(&row.Stats)
		}
		if len(named) != MaxNamedAccounts+1 || named[0].Name.Account != OtherAccounts || sum.Requests != requests || len(m.ledger.series) != accounts+1 {
			t.Errorf("%d accounts are named, with %d requests, and %d series are kept", len(named), sum.Requests, len(m.ledger.series))
		}
		if report, samples := m.Report(), len(m.samples.periods[0].samples); len(report.Resources) != maxReportedResources || samples > 10*samplesPerPeriod {
			t.Errorf("%d resources are reported, from %d samples", len(report.Resources), samples)
		}
	})
}

func TestADeletedAccountGivesUpItsSeries(t *testing.T) {
	newest := 0
	m := NewMeter(func(name string) bool { return name == fmt.Sprint(newest) })
	for ; newest < 2*MaxNamedAccounts; newest++ {
		m.Count(answered(fmt.Sprint(newest), "", 200, 0))
		if got := m.Totals().Accounts; len(got) != 1 || got[0].Name.Account != fmt.Sprint(newest) {
			t.Fatalf("got %+v, want only account %d", got, newest)
		}
	}
}

// The bounds are over six standard deviations wide, since the meter draws its own random numbers.
func TestTheBusiestResourcesAreEstimatedAtAnyLoad(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, m *Meter) {
		queues := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.2, 1, 100_000)
		for _, perSecond := range []int{3000, 10} { // The calm that follows a surge is counted exactly.
			hottest := 0
			for second := range 2 * int(Window/time.Second) {
				for range perSecond {
					queue := queues.Uint64()
					m.Count(answered("real", fmt.Sprint("q", queue), 200, 0))
					if queue == 0 && time.Duration(second)*time.Second >= Window {
						hottest++
					}
				}
				time.Sleep(time.Second)
			}
			got := m.Report().Resources[0]
			if off := math.Abs(float64(got.Stats.Requests)/float64(hottest) - 1); got.Name.Resource != "q0" || off > 0.2 || perSecond == 10 && off > 0 {
				t.Errorf("at %d a second, %s has %d requests; want q0 with %d", perSecond, got.Name.Resource, got.Stats.Requests, hottest)
			}
		}
	})
}

func TestTheSlowestAreKeptForAWhile(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, m *Meter) {
		time.Sleep(time.Hour)
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(30) {
			m.Count(answered("real", "q", 200, time.Duration(i)*time.Millisecond))
		}
		times := func(records []Record) (millis []float64) {
			for _, r := range records {
				millis = append(millis, r.Millis)
			}
			return millis
		}
		want := []float64{29, 28, 27, 26, 25, 24, 23, 22, 21, 20}
		if report := m.Report(); !slices.Equal(times(report.Slowest), want) || report.SlowestEarlier != nil {
			t.Errorf("got %v and %v", times(report.Slowest), times(report.SlowestEarlier))
		}
		time.Sleep(2 * Window)
		m.Count(answered("real", "q", 200, time.Millisecond))
		if report := m.Report(); !slices.Equal(times(report.Slowest), []float64{1}) || !slices.Equal(times(report.SlowestEarlier), want) {
			t.Errorf("later: got %v and %v", times(report.Slowest), times(report.SlowestEarlier))
		}
		time.Sleep(SlowestKeptFor + time.Second)
		if report := m.Report(); report.Slowest != nil || report.SlowestEarlier != nil {
			t.Errorf("much later: got %+v", report)
		}
	})
}

// CBOR refuses text that is not UTF-8, so one such path would otherwise spoil a front-end's whole report.
func TestARecordCanBeSentWhateverItsClientSent(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := 0; size < 4*maxPathBytes; size += 7 {
		text := make([]byte, size)
		must.Get(random.Read(text))
		r := answered("real", "q", 400, time.Second)
		r.Method, r.Path = string(text), bytes.NewBuffer(text)
		var got Record
		must.Succeed(t, wire.Unmarshal(wire.Marshal(r.Record()), &got))
		if utf8.RuneCountInString(got.Path) > maxPathBytes+1 || got.StageMillis["frontend"] != 1000 || !got.Time.Time().Equal(r.Began.Truncate(time.Microsecond)) {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestWatchersGetWhatTheyAskForAndAreBounded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, m *Meter) {
		filters := []Filter{{}, {Name: Name{Account: "real2"}}, {SlowerThan: time.Second}, {LeastStatus: 500, MostStatus: 599},
			{Name: Name{Operation: "putmessage", Resource: "other"}}, {Name: Name{Service: "blob"}}}
		poll := func(i int) Polled { return must.Get(m.Poll(Poll{uint64(i), filters[i%len(filters)]})) }
		for i := range maxWatchers {
			poll(i)
		}
		if _, err := m.Poll(Poll{Watcher: maxWatchers}); err != ErrTooManyWatchers {
			t.Errorf("one more watcher got %v", err)
		}
		m.Count(answered("real2", "q", 200, 2*time.Second))
		m.Count(answered("real2", "other", http.StatusServiceUnavailable, 0))
		for range maxPolled {
			m.Count(answered("real", "q", 200, 0))
		}
		for i, want := range []int{maxPolled, 2, 1, 1, 1, 0} {
			if got := poll(i); len(got.Records) != want || got.First || (got.Skipped == 2) != (i == 0) {
				t.Errorf("%+v picked %d and skipped %d, want %d", filters[i], len(got.Records), got.Skipped, want)
			}
		}
		time.Sleep(watchLife + time.Second)
		m.Count(answered("real", "q", 200, 0))
		if m.watchers.all.Load() != nil || !poll(0).First {
			t.Error("watchers that have gone are still served")
		}
	})
}

func TestAUsualRequestAllocatesNothing(t *testing.T) {
	m, r := NewMeter(isReal), answered("real", "q", 200, time.Millisecond)
	allocations := testing.AllocsPerRun(100, func() {
		for range 1000 {
			m.Count(r)
		}
	})
	if allocations > 1 {
		t.Errorf("a thousand requests make %v allocations", allocations)
	}
}

func BenchmarkCount(b *testing.B) {
	m := NewMeter(isReal)
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		r := answered("real", "q", 200, time.Millisecond)
		for pb.Next() {
			r.Began = r.Began.Add(50 * time.Microsecond)
			m.Count(r)
		}
	})
}
