package admission

import (
	"container/heap"
	"time"
)

// Queue is a hierarchical fair queue. It is only a data structure: it has no lock, clock or
// goroutine, and its zero value is empty.
//
// It is a tree whose levels are class, tenant, group and flow, and whose leaves are the entries.
// Each node serves its children by self-clocked fair queueing (Golestani, 1994): a child is due at the
// virtual time at which its next entry would finish, were all the children served side by side. So
// cheap work overtakes costly work, and a newcomer waits for one turn of the others and not for their
// backlogs. A flow's own entries keep their order. Nothing is remembered of a child with no entries.
type Queue[T any] struct {
	root    Entry[T]
	nodes   map[name[T]]*Entry[T]
	spare   []*Entry[T]
	pushed  uint64
	byClass [Classes]arrivals[T]
}

// Entry is work that waits in a Queue. The nodes above the entries are of the same type.
type Entry[T any] struct {
	Work
	Value T
	Since time.Time

	name         name[T]
	index        int    // Among its parent's children.
	order        uint64 // Of equals, the one that has waited longer goes first.
	weight       float64
	start, due   float64 // In its parent's virtual time.
	now          float64 // Its own virtual time.
	children     byDue[T]
	older, newer *Entry[T] // In its class.
}

// name identifies a node by its parent, and by what tells it from its siblings.
type name[T any] struct {
	parent *Entry[T]
	tenant string
	number uint64
}

// arrivals lists the entries of a class in the order in which they came.
type arrivals[T any] struct {
	oldest, newest *Entry[T]
	count          int
}

// Push adds work. The entry is the caller's to look at or Remove until it has left the queue.
func (q *Queue[T]) Push(work Work, value T, now time.Time) *Entry[T] {
	parent := &q.root
	parent = q.child(name[T]{parent: parent, number: uint64(work.Class)}, classes[work.Class].weight, work.Cost)
	parent = q.child(name[T]{parent: parent, tenant: work.Tenant}, 1, work.Cost)
	parent = q.child(name[T]{parent: parent, number: work.Group}, 1, work.Cost)
	parent = q.child(name[T]{parent: parent, number: work.Flow}, 1, work.Cost)

	e := q.newNode(name[T]{parent: parent})
	e.Work, e.Value, e.Since = work, value, now
	heap.Push(&parent.children, e)

	list := &q.byClass[work.Class]
	if e.older = list.newest; e.older == nil {
		list.oldest = e
	} else {
		e.older.newer = e
	}
	list.newest = e
	list.count++
	return e
}

// child finds a node, or makes one whose first entry has that cost.
func (q *Queue[T]) child(n name[T], weight float64, cost int64) *Entry[T] {
	node := q.nodes[n]
	if node == nil {
		node = q.newNode(n)
		node.weight, node.start, node.due = weight, n.parent.now, n.parent.now+float64(cost)/weight
		heap.Push(&n.parent.children, node)
		if q.nodes == nil {
			q.nodes = map[name[T]]*Entry[T]{}
		}
		q.nodes[n] = node
	}
	return node
}

func (q *Queue[T]) newNode(n name[T]) (node *Entry[T]) {
	if last := len(q.spare) - 1; last >= 0 {
		node, q.spare = q.spare[last], q.spare[:last]
	} else {
		node = new(Entry[T])
	}
	q.pushed++
	node.name, node.order = n, q.pushed
	return node
}

// Len is the number of entries in a class.
func (q *Queue[T]) Len(class Class) int { return q.byClass[class].count }

// Oldest returns the entry of a class that has waited longest, or nil. The queue is fair, so that
// entry belongs to whoever is asking for more than their share.
func (q *Queue[T]) Oldest(class Class) *Entry[T] { return q.byClass[class].oldest }

// Next returns the entry whose turn it is, or nil if the queue is empty.
func (q *Queue[T]) Next() *Entry[T] {
	if len(q.root.children) == 0 {
		return nil
	}
	return q.root.first()
}

// NextIf is like Next, but passes over each tenant whose next entry is not eligible.
func (q *Queue[T]) NextIf(eligible func(*Work) bool) *Entry[T] {
	var bestClass, bestTenant *Entry[T]
	for _, class := range q.root.children {
		for _, tenant := range class.children {
			sooner := bestClass == nil || class.before(bestClass) || class == bestClass && tenant.before(bestTenant)
			if sooner && eligible(&tenant.first().Work) {
				bestClass, bestTenant = class, tenant
			}
		}
	}
	if bestTenant == nil {
		return nil
	}
	return bestTenant.first()
}

// Take removes an entry that is to be served, and charges its cost to all the nodes above it.
func (q *Queue[T]) Take(e *Entry[T]) T {
	for node := e.name.parent; node != &q.root; node = node.name.parent {
		parent := node.name.parent
		parent.now = max(parent.now, node.due)
		node.start += float64(e.Cost) / node.weight
		q.pushed++
		node.order = q.pushed
	}
	return q.Remove(e)
}

// Remove takes out an entry that will not be served.
func (q *Queue[T]) Remove(e *Entry[T]) T {
	list, value := &q.byClass[e.Class], e.Value
	if e.older == nil {
		list.oldest = e.newer
	} else {
		e.older.newer = e.newer
	}
	if e.newer == nil {
		list.newest = e.older
	} else {
		e.newer.older = e.older
	}
	list.count--

	for node := e; node != &q.root; {
		parent := node.name.parent
		if len(node.children) > 0 {
			node.due = node.start + float64(node.first().Cost)/node.weight
			heap.Fix(&parent.children, node.index)
		} else {
			heap.Remove(&parent.children, node.index)
			delete(q.nodes, node.name)
			*node = Entry[T]{children: node.children}
			q.spare = append(q.spare, node)
		}
		node = parent
	}
	if len(q.root.children) == 0 {
		q.root.now = 0 // Floating-point time would otherwise lose its precision.
	}
	return value
}

func (e *Entry[T]) first() *Entry[T] {
	for len(e.children) > 0 {
		e = e.children[0]
	}
	return e
}

func (e *Entry[T]) before(other *Entry[T]) bool {
	return e.due < other.due || e.due == other.due && e.order < other.order
}

// byDue implements heap.Interface.
type byDue[T any] []*Entry[T]

func (h byDue[T]) Len() int           { return len(h) }
func (h byDue[T]) Less(i, j int) bool { return h[i].before(h[j]) }

func (h byDue[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byDue[T]) Push(e any) {
	e.(*Entry[T]).index = len(*h)
	*h = append(*h, e.(*Entry[T]))
}

func (h *byDue[T]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
