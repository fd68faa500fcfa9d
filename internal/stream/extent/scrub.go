package extent

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/disk"
	"strake/internal/stream"
)

const (
	// The rate says how often everything is read, and is no protection for the disk: the scheduler is that.
	scrubBytesPerSecond = 4 << 20
	scrubFileCostBytes  = 64 << 10 // What opening a replica counts as.
	scrubReadCostBytes  = 32 << 10 // The least that a read counts as. A retained log takes one for each append.
	firstScrubAfter     = 30 * time.Second
	restBetweenScrubs   = time.Minute

	// A log with more pieces than this is busy. Unless it has been retained it is about to be deleted,
	// and reading it would mean reading most of the journal.
	maxScrubbedPieces = 1024

	scrubFile      = "scrub"
	scrubSaveEvery = time.Minute
)

// scrubber finds damage on one disk. It reads every replica in the background (scrub.go), reads those
// that are suspected or marked (check.go), and looks for files that have vanished (file_check.go).
type scrubber struct {
	life  *lifecycle
	fs    disk.FS
	io    *replicaIO
	table *replicaTable

	suspects   chan *replica // The replicas that wait to be checked.
	scrubbedAt atomic.Int64  // When the last whole pass began, in Unix seconds.

	// table.mu guards this.
	checkedBytes int64
}

func newScrubber(life *lifecycle, fs disk.FS, io *replicaIO, table *replicaTable) *scrubber {
	return &scrubber{life: life, fs: fs, io: io, table: table, suspects: make(chan *replica, maxSuspects)}
}

// scrubProgress is kept on the disk, so that a pass outlasts restarts. Losing it costs only a fresh pass.
type scrubProgress struct {
	Next             stream.ExtentID
	Began, LastBegan int64 // When this pass and the last whole one began, in Unix seconds.
}

func scrubTime(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / scrubBytesPerSecond
}

// scrub reads every replica, slowly and for ever, to find damage before a reader does.
func (s *scrubber) scrub() {
	p := s.loadScrubProgress()
	s.scrubbedAt.Store(p.LastBegan)
	for rest := firstScrubAfter; s.life.sleep(rest); rest = restBetweenScrubs {
		if p.Next == 0 {
			p.Began = time.Now().Unix()
		}
		if !s.finishPass(p) {
			return
		}
		p = scrubProgress{LastBegan: p.Began}
		s.scrubbedAt.Store(p.LastBegan)
		s.saveScrubProgress(p)
	}
}

// finishPass reports false if the store has been closed.
func (s *scrubber) finishPass(p scrubProgress) bool {
	ids := s.table.ids()
	first, _ := slices.BinarySearch(ids, p.Next)
	savedAt := time.Now()
	for _, id := range ids[first:] {
		p.Next = id
		if time.Since(savedAt) > scrubSaveEvery {
			s.saveScrubProgress(p)
			savedAt = time.Now()
		}
		if s.worthScrubbing(p.Next) {
			_, _ = s.check(p.Next, admission.Scrub) // The next pass tries again.
			if !s.life.sleep(scrubTime(scrubFileCostBytes)) {
				return false
			}
		}
	}
	return true
}

func (s *scrubber) worthScrubbing(id stream.ExtentID) bool {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	r := s.table.replicas[id]
	return r != nil && r.length > 0 && !r.damaged && (len(r.pieces) <= maxScrubbedPieces || s.io.journal.IsRetained(r.pieces[0].place.Segment))
}

func (p scrubProgress) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, p)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

func (s *scrubber) loadScrubProgress() (p scrubProgress) {
	stored := p.encode()
	if file, err := s.fs.Open(scrubFile); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(stored, 0)
	}
	_, _ = binary.Decode(stored, binary.LittleEndian, &p) // The checksum tells.
	if !slices.Equal(stored, p.encode()) {
		return scrubProgress{}
	}
	return p
}

func (s *scrubber) saveScrubProgress(p scrubProgress) {
	if file, err := s.fs.Create(scrubFile); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(p.encode(), 0)
		_, _ = file.Sync(), s.fs.SyncDir(".")
	}
}
