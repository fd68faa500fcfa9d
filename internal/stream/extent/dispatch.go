package extent

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// storeOf returns the store that has a replica. If none has, it returns one that will say so.
func (n *Node) storeOf(id stream.ExtentID) *store {
	stores := n.stores()
	last := len(stores) - 1
	for _, s := range stores[:last] {
		if s.table.has(id) {
			return s
		}
	}
	return stores[last]
}

// obey refuses a manager that any disk knows to have been superseded.
func (n *Node) obey(manager coordinator.Epoch) (err error) {
	for _, s := range n.stores() {
		err = cmp.Or(err, s.obey(manager))
	}
	return err
}

// place chooses the store for a new replica. That is a hard disk only if it is to be, or if the node has nothing else.
func (n *Node) place(p purpose) *store {
	stores := n.stores()
	if other := func(s *store) bool { return s.hard != p.hard }; slices.ContainsFunc(stores, other) {
		if suited := slices.DeleteFunc(slices.Clone(stores), other); len(suited) > 0 {
			stores = suited
		}
	}
	disks := describe(stores)
	forBlobs := blobDisks(stores, disks)
	candidates := make([]candidate, len(stores))
	for i, s := range stores {
		candidates[i] = candidate{working: disks[i].Failure == "" && !s.leaving.Load() && (p.kind != stream.Blobs || forBlobs[i] || p.hard), forLogs: s.forLogs.Load()}
		if s.space.takesReplica(p) {
			candidates[i].freeBytes = disks[i].FreeBytes
		}
	}
	return stores[chooseDisk(candidates, p.kind == stream.Log, rand.Float64())]
}

// blobDisks says which disks take new blobs. One that is for logs keeps its space for the journal, unless no other works.
func blobDisks(stores []*store, disks []stream.DiskStatus) []bool {
	takes := make([]bool, len(stores))
	for i, s := range stores {
		takes[i] = disks[i].Failure == "" && !s.hard && !s.forLogs.Load() && !s.leaving.Load()
	}
	if !slices.Contains(takes, true) {
		for i, s := range stores {
			takes[i] = disks[i].Failure == "" && !s.hard
		}
	}
	return takes
}

// candidate is what placement knows of a disk.
type candidate struct {
	working, forLogs bool
	freeBytes        int64
}

// chooseDisk picks among the disks that suit best. Logs all go to the first of those, so that they
// share its journal's syncs. Other extents are spread in proportion to free space, by a draw from [0, 1).
func chooseDisk(disks []candidate, isLog bool, draw float64) (index int) {
	fitness := func(c candidate) int {
		switch {
		case !c.working:
			return 0
		case c.freeBytes <= 0:
			return 1
		case c.forLogs != isLog:
			return 2
		}
		return 3
	}
	best := fitness(slices.MaxFunc(disks, func(a, b candidate) int { return fitness(a) - fitness(b) }))
	var total float64
	for _, c := range disks {
		if fitness(c) == best {
			total += float64(c.freeBytes)
		}
	}
	point := draw * total
	for i, c := range disks {
		if fitness(c) == best {
			index, point = i, point-float64(c.freeBytes)
			if isLog || point < 0 {
				break
			}
		}
	}
	return index
}

func (n *Node) create(request stream.CreateRequest) (rpc.None, error) {
	if request.Kind < stream.Log || request.Kind > stream.Blobs || slices.Contains(request.Extents, managerNote) {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "cannot create extents %v of kind %d", request.Extents, request.Kind)
	}
	used, err := n.addReplicas(request)
	for s := range used {
		err = cmp.Or(err, s.journalWriter.flush())
	}
	return rpc.None{}, err
}

// addReplicas returns the stores that have the replicas. A late repeat finds them where they are.
func (n *Node) addReplicas(request stream.CreateRequest) (used map[*store]bool, err error) {
	n.placing.Lock()
	defer n.placing.Unlock()
	if err := n.obey(request.Manager); err != nil {
		return nil, err
	}
	used = map[*store]bool{}
	p := purpose{kind: request.Kind, fromReserve: request.FromReserve}
	for _, id := range request.Extents {
		s := n.storeOf(id)
		if !s.table.has(id) {
			s = n.place(p)
		}
		if err := s.create(request.Manager, p, id); err != nil {
			return nil, err
		}
		used[s] = true
	}
	return used, nil
}

