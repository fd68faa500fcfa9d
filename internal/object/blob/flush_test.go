package blob

import (
	"strings"
	"testing"

	"strake/test/must"
)

// flushSome appends single bytes to a file whose name makes each row long, and flushes the first of them.
func flushSome(t *testing.T, flushed, retained int64) (*fixture, error) {
	f := newFixture(t)
	f.ref.Name = strings.Repeat("\U0001F69A", 1000)
	f.ok(f.put(Creation{Type: BlockBlob}))
	for position := range flushed + retained {
		f.ok(f.ref.AppendToFile(t.Context(), &FileAppend{Position: position, Body: Body{Last: []byte{"ab"[position%2]}}}))
	}
	return f, failure(f.ref.Flush(t.Context(), &Flush{Length: flushed, Retain: true}))
}

func TestAFlushOfVeryManyAppendsRetainsAFewOthers(t *testing.T) {
	f, err := flushSome(t, 2200, 4)
	f.ok(nil, err)
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: 2204}))
	if got := f.contentOf(f.ref); got != strings.Repeat("ab", 1102) {
		t.Errorf("the file holds %q", got)
	}
}

func TestAFlushOfVeryManyAppendsRetainsAsManyOthers(t *testing.T) {
	f, err := flushSome(t, 2200, 4400)
	f.ok(nil, err)
	f.refused(f.ref.PutBlock(t.Context(), PositionID(7), Body{Last: []byte("x")}, Conditions{}), errBlockIDLength)
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: 4400, Retain: true}))
	f.ok(f.ref.AppendToFile(t.Context(), &FileAppend{Position: 6600, Body: Body{Last: []byte("ab")}}))
	if n := len(must.Get(f.ref.BlockList(t.Context(), 0, Uncommitted, Conditions{})).Uncommitted); n != 2201 {
		t.Errorf("%d appends are left", n)
	}
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: 6602}))
	if got := f.contentOf(f.ref); got != strings.Repeat("ab", 3301) {
		t.Errorf("the file holds %q", got)
	}
}

func (f *fixture) appendAt(position int64, text string) error {
	return failure(f.ref.AppendToFile(f.Context(), &FileAppend{Position: position, Body: Body{Last: []byte(text)}}))
}

// newCopyOfBlocks makes a blob of one-byte blocks, none of which was an append.
func newCopyOfBlocks(t *testing.T, blocks int64) *fixture {
	f := newFixture(t)
	var parts []Part
	for i := range blocks {
		parts = append(parts, Part{Range{i, i + 1}, PositionID(i)})
	}
	f.ok(PutPartedCopy(t.Context(), f.ref, Properties{Type: BlockBlob}, Body{Last: make([]byte, blocks)}, parts, Conditions{}))
	return f
}

func TestBlocksThatWereNotAppendedCountAgainstAFilesLimit(t *testing.T) {
	f := newCopyOfBlocks(t, MaxBlocks-1)
	f.ok(nil, f.appendAt(MaxBlocks-1, "a"))
	f.refused(f.appendAt(MaxBlocks, "b"), errTooManyBlocks)
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: MaxBlocks}))
	f.refused(f.appendAt(MaxBlocks, "b"), errTooManyBlocks)
	f.refused(failure(f.ref.AppendToFile(t.Context(), &FileAppend{ThenFlush: true, Position: MaxBlocks, Body: some()})), errTooManyBlocks)
}

func TestAppendsBeyondGapsCanBeFlushedAtAFilesLimit(t *testing.T) {
	const size = MaxBlocks - 2
	f := newCopyOfBlocks(t, size)
	f.ok(nil, f.appendAt(size+2, "c"))
	f.ok(nil, f.appendAt(size+4, "e"))
	f.refused(f.appendAt(size, "a"), errTooManyBlocks)
	f.refused(f.appendAt(size+1, "b"), errTooManyBlocks)
	f.refused(f.appendAt(size, "abcd"), errTooManyBlocks)
	f.ok(nil, f.appendAt(size+3, "d"))
	f.ok(nil, f.appendAt(size, "ab"))
	f.refused(f.appendAt(size+5, "f"), errTooManyBlocks)
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: size + 4, Retain: true}))
	f.ok(f.ref.Flush(t.Context(), &Flush{Length: size + 5}))
	blocks := must.Get(f.ref.BlockList(t.Context(), 0, Committed, Conditions{})).Committed
	if got := f.contentOf(f.ref)[size:]; got != "abcde" || len(blocks) != MaxBlocks {
		t.Errorf("the file ends in %q, and has %d blocks", got, len(blocks))
	}
}

func TestFlushesPastAFilesLimitRetainEveryLaterAppend(t *testing.T) {
	const size = MaxBlocks - 4
	f := newCopyOfBlocks(t, size)
	for _, i := range []int64{1, 3, 5, 7, 0, 2, 4} {
		f.ok(nil, f.appendAt(size+i, "01234567"[i:i+1]))
	}
	both := &FileAppend{ThenFlush: true, Flush: Flush{Retain: true}, Position: size + 6, Body: Body{Last: []byte("6")}}
	f.refused(failure(f.ref.AppendToFile(t.Context(), both)), errTooManyBlocks) // Its repeat could not be recognised.
	f.ok(nil, f.appendAt(size+6, "6"))
	for _, length := range []int64{5, 7, 8} {
		f.ok(f.ref.Flush(t.Context(), &Flush{Length: size + length, Retain: true}))
	}
	if got := f.contentOf(f.ref)[size:]; got != "01234567" {
		t.Errorf("the file ends in %q", got)
	}
}
