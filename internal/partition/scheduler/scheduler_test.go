package scheduler

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/partition"
)

const (
	uploadBytes = 4 << 20
	lentShare   = 1.0 / 16 // A pool lends this much to anyone, besides its size.
)

var zeros = make([]byte, uploadBytes)

func request(key string, size int) *partition.Envelope {
	return &partition.Envelope{Request: partition.Request{Key: []byte(key), Body: zeros[:size-min(size, len(key))]}}
}

func (s *Scheduler) enter(e *partition.Envelope) (t Ticket, err error) {
	err = s.Enter(&t, e.Assignment.Range, &e.Request, time.Time{})
	return t, err
}

// flood offers one request after another, and returns the bytes that were let in before the first refusal.
func flood(s *Scheduler, most, size int, key func(i int) string) (held int64, refusal error) {
	for i := range most {
		t, err := s.enter(request(key(i), size))
		if err != nil {
			return held, err
		}
		held += max(t.work.Cost, int64(size))
	}
	return held, nil
}

func hotKey(int) string         { return "quiet/hot" }
func noisyTenant(i int) string  { return fmt.Sprint("noisy/", i) }
func manyTenants(i int) string  { return fmt.Sprint(i, "/key") }
func quietNeighbour(int) string { return "quiet/cold" }

func TestOnlyTheHeaviestIsRefusedMemory(t *testing.T) {
	for name, tc := range map[string]struct {
		key            func(int) string
		size           int
		share          float64
		refusal, other error
	}{
		"one key":       {hotKey, 1, 1.0 / 3, errOverloaded, nil},
		"one tenant":    {noisyTenant, 1, 3.0 / 4, errOverloaded, nil},
		"large uploads": {noisyTenant, uploadBytes, 3.0 / 4, errUploadsFull, nil},
		"small uploads": {noisyTenant, partition.SmallRequestBytes, 3.0 / 4, errOverloaded, nil},
		"everyone":      {manyTenants, 1, 1, errOverloaded, errOverloaded},
		"their bytes":   {manyTenants, partition.SmallRequestBytes, 1, errOverloaded, nil},
	} {
		s := New(loop.New(), admission.New(), maxPoolBytes)
		held, refusal := flood(s, 1<<20, tc.size, tc.key)
		share := float64(held)/maxPoolBytes - lentShare
		if _, other := flood(s, 1, 1, quietNeighbour); share > tc.share+0.01 || share < tc.share-0.1 || refusal != tc.refusal || other != tc.other {
			t.Errorf("%s: refused with %.2f of the memory (%v), and then told another: %v", name, share, refusal, other)
		}
	}
}

func TestUploadsOfManyTenantsLeaveRoomForSmallRequests(t *testing.T) {
	for name, sender := range map[string]func(int) string{"a neighbour": quietNeighbour, "the uploaders": manyTenants} {
		s := New(loop.New(), admission.New(), 1<<40)
		if held, refusal := flood(s, 1000, uploadBytes, manyTenants); refusal != errUploadsFull || held > maxPoolBytes*(1+lentShare) {
			t.Errorf("uploads took %d bytes, and met with %v", held, refusal)
		}
		if _, refusal := flood(s, 1000, 1<<10, sender); refusal != nil {
			t.Errorf("%s: %v", name, refusal)
		}
	}
}

func TestAnonymousCallersDoNotSpendTheAccountsMemory(t *testing.T) {
	s := New(loop.New(), admission.New(), maxPoolBytes)
	for i, err := 0, error(nil); err == nil; i++ {
		e := request(noisyTenant(i), 1)
		e.Request.Anonymous = true
		_, err = s.enter(e)
	}
	if _, refusal := flood(s, 1000, 1, noisyTenant); refusal != nil {
		t.Error(refusal)
	}
}
