package auth

import (
	"strings"
	"testing"
	"time"

	"strake/internal/frontend/rest"
)

func TestCredentialsWhileTheTimeIsInDoubt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.store.Doubt.Store(int64(2 * time.Hour))
		time.Sleep(2 * refreshInterval)
		for ahead, want := range map[time.Duration]string{0: "", time.Hour: denied, 2 * time.Hour: ""} {
			w.expect("a key, dated "+ahead.String()+" ahead", signed(t, development.Name, development.Keys[0], time.Now().Add(ahead)), want)
		}
		for lasts, want := range map[time.Duration]string{time.Hour: denied, 3 * time.Hour: ""} {
			expiry := time.Now().Add(lasts).UTC().Format(time.RFC3339)
			text := strings.Join([]string{"r", "", expiry, "/queue/devstoreaccount1/box", "", "", "", "2020-01-01"}, "|")
			if got := w.outcome(sas(t, rest.Queue, "box?sv=2020-01-01&sp=r&se="+expiry, text), read, "box"); got != want {
				t.Errorf("a signature for %v: got %q, want %q", lasts, got, want)
			}
		}
	})
}
