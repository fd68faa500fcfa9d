package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
)

// flood offers a gate one request after another, and returns the passes and the first refusal.
func flood(g *gate, most, size int, now time.Duration, key func(i int) string) (passes []pass, refusal error) {
	for i := range most {
		p, err := g.enter([]byte(key(i)), size, now)
		if err != nil {
			return passes, err
		}
		passes = append(passes, p)
	}
	return passes, nil
}

func hotKey(int) string         { return "quiet/hot" }
func noisyTenant(i int) string  { return fmt.Sprint("noisy/", i) }
func manyTenants(i int) string  { return fmt.Sprint(i, "/key") }
func quietNeighbour(int) string { return "quiet/cold" }

func TestTheGateShedsOnlyTheHeaviest(t *testing.T) {
	const maxBytes = 64 << 20
	for name, tc := range map[string]struct {
		key            func(int) string
		size, admitted int
		refusal, other error
	}{
		"one key":       {hotKey, 1, maxKeyJobs, errThrottled, nil},
		"one tenant":    {noisyTenant, 1, maxTenantJobs, errThrottled, nil},
		"large uploads": {noisyTenant, 4 << 20, 12, errNoRoom, nil},
		"small uploads": {noisyTenant, smallRequestBytes, maxBytes / smallRequestBytes, errOverloaded, nil},
		"everyone":      {manyTenants, 1, maxJobs, errOverloaded, errOverloaded},
		"their bytes":   {manyTenants, smallRequestBytes, (maxBytes + maxBytes/overdraftDivisor) / smallRequestBytes, errOverloaded, errOverloaded},
	} {
		g := gate{maxBytes: maxBytes}
		passes, refusal := flood(&g, 2*maxJobs, tc.size, 0, tc.key)
		if _, other := flood(&g, 1, 1, 0, quietNeighbour); len(passes) != tc.admitted || !errors.Is(refusal, tc.refusal) || !errors.Is(other, tc.other) {
			t.Errorf("%s: refused after %d (%v), and then told another: %v", name, len(passes), refusal, other)
		}
	}
}

func TestUploadsOfManyTenantsLeaveRoomForSmallRequests(t *testing.T) {
	const maxBytes, uploadBytes, smallBytes = 64 << 20, 4 << 20, 1 << 10
	for name, sender := range map[string]func(int) string{"a neighbour": quietNeighbour, "the uploaders": manyTenants} {
		g := gate{maxBytes: maxBytes}
		for i := range tenantBuckets {
			if _, err := g.enter([]byte(manyTenants(i)), uploadBytes, 0); err != nil && !errors.Is(err, errNoRoom) {
				t.Errorf("an upload met with %v", err)
			}
		}
		if passes, refusal := flood(&g, 1000, smallBytes, 0, sender); refusal != nil {
			t.Errorf("%s: refused after %d: %v", name, len(passes), refusal)
		}
		if flood(&g, maxJobs, smallRequestBytes, 0, manyTenants); g.bytes > maxBytes+maxBytes/overdraftDivisor {
			t.Errorf("%s: the gate holds %d bytes", name, g.bytes)
		}
	}
}

func TestOnlyALastingBacklogIsThrottled(t *testing.T) {
	g := gate{maxBytes: 1 << 20}
	for _, step := range []struct {
		story          string
		at             time.Duration
		done           bool // What was in hand has been answered.
		offered, admit int
	}{
		{"a thousand clients", 0, true, 1000, 1000},
		{"they may wait long", time.Minute, false, 24, 24},
		{"a burst", time.Minute, false, 2000, 2000},
		{"it lasts", time.Minute + 2*throttleAfter, false, 1, 0},
		{"the key is held to a short backlog", time.Minute + 3*throttleAfter, true, 3000, sustainedKeyJobs},
		{"it is forgiven", 2 * time.Minute, true, 3000, 3000},
	} {
		for step.done && g.jobs > 0 {
			g.leave(pass{flowOf([]byte(hotKey(0))), 1})
		}
		if passes, _ := flood(&g, step.offered, 1, step.at, hotKey); len(passes) != step.admit {
			t.Errorf("%s: let in %d, want %d", step.story, len(passes), step.admit)
		}
	}
}

