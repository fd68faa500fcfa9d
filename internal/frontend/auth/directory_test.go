package auth

import (
	"errors"
	"testing"
	"time"

	"strake/test/known"
)

func TestKeysWorkThoughTheirRangeAndTheCoordinatorsAreBothLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		acme, _ := w.registry.Create(t.Context(), "acme")
		time.Sleep(2 * refreshInterval)
		w.cutOff.Store(true)
		w.leaderless.Store(true)
		time.Sleep(time.Minute)
		var symptom error
		switch got := w.outcome(signed(t, "acme", acme.Keys[0], time.Now()), Need{}, ""); got {
		case "":
		case "ServerBusy":
			symptom = errors.New("a key that was never replaced gets 503")
		default:
			t.Errorf("got %q", got)
		}
		known.Bug(t, "first-range", symptom)
	})
}

// The front-end hears just what it does in the test above.
func TestAReplacedKeyStopsAtAFrontEndThatHearsNobody(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		old, _ := w.registry.Create(t.Context(), "acme")
		time.Sleep(2 * refreshInterval)
		w.cutOff.Store(true)
		w.leaderless.Store(true)
		if _, err := w.registry.Rotate(t.Context(), "acme", 0); err != nil {
			t.Fatal(err)
		}
		time.Sleep(30 * time.Second)
		w.expect("the old key", signed(t, "acme", old.Keys[0], time.Now()), "ServerBusy")
	})
}
