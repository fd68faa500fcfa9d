package router

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Most refusals by an owner bring a smaller grant, and the request then waits for its turn again. The rest go to the
// client: those of a large body that asked for its turn, and those of a range that is opening or of a full link.
// Each is held for up to half as long as the route has been refusing. A front-end paces only
// the crowd that it sees, and hundreds that each see a few would together overload the owner.
const maxShedPause = time.Second

// shedding says when an owner began to shed a route's requests, and last did, in Unix nanoseconds.
type shedding struct{ since, at atomic.Int64 }

// note returns how long the owner has been shedding.
func (s *shedding) note(now time.Time) time.Duration {
	if time.Duration(now.UnixNano()-s.at.Swap(now.UnixNano())) > 2*maxShedPause {
		s.since.Store(now.UnixNano())
	}
	return max(0, time.Duration(now.UnixNano()-s.since.Load()))
}

func (r *Router) holdRefusal(e *execution, refusal error) {
	e.leave()
	longest := min(e.route.shedding.note(time.Now())/2, maxShedPause)
	_ = r.hold(e, longest-rand.N(longest/2+1), refusal) // However that ends, the answer is the same.
}
