package journal

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"strake/internal/disk"
	"strake/internal/wait"
)

var OldZeros func() bool

// Entry is a record found at start. Its Data is valid only during the call.
type Entry struct {
	Record
	Place   Place
	Spoiled bool // The data failed its checksum and is nil; the other fields are good.
}

// Replayer is told what a journal holds, in the order it was written.
type Replayer interface {
	Replay(Entry)

	// Retained reports a piece that was needed when its segment was retained.
	Retained(Piece)

	// Lost means that durable records are missing here, and nothing says what they were.
	Lost()
}

// Open replays the journal, whatever state its files are in. It takes no batch
// until Tend has made a segment ready, which Tend refuses to do if there is something Unread.
func Open(config Config, replayer Replayer) (*Journal, error) {
	if err := config.FS.MakeDir(dir); err != nil {
		return nil, err
	}
	files, err := config.FS.List(dir)
	if err != nil {
		return nil, err
	}
	j := &Journal{config: config, needsTending: wait.NewSignal(), rolledAt: time.Now(), segmentBytes: config.MinSegmentBytes, retained: map[uint64]*segment{}}
	j.syncCostBytes = firstSyncCostBytes
	if disk.KeepsNoJournal(config.FS) && !OldZeros() {
		j.syncCostBytes = unjournaledSyncCostBytes
	}
	r := replay{to: replayer}
	for _, file := range files {
		if err := j.recoverSegment(file, &r); err != nil {
			j.Close()
			return nil, fmt.Errorf("%s: %w", path.Join(dir, file.Name), err)
		}
	}
	j.nextBatch, j.unread = r.next, r.unread
	if len(j.filled) > 0 {
		// A killed process may have left its last batch in the page cache. If the
		// disk cannot sync, the first write will say so.
		_ = j.filled[len(j.filled)-1].reader.Sync()
	}
	return j, nil
}

// Unread says why Open could not read some segment, if it could not. The replayer was told that
// records are Lost, but they may be there the next time, so such a journal is only for reading.
func (j *Journal) Unread() error { return j.unread }

func (j *Journal) recoverSegment(file disk.Entry, r *replay) (err error) {
	s := &segment{name: path.Join(dir, file.Name), size: file.Size / disk.PageBytes * disk.PageBytes, filledAt: time.Now()}
	if _, err := fmt.Sscanf(file.Name, nameLayout, &s.number, &s.stamp); err != nil {
		return nil // Not ours.
	}
	s.number = max(s.number, j.nextSegment) // Two share a number if an old disk was copied over a newer.
	j.nextSegment = s.number + 1
	if err = file.Err; err == nil {
		s.reader, err = j.config.FS.Open(s.name)
	}
	if err != nil {
		return r.skip(s, err)
	}
	if strings.HasSuffix(file.Name, retainedSuffix) {
		j.retained[s.number] = s
		return r.readIndex(s, file.Size)
	}
	found, err := r.segment(s, file.Size)
	if found {
		j.filled = append(j.filled, s)
	} else {
		j.released = append(j.released, s)
	}
	return err
}

// replay tells torn batches from corrupt ones by the numbers that follow them.
type replay struct {
	to      Replayer
	started bool
	next    uint64 // The number that the next batch should have.
	unread  error

	// The last batch, if it was flawed and nothing yet shows that it was acknowledged.
	suspect     bool
	salvage     []Entry
	salvagedAll bool
}

// skip goes on without the rest of a segment that the disk will not give. Any other error ends the replay.
func (r *replay) skip(s *segment, cause error) error {
	if !disk.IsFault(cause) {
		return cause
	}
	r.to.Lost()
	r.unread = cmp.Or(r.unread, fmt.Errorf("%s cannot be read: %w", s.name, cause))
	return nil
}

// segment looks for a batch at every page, since damage may hide where one ends.
func (r *replay) segment(s *segment, size int64) (found bool, err error) {
	in := bufio.NewReaderSize(io.NewSectionReader(s.reader, 0, size), max(batchHeaderBytes, int(min(size, maxRunBytes))))
	var stored []byte
	for at := int64(0); at < size; at += int64(len(stored)) {
		page, err := in.Peek(int(min(batchHeaderBytes, size-at)))
		if err != nil {
			return true, r.skip(s, err)
		}
		header, ok, err := parseBatchHeader(page, address(s.stamp, at))
		if err != nil {
			return found, err
		}
		length := int(min(int64(padded(max(1, header.size))), size-at))
		stored = slices.Grow(stored[:0], length)[:length]
		if _, err := io.ReadFull(in, stored); err != nil {
			return true, r.skip(s, err)
		}
		if ok {
			found = true
			entries, all := parseRecords(header, stored, Place{Segment: s.number, At: at})
			r.batch(header.number, entries, all)
		}
	}
	return found, nil
}

func (r *replay) batch(number uint64, entries []Entry, all bool) {
	if r.suspect && number > r.next {
		r.apply(r.salvage, r.salvagedAll)
		r.next++
	}
	if r.started && number > r.next {
		r.to.Lost()
	}
	r.started, r.next = true, max(r.next, number)
	r.suspect = !all || slices.ContainsFunc(entries, func(e Entry) bool { return e.Spoiled })
	if !r.suspect {
		r.apply(entries, true)
		r.next = max(r.next, number+1)
		return
	}
	for i := range entries {
		entries[i].Data = slices.Clone(entries[i].Data)
	}
	r.salvage, r.salvagedAll = entries, all
}

func (r *replay) apply(entries []Entry, all bool) {
	for _, entry := range entries {
		r.to.Replay(entry)
	}
	if !all {
		r.to.Lost()
	}
}