func (n *Node) fence(request stream.FenceRequest) (merged []stream.FenceReport, err error) {
	for _, s := range n.stores() {
		reports, err := s.fence(request)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = reports
		}
		for i, report := range reports {
			if report.Standing != stream.Missing {
				merged[i] = report
			}
		}
	}
	return merged, nil
}

// settle calls a seal incomplete only if no disk could make it.
func (n *Node) settle(request stream.SettleRequest) (merged stream.SettleResponse, err error) {
	if err := n.obey(request.Manager); err != nil {
		return merged, err
	}
	// The disks go side by side. A deletion that had waited for another disk might come after the manager has stopped expecting it.
	stores, refusals := n.stores(), map[stream.ExtentID]int{}
	responses := make([]stream.SettleResponse, len(stores))
	var settling errgroup.Group
	for i, s := range stores {
		settling.Go(func() (err error) { responses[i], err = s.settle(request); return err })
	}
	if err := settling.Wait(); err != nil {
		return merged, err
	}
	for _, response := range responses {
		for _, id := range response.Incomplete {
			refusals[id]++
			if refusals[id] == len(stores) {
				merged.Incomplete = append(merged.Incomplete, id)
			}
		}
	}
	return merged, nil
}

// inventory lists an extent once, though a copy may for a moment lie beside what it replaces.
func (n *Node) inventory(manager coordinator.Epoch) (states []stream.ReplicaState, err error) {
	n.placing.Lock()
	_ = n.obey(manager) // Anyone may look. A disk that is attached later takes the epoch from these.
	n.placing.Unlock()
	for _, s := range n.stores() {
		states = append(states, s.inventory()...)
	}
	// After a forced recovery the manager fences only what is listed as writable, and takes the rest for fenced.
	n.config.stamp.draw()
	states = slices.DeleteFunc(states, func(r stream.ReplicaState) bool { return r.Extent >= stream.FirstMirrorID })
	slices.SortFunc(states, func(a, b stream.ReplicaState) int { return cmp.Or(cmp.Compare(a.Extent, b.Extent), compareWorth(b, a)) })
	return slices.CompactFunc(states, func(a, b stream.ReplicaState) bool { return a.Extent == b.Extent }), nil
}

func (n *Node) listMirror(rpc.None) (stream.MirrorReport, error) {
	report := stream.MirrorReport{Incarnation: n.config.Endpoint.Identity().Incarnation}
	if n.config.Lineage != nil {
		report.Lineage = n.config.Lineage()
	}
	for _, s := range n.stores() {
		report.Manager = max(report.Manager, s.managerEpoch())
		mayHoldMirror := !s.hard
		for _, r := range s.inventory() {
			report.InService = report.InService || r.Writable
			if r.Extent >= stream.FirstMirrorID {
				report.Replicas, mayHoldMirror = append(report.Replicas, r), true // The disk may have changed its class.
			} else {
				report.DataBytes += r.Length
			}
		}
		if mayHoldMirror {
			report.DiskFailed, report.DiskIsNew = report.DiskFailed || s.status().Failure != "", report.DiskIsNew || s.isNew()
		}
	}
	return report, nil
}

// compareWorth orders two replicas of one extent.
func compareWorth(a, b stream.ReplicaState) int {
	rank := func(r stream.ReplicaState) int {
		switch {
		case r.Damaged:
			return 0
		case !r.Sealed:
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Length, b.Length))
}

func (n *Node) copyExtent(request stream.CopyRequest) (rpc.None, error) {
	target, job, err := n.startCopy(request)
	if err != nil {
		return rpc.None{}, err
	}
	<-job.done
	for _, s := range n.stores() {
		if job.err == nil && s != target && target.table.has(request.Extent.ID) {
			s.table.discard(request.Extent.ID)
		}
	}
	return rpc.None{}, job.err
}

// startCopy joins a copy that is under way, if there is one.
func (n *Node) startCopy(request stream.CopyRequest) (*store, *copyJob, error) {
	n.placing.Lock()
	defer n.placing.Unlock()
	target := n.place(purpose{kind: request.Extent.Kind, hard: request.Hard})
	for _, s := range n.stores() {
		if s.copier.copying(request.Extent.ID) && s.status().Failure == "" {
			target = s
		}
	}
	if err := n.obey(request.Manager); err != nil {
		return nil, nil, err
	}
	if target.hard != request.Hard { // The manager records the class that it has asked for.
		return nil, nil, rpc.Errorf(rpc.Unavailable, "extent %d cannot be copied to that class of disk at present", request.Extent.ID)
	}
	job, err := target.startCopy(request)
	return target, job, err
}