func TestNeighboursOvertakeABacklog(t *testing.T) {
	const backlog = 1000
	for name, heavy := range map[string]func(int) string{"one key": hotKey, "one tenant": noisyTenant} {
		var l line
		joinedAt := map[*job]uint64{}
		join := func(key string) *job {
			j := &job{pass: pass{flow: flowOf([]byte(key))}}
			joinedAt[j] = l.served
			l.add(j)
			return j
		}
		var neighbour *job
		for i := range 10 * backlog {
			if join(heavy(i)); i < backlog {
				continue
			} else if i == 5*backlog {
				neighbour = join(quietNeighbour(0))
			}
			j := l.take()
			if waited := l.served - joinedAt[j]; waited > 2*backlog || j == neighbour && waited > 10 {
				t.Fatalf("%s: a job waited for %d others; was it the neighbour: %t", name, waited, j == neighbour)
			}
			delete(joinedAt, j)
		}
		if _, waiting := joinedAt[neighbour]; waiting {
			t.Errorf("%s: the neighbour was never served", name)
		}
	}
}

func TestTheGatePromisesNoMoreThanItHasRoomFor(t *testing.T) {
	const uploadBytes, room = 1 << 20, 32
	g, key := &gate{maxBytes: room * uploadBytes}, []byte("k")
	promises := func(now time.Duration) (n int) {
		for n < 10*room && g.promise(key, uploadBytes, now) == nil {
			n++
		}
		return n
	}
	if n := promises(0); n < room/2 || n > room+room/overdraftDivisor {
		t.Fatalf("it promised room to %d uploads, and has it for %d", n, room)
	}
	small, err := g.enter(key, 100, 0)
	if err != nil {
		t.Fatalf("promises kept out a small request: %v", err)
	}
	g.leave(small)
	upload, err := g.enter(key, uploadBytes, 0)
	if n := promises(0); err != nil || n != 0 {
		t.Fatalf("a promised upload got %v, and its arrival led to %d more promises", err, n)
	}
	g.leave(upload)
	if n := promises(0); n != 1 {
		t.Errorf("one upload left, and %d were promised its room", n)
	}
	if n := promises(promiseLife); n < room/2 {
		t.Errorf("uploads that never came left room for only %d", n)
	}
}

func TestUploadsAreBoundedByHowQuicklyTheyFinish(t *testing.T) {
	const uploadBytes, roomy = 1 << 20, 512
	for name, tc := range map[string]struct{ perSecond, least, most int }{
		"a slow link":    {10, minLargeBytes / uploadBytes, minLargeBytes / uploadBytes},
		"a middling one": {100, 100, 250},
		"a quick one":    {1000, roomy * 3 / 4, roomy * 3 / 4},
	} {
		g := &gate{maxBytes: roomy * uploadBytes}
		var inHand []pass
		most := 0
		for now := time.Duration(0); now < 20*time.Second; now += time.Second / time.Duration(tc.perSecond) {
			for {
				p, err := g.enter([]byte("k"), uploadBytes, now)
				if err != nil {
					break
				}
				inHand = append(inHand, p)
			}
			most = max(most, len(inHand))
			g.leave(inHand[0])
			inHand = inHand[1:]
		}
		if most < tc.least || most > tc.most {
			t.Errorf("%s: up to %d uploads in hand, want %d to %d", name, most, tc.least, tc.most)
		}
	}
}

// Were each request judged by its own size, the lesser would take all room as soon as it was free.
func TestLesserUploadsDoNotStarveTheLargest(t *testing.T) {
	const lesser, largest = 2 * smallRequestBytes, partition.MaxBlobBytes + 200
	for name, maxBytes := range map[string]int64{"short of memory": minRequestBytes, "slow": 4 * minLargeBytes} {
		g, key := &gate{maxBytes: maxBytes}, []byte("k")
		var inHand []pass
		for p, err := g.enter(key, lesser, 0); err == nil; p, err = g.enter(key, lesser, 0) {
			inHand = append(inHand, p)
		}
		g.leave(inHand[0])
		if err := g.promise(key, largest, 0); err != nil && g.promise(key, lesser, 0) == nil {
			t.Errorf("%s: there was room for a lesser upload, and the largest got %v", name, err)
		}
	}
}
