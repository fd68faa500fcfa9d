package extent

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"strake/internal/disk"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
	"strake/internal/stream/extent/scheduler"
	"strake/internal/wait"
)

// Limits sizes the journal. Simulations shrink it, to reach its edges sooner.
type Limits struct {
	MinSegmentBytes, MaxSegmentBytes int64

	// Logs are moved from the journal to files when it is larger than
	// JournalBytes, or has held them for longer than JournalAge.
	JournalBytes int64
	JournalAge   time.Duration

	// A segment whose turn has come is retained instead, if sealed logs need more than this share of it.
	RetainedShare float64

	// ReserveBytes of the disk are left for the journal, which deletes need, and for a coordinator that shares it.
	ReserveBytes int64
}

var defaultLimits = Limits{
	MinSegmentBytes: 256 << 10, MaxSegmentBytes: 16 << 20, JournalBytes: 1 << 30, JournalAge: 30 * time.Second, ReserveBytes: 8 << 20,
	RetainedShare: 0.25,
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MinSegmentBytes: cmp.Or(l.MinSegmentBytes, defaultLimits.MinSegmentBytes),
		MaxSegmentBytes: cmp.Or(l.MaxSegmentBytes, defaultLimits.MaxSegmentBytes),
		JournalBytes:    cmp.Or(l.JournalBytes, defaultLimits.JournalBytes),
		JournalAge:      cmp.Or(l.JournalAge, defaultLimits.JournalAge),
		RetainedShare:   cmp.Or(l.RetainedShare, defaultLimits.RetainedShare),
		ReserveBytes:    cmp.Or(l.ReserveBytes, defaultLimits.ReserveBytes),
	}
}

// store is the replicas on one disk. It shares nothing with the node's other stores, so a disk that
// fails or hangs takes only its own replicas with it, and a disk is complete in itself.
//
// A store takes the appends (append.go) and the manager's commands (commands.go), and otherwise only
// connects its parts. Each part owns its fields, and none refers back to the store.
type store struct {
	node     *Config
	name     string
	volume   uint64
	opening  uint64 // A random number, which is new each time that a disk is opened.
	hard     bool
	forLogs  atomic.Bool
	stuck    bool        // The store stands in for a disk that is still being opened.
	unlisted atomic.Bool // It is to be emptied (leaving.go),
	leaving  atomic.Bool // and that is under way.
	limits   Limits
	log      *slog.Logger

	fs        *disk.Watched
	files     *fileCache
	scheduler *scheduler.Scheduler
	life      *lifecycle    // Ends the goroutines.
	health    *diskHealth   // Says whether the disk is in service.
	table     *replicaTable // Has the replicas, and the lock that guards them.
	space     *diskSpace    // Shares out the free capacity.

	// These are made once recovery has opened the journal.
	journal       *journal.Journal
	io            *replicaIO     // Reads and writes replicas through the scheduler.
	journalWriter *journalWriter // Writes the appends to logs, and the notes.
	fileWriter    *fileWriter    // Writes the appends to rows and blobs.
	reader        *reader        // Answers reads.
	scrubber      *scrubber      // Finds damage.
	reclaimer     *reclaimer     // Frees journal segments and files.
	copier        *copier        // Copies replicas from other nodes.

	nodeList        atomic.Pointer[nodeList] // The node list that the disk should have.
	nodeListChanged wait.Signal
	savingNodeList  wait.Slots // Has one, which is held to change savedFetch.
	savedFetch      atomic.Uint64

	keepingDateBound wait.Slots // Has one, which is held to use that file.
}

// openStore recovers what a disk holds. The store makes progress once it is started.
// With an error, it returns an empty store that has failed.
func openStore(node *Config, d Disk) (*store, error) {
	return openWatched(node, d, func(*disk.Watched) {})
}

// openWatched begins again for a while if descriptors run short, since a disk that has failed waits for an operator.
func openWatched(node *Config, d Disk, watch func(*disk.Watched)) (*store, error) {
	const pause, tries = time.Second, 60
	for try := 1; ; try++ {
		s, err := newStore(node, d), d.Err
		watch(s.fs)
		if err == nil {
			err = s.recoverState()
		}
		if err == nil {
			return s, nil
		} else if d.Err != nil || !disk.IsShortage(err) || try == tries {
			s.abandonRecovery(err)
			return s, fmt.Errorf("%s: %w", s.name, err)
		}
		s.log.Warn("could not open the disk, and will try again", "error", err)
		s.life.cancel()
		s.files.close()
		time.Sleep(pause)
	}
}

