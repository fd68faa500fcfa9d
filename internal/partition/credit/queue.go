package credit

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"
)

// A partition key is hot if it has this fraction of its line's claims, and too many for that to be chance.
const hotKeyDivisor, minHotClaims = 32, 4

// never is before every time and every rank.
const never time.Duration = math.MinInt64

// queue holds the claims that wait. Tenants share it by start-time fair queueing of bytes, and so do a tenant's
// accounts. Within an account the oldest claim goes first, but the wait for a hot partition key counts only from when that
// was last served. So such a key gets one turn beside each of the others.
//
// Unlike admission.Queue, it lets a request that comes back, or comes from another route, keep the place of its age.
type queue struct {
	lines  []*line
	served int64 // The virtual time among tenants.
	claims int
	bytes  int64 // The sum of the claims' windowCost.
}

// line is the claims of one tenant for one account.
type line struct {
	tenant  *tenant
	account *Account
	start   int64 // In its tenant's virtual time.
	claims  int
	byKey   map[uint64]*keyQueue
	turns   indexedHeap[*keyQueue]
}

type tenant struct {
	id     uint64
	lines  int
	start  int64 // In the queue's virtual time.
	served int64 // The virtual time among its lines.
}

// keyQueue is the claims of one line for one partition key.
type keyQueue struct {
	line     *line
	claims   indexedHeap[*Claim]
	servedAt time.Duration // It is never unless the key was hot then.
	index    int           // In line.turns.
}

func (k *keyQueue) rank() time.Duration { return max(k.servedAt, k.claims[0].rank()) }
func (k *keyQueue) setIndex(i int)      { k.index = i }
func (c *Claim) setIndex(i int)         { c.index = i }

func (c *Claim) rank() time.Duration {
	if c.Finishing {
		return c.Since + math.MinInt64/2
	}
	return c.Since
}

func (l *line) first() *Claim { return l.turns[0].claims[0] }

// find returns c's line and tenant. Either is nil if it has nothing waiting.
func (q *queue) find(c *Claim) (_ *line, t *tenant) {
	for _, l := range q.lines {
		if l.tenant.id != c.Tenant {
			continue
		}
		t = l.tenant
		if l.account == c.account {
			return l, t
		}
	}
	return nil, t
}

// sharers is how many times the share of c's account fits into a budget, which is divided among tenants and then among their accounts.
func (q *queue) sharers(c *Claim) int64 {
	accounts, tenants := int64(1), 1.0
	for _, l := range q.lines {
		if l.tenant.id != c.Tenant {
			tenants += 1 / float64(l.tenant.lines)
		} else if l.account != c.account {
			accounts++
		}
	}
	return accounts * int64(math.Round(tenants))
}

// waitingForKeyOf counts the claims that wait with c's partition key.
func (q *queue) waitingForKeyOf(c *Claim) int {
	if l, _ := q.find(c); l != nil && l.byKey[c.Key] != nil {
		return len(l.byKey[c.Key].claims)
	}
	return 0
}

func (q *queue) push(c *Claim) {
	l, t := q.find(c)
	if t == nil {
		t = &tenant{id: c.Tenant, start: q.served}
	}
	if l == nil {
		l = &line{tenant: t, account: c.account, start: t.served, byKey: map[uint64]*keyQueue{}}
		q.lines = append(q.lines, l)
		t.lines++
	}
	k, known := l.byKey[c.Key]
	if !known {
		k = &keyQueue{line: l, servedAt: never}
		l.byKey[c.Key] = k
	}
	c.waiting = k
	heap.Push(&k.claims, c)
	if known {
		heap.Fix(&l.turns, k.index)
	} else {
		heap.Push(&l.turns, k)
	}
	l.claims++
	q.claims++
	q.bytes += c.windowCost()
}

// next returns the claim whose turn it is, among the lines that have one that fits, or nil.
func (q *queue) next(fits func(*Claim) bool) (next *Claim) {
	var best *line
	for _, l := range q.lines {
		if best != nil && l.tenant.start >= best.tenant.start && (l.tenant != best.tenant || l.start >= best.start) {
			continue
		}
		if c := l.next(fits); c != nil {
			best, next = l, c
		}
	}
	return next
}

