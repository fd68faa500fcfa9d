package admission

import (
	"hash/maphash"
	"slices"
	"sort"
	"time"

	"strake/internal/flatmap"
)

// Queue is a hierarchical fair queue. It is only a data structure: it has no lock, clock or
// goroutine, and its zero value is empty.
//
// It is a tree whose levels are class, tenant, group and flow, and whose leaves are the entries. A tenant has a node for each SizeClass.
// Each node serves its children by self-clocked fair queueing (Golestani, 1994): a child is due at the
// virtual time at which its next entry would finish, were all the children served side by side. So
// cheap work overtakes costly work, and a newcomer waits for one turn of the others and not for their
// backlogs. A flow's own entries keep their order. Nothing is remembered of a child with no entries.
type Queue[T any] struct {
	root    branch[T]
	byClass [Classes]chain[T] // The entries, in the order in which they came.

	spareNodes   []*branch[T]
	spareEntries []*Entry[T]
}

// Entry is work that waits in a Queue.
type Entry[T any] struct {
	flow, tenant *branch[T]
	links        [3]struct{ earlier, later *Entry[T] } // By inFlow, inTenant and inClass.

	Work
	Value T
	Since time.Time
}

func (e *Entry[T]) tenantChain() *chain[T] {
	return &e.tenant.byRefusals[min(int(e.Refusals), len(e.tenant.byRefusals)-1)]
}

// branch is a node of the tree. It has either children, or else it is a flow and has entries.
type branch[T any] struct {
	parent     *branch[T]
	key        uint64 // It tells the node from its siblings.
	weight     float64
	start, due float64 // In its parent's virtual time.
	entries    chain[T]

	now      float64    // Its own virtual time.
	children []child[T] // By when they are due. Of equals, the one that has waited longer goes first.
	byKey    flatmap.Map[*branch[T]]

	// Only a tenant uses these.
	owed       int64       // To its oldest entry, if it is positive.
	byRefusals [4]chain[T] // All its entries, in the order in which they came.
}

// child has a copy of when its node is due, so that a search reads no node.
type child[T any] struct {
	due  float64
	node *branch[T]
}

var tenantSeed = maphash.MakeSeed()

// Push adds work. The entry is the caller's to look at or Remove until it has left the queue.
func (q *Queue[T]) Push(work Work, value T, now time.Time) *Entry[T] {
	n := q.child(&q.root, uint64(work.Class), classes[work.Class].weight, work.Cost)
	n = q.child(n, maphash.String(tenantSeed, work.Tenant)+uint64(work.Size), 1, work.Cost)
	tenant := n
	n = q.child(n, work.Group, 1, work.Cost)
	n = q.child(n, work.Flow, 1, work.Cost)

	e := reuse(&q.spareEntries)
	e.flow, e.tenant, e.Work, e.Value, e.Since = n, tenant, work, value, now
	n.entries.push(e, inFlow)
	e.tenantChain().push(e, inTenant)
	q.byClass[work.Class].push(e, inClass)
	return e
}

// child finds a node, or makes one whose first entry has that cost.
func (q *Queue[T]) child(parent *branch[T], key uint64, weight float64, cost int64) *branch[T] {
	place, isNew := parent.byKey.Add(key)
	if isNew {
		n := reuse(&q.spareNodes)
		n.parent, n.key, n.weight, n.start, n.due, n.now, n.owed = parent, key, weight, parent.now, parent.now+float64(cost)/weight, 0, 0
		parent.insert(n)
		*place = n
	}
	return *place
}

func reuse[T any](spares *[]*T) (spare *T) {
	last := len(*spares) - 1
	if last < 0 {
		return new(T)
	}
	spare, *spares = (*spares)[last], (*spares)[:last]
	return spare
}

// Len is the number of entries in a class.
func (q *Queue[T]) Len(class Class) int { return q.byClass[class].len }

// Oldest returns the entry of a class that has waited longest, or nil. The queue is fair, so that
// entry belongs to whoever is asking for more than their share.
func (q *Queue[T]) Oldest(class Class) *Entry[T] { return q.byClass[class].first }

// Waited is how long the Oldest has waited, or zero.
func (q *Queue[T]) Waited(class Class, now time.Time) time.Duration {
	if e := q.Oldest(class); e != nil {
		return now.Sub(e.Since)
	}
	return 0
}

// Next returns the entry whose turn it is, or nil if the queue is empty.
func (q *Queue[T]) Next() *Entry[T] { return q.root.first() }

