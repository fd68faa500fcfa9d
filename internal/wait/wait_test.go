package wait

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBeatsDoNotDrift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer cancel()
		began := time.Now()
		var beats []time.Duration
		for range Beats(ctx, time.Second) {
			beats = append(beats, time.Since(began))
			time.Sleep(300 * time.Millisecond)
		}
		if want := []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second}; !slices.Equal(beats, want) {
			t.Errorf("beats came at %v, want %v", beats, want)
		}
	})
}

func TestMissedBeatsCountAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var beats []time.Duration
		for range Beats(t.Context(), time.Second) {
			beats = append(beats, time.Since(began))
			if len(beats) == 1 {
				time.Sleep(3500 * time.Millisecond)
			}
			if len(beats) == 3 {
				break
			}
		}
		if want := []time.Duration{0, 3500 * time.Millisecond, 4 * time.Second}; !slices.Equal(beats, want) {
			t.Errorf("beats came at %v, want %v", beats, want)
		}
	})
}

// With a time.Ticker in Beats, this often crashes the race detector.
func TestManyLoopsMayBeLateTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range Beats(ctx, time.Second) {
					time.Sleep(2 * time.Second)
				}
			})
		}
		group.Wait()
	})
}

func TestSignalKeepsOneNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSignal()
		woken := func() bool {
			_, ok := Within(t.Context(), s, time.Second)
			return ok
		}
		s.Notify()
		s.Notify()
		if !woken() || woken() {
			t.Error("two notifications did not count as one")
		}
		s.Notify()
		s.Clear()
		if woken() {
			t.Error("a cleared notification was received")
		}
	})
}

func TestForPrefersAnEndedContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if For(ctx, ctx.Done()) {
		t.Error("For reported true after its context had ended")
	}
}

func TestSlotsWaitUntilReleasedOrCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSlots(1)
		if err := s.Acquire(t.Context()); err != nil || s.Taken() != 1 {
			t.Fatalf("a free slot: got %v, with %d taken", err, s.Taken())
		}
		tooLong := errors.New("too long")
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, tooLong)
		defer cancel()
		if err := s.Acquire(ctx); !errors.Is(err, tooLong) {
			t.Errorf("a taken slot: got %v, want %v", err, tooLong)
		}
		time.AfterFunc(time.Second, s.Release)
		if err := s.Acquire(t.Context()); err != nil {
			t.Errorf("a slot that is released: got %v", err)
		}
	})
}

func TestRequestsThatArriveTogetherShareADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := Deadlines{Limit: time.Minute}
		first := d.From(time.Now())
		time.Sleep(deadlineGrain - 1)
		if d.From(time.Now()) != first {
			t.Error("a request within the grain got a timer of its own")
		}
		time.Sleep(time.Nanosecond)
		arrived := time.Now()
		<-d.From(arrived).Done()
		if waited := time.Since(arrived); waited != d.Limit || first.Err() == nil {
			t.Errorf("a later request had %v, and the first has ended with %v", waited, first.Err())
		}
	})
}
