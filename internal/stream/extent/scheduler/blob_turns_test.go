package scheduler

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// delayingTurns has seen the journal slowed by two writes, and has given one turn.
func delayingTurns(t *testing.T) *BlobTurns {
	turns := new(BlobTurns)
	if err := errors.Join(turns.Take(t.Context()), turns.Take(t.Context())); err != nil {
		t.Fatal(err)
	}
	turns.NoteSync(time.Millisecond, 1000)
	time.Sleep(3 * time.Millisecond)
	turns.Release(1000)
	turns.NoteSync(3*time.Millisecond, 1000)
	return turns
}

func TestTurnsDoubleWhileNoWriteEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := delayingTurns(t)
		var begun atomic.Int32
		for range 10 {
			go func() {
				if turns.Take(t.Context()) == nil {
					begun.Add(1)
				}
			}()
		}
		for _, want := range []int32{0, 1, 3, 7, 10} {
			if synctest.Wait(); begun.Load() != want {
				t.Errorf("%d more writes have begun, want %d", begun.Load(), want)
			}
			time.Sleep(doublingWait)
		}
	})
}

func TestAWriteThatGivesUpTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := delayingTurns(t), time.Now()
		fenced := errors.New("fenced")
		ctx, stop := context.WithTimeoutCause(t.Context(), time.Millisecond, fenced)
		defer stop()
		if err := turns.Take(ctx); err != fenced {
			t.Fatalf("the wait ended with %v", err)
		}
		turns.Release(0)
		if err := turns.Take(t.Context()); err != nil || time.Since(began) != time.Millisecond {
			t.Errorf("the next write got its turn after %v (error: %v)", time.Since(began), err)
		}
	})
}

func TestBlobsStopTakingTurns(t *testing.T) {
	for name, pass := range map[string]func(*BlobTurns){
		"once the journal is idle": func(*BlobTurns) { time.Sleep(idleAfter) },
		"once the delay is long past": func(turns *BlobTurns) {
			for range int(3 / fading) {
				turns.NoteSync(time.Millisecond, 1000)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			turns := delayingTurns(t)
			pass(turns)
			if err := turns.Take(t.Context()); err != nil || turns.Waited() > 0 {
				t.Errorf("%s, a second write got its turn after %v (error: %v)", name, turns.Waited(), err)
			}
		})
	}
}