func newStore(node *Config, d Disk) *store {
	s := &store{
		node:            node,
		name:            d.Name,
		volume:          d.Volume,
		hard:            d.Hard,
		opening:         rand.Uint64(),
		limits:          node.Limits.withDefaults(),
		log:             node.Log.With("disk", d.Name),
		fs:              disk.Watch(d.FS),
		scheduler:       scheduler.New(),
		life:            newLifecycle(),
		nodeListChanged: wait.NewSignal(),
		savingNodeList:  wait.NewSlots(1),

		keepingDateBound: wait.NewSlots(1),
	}
	if d.Hard {
		s.scheduler = scheduler.ForHardDisk()
	}
	s.forLogs.Store(d.ForLogs)
	s.files = newFileCache(s.fs, len(node.Disks))
	s.health = &diskHealth{nodeID: node.Self.ID, log: s.log, pacer: node.pacer}
	s.table = newReplicaTable(s.log, node.LogCacheBytes) // Logs go to one disk at a time, so each may have the whole cache.
	s.space = &diskSpace{fs: s.fs, limits: s.limits, table: s.table}
	return s
}

// recoverState rebuilds the store's state from its disk.
func (s *store) recoverState() error {
	rec := recovery{fs: s.fs, files: s.files, table: s.table, health: s.health, log: s.log}
	opened, err := rec.run(journal.Config{FS: s.fs, Opening: s.opening, MinSegmentBytes: s.limits.MinSegmentBytes, MaxSegmentBytes: s.limits.MaxSegmentBytes})
	if err != nil {
		return err
	}
	s.connect(opened)
	s.journalWriter.prepareSegments()
	return nil
}

// connect makes the parts that need the journal.
func (s *store) connect(j *journal.Journal) {
	s.journal = j
	s.io = &replicaIO{life: s.life, files: s.files, journal: j, scheduler: s.scheduler, table: s.table, health: s.health}
	s.journalWriter = newJournalWriter(s.node.loops(), j, s.scheduler, s.table, s.health, s.space, s.log)
	s.fileWriter = &fileWriter{life: s.life, io: s.io, table: s.table, space: s.space, journal: s.journalWriter}
	s.scrubber = newScrubber(s.life, s.fs, s.io, s.table)
	s.reader = newReader(s.life, s.io, s.table, s.scrubber.queueCheck)
	if s.hard {
		s.reader.sequential = newSequentialReads()
	}
	s.reclaimer = &reclaimer{
		life: s.life, fs: s.fs, io: s.io, writer: s.journalWriter, table: s.table, health: s.health, space: s.space, limits: s.limits, log: s.log,
	}
	s.copier = &copier{
		self: s.node.Self.ID, endpoint: s.node.Endpoint, window: s.node.Window, life: s.life, fs: s.fs, io: s.io, table: s.table, health: s.health, space: s.space, log: s.log,
		slots: wait.NewSlots(maxRunningCopies), jobs: map[stream.ExtentID]*copyJob{}, onEncoded: s.node.OnEncoded, nodeStats: s.node.stats,
		repairPace: &repairPace{stats: s.node.stats},
	}
}

// abandonRecovery leaves an empty store that has failed.
func (s *store) abandonRecovery(cause error) {
	s.health.fail(cause)
	s.connect(new(journal.Journal))
	s.table.fileBytes = 0
	clear(s.table.replicas)
	clear(s.table.damaged)
	s.stop()
	s.files.close()
}

func (s *store) start() {
	if s.life.ended() {
		return
	}
	s.life.running.Go(s.journalWriter.run)
	s.life.running.Go(func() { s.journalWriter.maintain(s.life.ctx) })
	s.life.running.Go(s.reclaimer.reclaimJournal)
	s.life.running.Go(s.reclaimer.removeGarbage)
	s.life.running.Go(s.scrubber.checkSuspects)
	s.life.running.Go(s.scrubber.rereadMarked)
	s.life.running.Go(s.scrubber.scrub)
	s.life.running.Go(s.scrubber.checkFilesExist)
	s.life.running.Go(s.keepNodeList)
	s.life.running.Go(s.probe)
	s.life.running.Go(s.watchForHangs)
}

// stop refuses new work, and has the rest end.
func (s *store) stop() {
	s.table.mu.Lock()
	s.health.close()
	s.journalWriter.wakeLocked()
	s.table.mu.Unlock()
	s.reader.stop()
	s.life.cancel()
}

// close follows stop.
func (s *store) close() {
	s.life.running.Wait()
	s.files.close()
	s.journal.Close()
}
