// Package manager is the stream manager. It records which extents each set
// lists and where their replicas are, chooses sealed lengths, and keeps every
// extent on three nodes in three racks, or in fragments that have a rack each (convert.go). It moves old blobs to hard disks (demote.go). No read or append passes through it.
//
// All state is in memory (metadata.go) under one lock (leadership.go), and each change is submitted to the
// term under that lock. What can be learned again from the nodes (who is up,
// which replicas are bad, what is being copied) is not stored, so a new term
// resumes any seal, repair or deletion by noticing that it is needed.
//
// The safety of the layer rests on acquire.go, fence.go, sealrule.go and seal.go.
// The rest places replicas (placer.go), mends them (repair.go), deletes them (garbage.go), and
// brings each node into line with the record (settle.go, inventory.go).
//
// Invariants:
//  1. No answer and no command rests on a change that is not yet durable. Commands, and answers that
//     writes will depend on, also wait until the change is in the mirror (mirrored.go).
//     Only a takeover's fences, which are always safe, and a preview, which is checked later, do not wait.
//  2. An extent ID is used once, even if its extent is never recorded.
//  3. A replica is recorded only after it exists, in a rack of its own.
//  4. A sealed length is recorded once.
//     Only a tail that has never been known to be on three replicas, and has no
//     copy within reach, is ever cut off afterwards.
//  5. A replica that holds anything is deleted only when a record says that its extent
//     was deleted, or when three others, or all its fragments, are known to be good. So is a fragment.
//     A missing record deletes nothing.
//  6. A node holding replicas that this cluster cannot have made gets no commands.
//  7. Work grows with what changes and with the number of nodes. Only a new
//     Standby, the inventories, Verify and DescribeEncryption go through all extents.
//  8. A command names its node. One that has been shut out never serves again.
//  9. A new node is given nothing until earlier members have stored a node list that names it (joining.go).
//  10. Fragments are recorded only once a node has proved them, and one that is made again or found only if it has the proved digest.
package manager

import (
	"cmp"
	"math/rand/v2"
	"time"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/stream"
	"strake/internal/wait"
)

const tickInterval = stream.HeartbeatInterval

// Manager is the stream manager of one term. It serves the owners of sets itself (acquire.go, allocate.go,
// commit.go, relink.go), and connects its parts. Each part owns its fields, and none refers back to the Manager.
type Manager struct {
	*leadership
	meta *metadata

	assessor   *assessor          // Follows the redundancy of each extent.
	tracker    *nodeTracker       // Follows the condition of each node.
	space      *spaceTracker      // Sums up the free capacity.
	placer     *placer            // Makes new extents on nodes.
	repairer   *repairer          // Copies replicas.
	fragments  *fragmentRepairer  // Mends and moves fragments.
	converter  *converter         // Turns replicas into fragments, and back.
	demoter    *demoter           // Has old blobs copied to hard disks.
	sealer     *sealer            // Fences and seals extents.
	collector  *collector         // Deletes the extents that no set lists.
	reconciler *reconciler        // Brings each node into line with the record.
	salvager   *salvager          // Seals by force, at an operator's word.
	verifier   *verifier          // Has every replica read, at an operator's word.
	usages     *usageTracker      // Adds up the live bytes of shared extents.
	publisher  *nodeListPublisher // Makes the node list that every node keeps.
	joins      *joinController    // Lets new nodes join.
	keys       *keyKeeper         // Rotates the data keys.
	dates      *dateKeeper        // Has the nodes keep the date bound.

	pulse         chan struct{}
	healthChanged wait.Signal
}