// NextIf is like Next, but passes over each tenant whose next entry is not eligible.
func (q *Queue[T]) NextIf(eligible func(*Work) bool) *Entry[T] {
	for _, class := range q.root.children {
		for _, tenant := range class.node.children {
			if e := tenant.node.first(); eligible(&e.Work) {
				return e
			}
		}
	}
	return nil
}

// Take removes an entry that is to be served, and charges its cost to all the nodes above it.
func (q *Queue[T]) Take(e *Entry[T]) T {
	e.tenant.owed = min(e.tenant.owed, 0) + e.Cost
	return q.takeFrom(e.flow, e)
}

// oldestDivisor says how much of a tenant's share may go to its oldest entries: see Overdue.
const oldestDivisor = 3

// Overdue returns the oldest entry of next's tenant if that may go in next's place, and otherwise nil. Fairness alone lays
// a standing backlog on a tenant's few busiest flows and costliest entries, however little they exceed the rest, and so
// has them wait many times as long as the whole backlog takes. With these turns no entry waits for more than
// oldestDivisor times what its tenant had waiting, and a light flow still waits for no backlog.
// Work counts as the older for its Refusals, so whoever is refused keeps their place.
func (q *Queue[T]) Overdue(next *Entry[T]) *Entry[T] {
	for i := len(next.tenant.byRefusals) - 1; i >= 0 && next.tenant.owed > 0; i-- {
		if oldest := next.tenant.byRefusals[i].first; oldest != nil {
			return oldest
		}
	}
	return nil
}

// TakeOverdue is Take for an entry that Overdue has returned. Its flow keeps its turn.
func (q *Queue[T]) TakeOverdue(e *Entry[T]) T {
	e.tenant.owed -= (oldestDivisor - 1) * e.Cost
	return q.takeFrom(e.tenant, e)
}

func (q *Queue[T]) takeFrom(lowest *branch[T], e *Entry[T]) T {
	for n := lowest; n != &q.root; n = n.parent {
		n.parent.now = max(n.parent.now, n.due)
		n.start += float64(e.Cost) / n.weight
	}
	return q.Remove(e)
}

// Remove takes out an entry that will not be served.
func (q *Queue[T]) Remove(e *Entry[T]) T {
	value := e.Value
	q.byClass[e.Class].remove(e, inClass)
	e.tenantChain().remove(e, inTenant)
	e.flow.entries.remove(e, inFlow)
	for n := e.flow; n != &q.root; n = n.parent {
		n.parent.drop(n)
		if next := n.first(); next != nil {
			n.due = n.start + float64(next.Cost)/n.weight
			n.parent.insert(n)
		} else {
			n.parent.byKey.Delete(n.key)
			q.spareNodes = append(q.spareNodes, n)
		}
	}
	*e = Entry[T]{}
	q.spareEntries = append(q.spareEntries, e)
	if len(q.root.children) == 0 {
		q.root.now = 0 // Floating-point time would otherwise lose its precision.
	}
	return value
}

// first is nil if nothing waits beneath the node.
func (n *branch[T]) first() *Entry[T] {
	for n.entries.first == nil && len(n.children) > 0 {
		n = n.children[0].node
	}
	return n.entries.first
}

// insert and drop move few children, since those come near the end and leave near the start.
func (n *branch[T]) insert(c *branch[T]) {
	at := len(n.children)
	if at > 0 && n.children[at-1].due > c.due {
		at = sort.Search(at, func(i int) bool { return n.children[i].due > c.due })
	}
	n.children = slices.Insert(n.children, at, child[T]{c.due, c})
}

func (n *branch[T]) drop(c *branch[T]) {
	const few = 16 // Slicing off the first would make the next insert allocate.
	at := slices.IndexFunc(n.children, func(other child[T]) bool { return other.node == c })
	if at < len(n.children)/2 && len(n.children) > few {
		copy(n.children[1:], n.children[:at])
		n.children = n.children[1:]
	} else {
		n.children = slices.Delete(n.children, at, at+1)
	}
}

// An entry is in three chains.
const inFlow, inTenant, inClass = 0, 1, 2

type chain[T any] struct {
	first, last *Entry[T]
	len         int
}

func (l *chain[T]) push(e *Entry[T], in int) {
	if l.last == nil {
		l.first = e
	} else {
		l.last.links[in].later = e
	}
	e.links[in].earlier, l.last, l.len = l.last, e, l.len+1
}

func (l *chain[T]) remove(e *Entry[T], in int) {
	earlier, later := e.links[in].earlier, e.links[in].later
	if earlier == nil {
		l.first = later
	} else {
		earlier.links[in].later = later
	}
	if later == nil {
		l.last = earlier
	} else {
		later.links[in].earlier = earlier
	}
	l.len--
}