// next returns the line's first claim if that fits. If it does not, and its key is hot, the next key's may pass it.
func (l *line) next(fits func(*Claim) bool) *Claim {
	if fits(l.first()) {
		return l.first()
	}
	if l.turns[0].servedAt == never || len(l.turns) == 1 {
		return nil
	}
	second := slices.MinFunc(l.turns[1:min(3, len(l.turns))], func(a, b *keyQueue) int { return cmp.Compare(a.rank(), b.rank()) })
	if fits(second.claims[0]) {
		return second.claims[0]
	}
	return nil
}

// take removes a claim that is to be served, and charges its tenant, its line and its key.
func (q *queue) take(c *Claim, cost int64, now time.Duration) {
	l := c.waiting.line
	t := l.tenant
	q.served, t.served = max(q.served, t.start), max(t.served, l.start)
	t.start, l.start = q.served+cost, t.served+cost
	c.waiting.servedAt = never
	if len(c.waiting.claims) >= max(minHotClaims, l.claims/hotKeyDivisor) {
		c.waiting.servedAt = now
	}
	q.remove(c)
}

func (q *queue) remove(c *Claim) {
	k := c.waiting
	l := k.line
	if len(k.claims) == 1 {
		heap.Remove(&l.turns, k.index)
		delete(l.byKey, c.Key)
	} else {
		heap.Remove(&k.claims, c.index)
		heap.Fix(&l.turns, k.index)
	}
	c.waiting = nil
	l.claims--
	q.claims--
	q.bytes -= c.windowCost()
	if l.claims == 0 {
		l.tenant.lines--
		i := slices.Index(q.lines, l)
		q.lines = slices.Delete(q.lines, i, i+1)
	}
}

// ahead estimates how many claims would be served before c, which has yet to be pushed.
func (q *queue) ahead(c *Claim) (claims int) {
	own, _ := q.find(c)
	if own == nil {
		return 0
	}
	turns := q.turnsAhead(own, c)
	for _, l := range q.lines {
		claims += min(l.claims, turns)
	}
	return claims
}

func (q *queue) turnsAhead(own *line, c *Claim) int {
	return min(own.claims, (1+q.waitingForKeyOf(c))*len(own.turns))
}

// aheadByAge estimates how many claims of its own line would be served before c, which may be older than some.
// It looks at a sample of their keys.
func (q *queue) aheadByAge(c *Claim) int {
	const maxKeys = 64
	own, _ := q.find(c)
	if own == nil {
		return 0
	}
	if own.byKey[c.Key] != nil {
		return q.turnsAhead(own, c)
	}
	sampled, earlier := min(len(own.turns), maxKeys), 0
	for i := range sampled {
		if own.turns[i*len(own.turns)/sampled].rank() <= c.Since {
			earlier++
		}
	}
	return len(own.turns) * earlier / sampled
}

// oldest returns when the longest wait for an account began, or latest if that is earlier. It looks at a bounded number of keys:
// those near the top of the heap have waited longest, unless there are so few that all are looked at.
func (q *queue) oldest(account *Account, latest time.Duration) time.Duration {
	const maxKeys = 32
	for _, l := range q.lines {
		if l.account != account {
			continue
		}
		for _, k := range l.turns[:min(len(l.turns), maxKeys)] {
			latest = min(latest, k.claims[0].Since)
		}
	}
	return latest
}

// overdue returns the claims whose deadlines have passed.
func (q *queue) overdue(now time.Duration) (claims []*Claim) {
	for _, l := range q.lines {
		for _, k := range l.turns {
			for _, c := range k.claims {
				if now >= c.Deadline {
					claims = append(claims, c)
				}
			}
		}
	}
	return claims
}

// indexedHeap is a heap.Interface with the lowest rank on top, whose items know their places.
type indexedHeap[T interface {
	rank() time.Duration
	setIndex(int)
}] []T

func (h indexedHeap[T]) Len() int           { return len(h) }
func (h indexedHeap[T]) Less(i, j int) bool { return h[i].rank() < h[j].rank() }

func (h indexedHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].setIndex(i)
	h[j].setIndex(j)
}

func (h *indexedHeap[T]) Push(x any) {
	x.(T).setIndex(len(*h))
	*h = append(*h, x.(T))
}

func (h *indexedHeap[T]) Pop() any {
	last := len(*h) - 1
	x := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return x
}