func newManager(config Config, meta *metadata) *Manager {
	l := &leadership{endpoint: config.Endpoint, shutOut: config.ShutOut, noMirror: config.NoMirror, log: config.Log}
	m := &Manager{leadership: l, meta: meta, pulse: make(chan struct{}), healthChanged: wait.NewSignal()}
	m.assessor = &assessor{meta: meta, onAssessed: m.queueWork, behind: wait.NewSignal()}
	m.tracker = newNodeTracker(l, meta, m.assessor, cmp.Or(config.Health, new(health.Detector)))
	m.space = &spaceTracker{leadership: l, meta: meta}
	m.placer = newPlacer(l, meta, m.space)
	m.repairer = newRepairer(l, meta, m.assessor)
	m.sealer = newSealer(l, meta, m.assessor, m.repairer)
	m.fragments = newFragmentRepairer(l, meta, m.assessor, m.repairer.copyEnded)
	m.converter = &converter{
		leadership: l, meta: meta, assessor: m.assessor, sealer: m.sealer, repairer: m.repairer, fragments: m.fragments,
		running: map[*extent]bool{}, setbacks: map[*extent]setback{},
	}
	m.demoter = &demoter{leadership: l, meta: meta, repairer: m.repairer, fragments: m.fragments, converter: m.converter}
	m.collector = newCollector(l, meta, m.forgetExtent)
	m.publisher = &nodeListPublisher{leadership: l, meta: meta}
	m.joins = &joinController{leadership: l, meta: meta, tracker: m.tracker, publisher: m.publisher, replaced: config.Replaced}
	m.reconciler = &reconciler{
		leadership: l, meta: meta, assessor: m.assessor, tracker: m.tracker, placer: m.placer, repairer: m.repairer, joins: m.joins,
		fragments: m.fragments, converter: m.converter, inventorySlots: wait.NewSlots(maxInventories),
	}
	m.salvager = &salvager{leadership: l, meta: meta, tracker: m.tracker, sealer: m.sealer, converter: m.converter, beforeLoss: config.BeforeLoss}
	m.verifier = &verifier{leadership: l, meta: meta, assessor: m.assessor, tracker: m.tracker}
	m.keys = &keyKeeper{leadership: l, meta: meta, masters: config.MasterKeys}
	m.dates = &dateKeeper{leadership: l, meta: meta, keptRows: config.KeptRows, turn: wait.NewSlots(1)}
	m.usages = &usageTracker{leadership: l, meta: meta, usage: map[*extent]map[stream.SetID]int64{}}
	return m
}

// queueWork follows each assessment of an extent.
func (m *Manager) queueWork(e *extent, replicas, fragments urgency) {
	if e.sealed {
		m.repairer.queueRepair(e, replicas)
		m.fragments.queueRepair(e, fragments)
	}
	m.sealer.noteAssessed(e)
}

// forgetExtent follows the deletion of an extent.
func (m *Manager) forgetExtent(e *extent) {
	m.sealer.forget(e)
	m.repairer.forget(e)
	delete(m.fragments.retryAt, e)
	delete(m.converter.setbacks, e)
	m.usages.forget(e)
}

// begin gives the manager its term, which uses no ID that an earlier one may have.
func (m *Manager) begin(term coordinator.Term) {
	m.term, m.random = term, rand.New(rand.NewPCG(uint64(term.Epoch()), 0))
	first := max(1, stream.ExtentID(term.Epoch().Resume(uint64(m.meta.ids.reserved))))
	m.meta.ids = idSource{first: first, next: first, reserved: first, durable: first}
}

// Term returns the manager's term, whose Sync also waits until the extent nodes have mirrored the changes.
func (m *Manager) Term() coordinator.Term { return m.term }

func (m *Manager) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	m.tracker.detector.Notify(m.healthChanged)
	for {
		select {
		case <-m.term.Context().Done():
			return
		case <-ticker.C:
			m.locked(m.tick)
		case <-m.pulse:
		case <-m.assessor.behind:
			m.locked(func() { m.assessor.assessBacklog(fragmentsPerStep) })
		case <-m.healthChanged:
			m.locked(m.tracker.reviewAll)
		case <-m.repairer.copyEnded:
			m.locked(m.startCopies)
			_ = wait.Sleep(m.term.Context(), copyPlanningPause) // The next turn sees the term's end.
		}
	}
}

func (m *Manager) tick() {
	m.now += tickInterval
	m.tracker.liveness.Tick()
	for _, n := range m.meta.nodes {
		m.tracker.review(n)
		m.reconciler.sendNextCommand(n)
	}
	m.publisher.takeNodeList()
	m.joins.retireReplaced()
	m.joins.startJoining()
	m.space.reviewSpace()
	m.collector.collectGarbage()
	m.collector.secureDrops()
	m.sealer.confirmTails()
	m.sealer.startSeals()
	m.repairer.tickRepair(len(m.fragments.copying) > 0)
	m.fragments.queueRetries()
	m.converter.endOverlaps()
	m.demoter.reviewRoom()
	m.startCopies()
	m.meta.audit()
}

// startCopies gives the nodes their work in order of need. Conversions yield to repair, unless that can do nothing:
// it may be waiting for the very space that they free.
func (m *Manager) startCopies() {
	m.fragments.lacksSpace = false
	m.fragments.startCopies(critical)
	waiting := m.repairer.startCopies()
	m.fragments.startCopies(pressing)
	m.fragments.startCopies(orderly)
	repairing := (waiting || m.fragments.isWaiting()) && len(m.repairer.copying)+len(m.fragments.copying) > 0
	if !waiting && !repairing {
		m.repairer.balance(m.fragments.balance)
	}
	if !repairing {
		m.converter.startConversions()
		m.demoter.startMoves()
	}
}

// Pulse returns once the manager's loop has come round, or its term has ended.
func (m *Manager) Pulse() {
	select {
	case m.pulse <- struct{}{}:
	case <-m.term.Context().Done():
	}
}
