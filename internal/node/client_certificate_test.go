package node

import (
	"testing"
	"testing/synctest"
	"time"
)

// The monotonic clock stands still while a machine is suspended, and its certificate ages.
func TestACertificateIsRenewedSoonAfterALongSuspension(t *testing.T) {
	for overdueAfter, want := range map[time.Duration]time.Duration{90 * time.Second: 95 * time.Second, 24 * time.Hour: renewalInterval} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			awaitRenewal(t.Context(), func() bool { return time.Since(began) > overdueAfter })
			if waited := time.Since(began); waited != want {
				t.Errorf("overdue after %s, it was renewed after %s", overdueAfter, waited)
			}
		})
	}
}
