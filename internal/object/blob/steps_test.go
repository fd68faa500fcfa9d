package blob

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/must"
)

// inPieces sends content as pieces of one byte.
func (f *fixture) inPieces(content []byte) Body {
	for at := range content {
		must.Succeed(f, f.upload(int64(at), string(content[at:at+1])))
	}
	return Body{UploadID: "id", Uploaded: int64(len(content))}
}

// largeBlock has about as many pieces as a block of 4,000 MiB. Each ID has its own length and bytes.
func largeBlock(id byte) []byte {
	content := make([]byte, 900+int(id))
	must.Get(rand.NewChaCha8([32]byte{id}).Read(content))
	return content
}

func (f *fixture) stageLarge(ids ...byte) {
	for _, id := range ids {
		must.Succeed(f, f.ref.PutBlock(f.Context(), []byte{id}, f.inPieces(largeBlock(id)), Conditions{}))
	}
}

// listOf repeats some IDs until the blob has more pieces than one command may gather.
func listOf(ids ...byte) (choices []BlockChoice) {
	for i := range 300 {
		choices = append(choices, BlockChoice{[]byte{ids[i%len(ids)]}, Latest})
	}
	return choices
}

func (f *fixture) expectLarge(snapshot Ticks, choices []BlockChoice) {
	f.Helper()
	var want, got []byte
	var blocks []Block
	for _, k := range choices {
		want, blocks = append(want, largeBlock(k.ID[0])...), append(blocks, Block{k.ID, int64(900 + int(k.ID[0]))})
	}
	list := must.Get(f.ref.BlockList(f.Context(), snapshot, Latest, Conditions{}))
	if !slices.EqualFunc(list.Committed, blocks, func(a, b Block) bool { return bytes.Equal(a.ID, b.ID) && a.Size == b.Size }) || list.Size != int64(len(want)) {
		f.Fatalf("it lists %d blocks of %d bytes, and not the %d of %d", len(list.Committed), list.Size, len(blocks), len(want))
	}
	for within := (Range{}); within.To < list.Size; {
		within = Range{within.To, min(within.To+100_000, list.Size)}
		got = append(got, must.Get(Gather(must.Get(LocatePart(f.Context(), f.ref, snapshot, within, Conditions{})).Pieces, within, f.store.ReadBlob))...)
	}
	if !bytes.Equal(got, want) {
		f.Fatal("it has other bytes")
	}
}

func TestAListOfVeryManyPiecesCommitsAndCanBeCommittedAgain(t *testing.T) {
	f := newFixture(t)
	f.stageLarge(1, 2, 3)
	first := listOf(1, 2, 3)
	f.ok(f.ref.PutBlockList(t.Context(), first, Attributes{}, Conditions{}))
	f.expectLarge(0, first)
	snapshot := must.Get(f.ref.Snapshot(t.Context(), nil, Conditions{})).Snapshot

	f.stageLarge(4, 5)
	if staged := must.Get(f.ref.BlockList(t.Context(), 0, Latest, Conditions{})).Uncommitted; len(staged) != 2 || staged[1].Size != 905 {
		t.Errorf("its uncommitted blocks are %v", staged)
	}
	if _, err := f.ref.PutBlockList(t.Context(), listOf(3, 9), Attributes{}, Conditions{}); refusalCode(err) != refusalCode(errBlockList) {
		t.Errorf("a list with an unknown block got %v", err)
	}
	second := listOf(3, 4, 1)
	f.ok(f.ref.PutBlockList(t.Context(), second, Attributes{}, Conditions{}))
	f.expectLarge(0, second)
	f.expectLarge(snapshot, first)

	f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
	f.expectRows(0)
}

func TestAnImportCommitsAListOfVeryManyPieces(t *testing.T) {
	f, private := newFixture(t), NewTransfer()
	must.Succeed(t, private.ImportBlock(t.Context(), f.ref, []byte{1}, f.inPieces(largeBlock(1))))
	f.ok(private.ImportBlockList(t.Context(), f.ref, listOf(1), Attributes{}, Conditions{}))
	f.expectLarge(0, listOf(1))
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{}))
	f.expectRows(0)
}

func TestTheStepsOfACommitMayBeRepeatedAndOvertaken(t *testing.T) {
	f := newFixture(t)
	must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{1}, f.inPieces(largeBlock(7)), Conditions{}))
	steps := 0
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		if command != assembleCommand {
			return reply, err
		}
		steps++
		if steps == 5 {
			f.stageLarge(1)
		} else if steps%2 == 0 {
			return nil, rpc.Errorf(rpc.Unknown, "the answer was lost")
		}
		return reply, err
	}
	f.ok(f.ref.PutBlockList(t.Context(), listOf(1), Attributes{}, Conditions{}))
	f.expectLarge(0, listOf(1))
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{}))
	f.expectRows(0)
}

// Release 0.8.0 dropped a lost piece from the row that it restored.
func TestAnUncommittedBlockThatLacksAPieceIsNotCommittedOrMoved(t *testing.T) {
	for lost := range 2 {
		f := newFixture(t)
		f.ok(f.put(Creation{Type: BlockBlob}))
		must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{1}, f.inPieces([]byte("one")), Conditions{}))
		must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{2}, f.inPieces([]byte("two")), Conditions{}))
		f.dropPieces(2, lost, lost+1)
		if _, err := f.ref.PutBlockList(t.Context(), []BlockChoice{{[]byte{2}, Latest}}, Attributes{}, Conditions{}); refusalCode(err) != refusalCode(errBlockList) {
			t.Fatalf("without piece %d, the commit got %v", lost, err)
		}
		if m := must.Get(f.ref.Movable(t.Context(), MoveOptions{})); lengthOf(slices.DeleteFunc(m.Pieces, Piece.isLost)) != 3 {
			t.Errorf("without piece %d, a rename takes %d bytes", lost, lengthOf(m.Pieces))
		}
	}
}

func TestPartsKeepEveryPieceWhole(t *testing.T) {
	var all, got []Piece
	for at := int64(0); at < 3*firstPartBytes; at += ChunkBytes - 1 {
		all = append(all, Piece{Offset: at, Length: ChunkBytes - 1, Span: stream.Span{Extent: 1, Length: ChunkBytes - 1}})
	}
	for parts := (Parts{Left: Range{0, sizeOf(all)}}); parts.Left.Len() > 0; {
		got = append(got, must.Get(parts.NextWhole(func(within Range) (*Content, error) {
			if within.Len() > firstPartBytes/2 {
				return nil, errTooFragmented
			}
			return &Content{Range: within, Pieces: appendWithin(nil, all, within.From, within.To)}, nil
		})).Pieces...)
	}
	if !slices.EqualFunc(all, got, sameBytes) {
		t.Errorf("%d pieces became %d", len(all), len(got))
	}
}

func TestPartsSuitPiecesOfAnyLength(t *testing.T) {
	const mostPieces, size = 50, 1 << 40
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all, got []Piece
		for range 8 {
			length := int64(1) << random.IntN(23)
			for range random.IntN(3 * mostPieces) {
				all = append(all, Piece{Offset: sizeOf(all), Length: length, Span: stream.Span{Extent: 1, Length: length}})
			}
		}
		reads := 0
		for parts := (Parts{Left: Range{0, size}}); parts.Left.Len() > 0; {
			got = append(got, must.Get(parts.NextWhole(func(within Range) (*Content, error) {
				pieces := appendWithin(nil, all, within.From, within.To)
				if reads++; len(pieces) > mostPieces {
					return nil, errTooFragmented
				}
				return &Content{Range: within, Pieces: pieces}, nil
			})).Pieces...)
		}
		if !slices.EqualFunc(all, got, sameBytes) || reads > 400 {
			t.Errorf("seed %d: %d pieces became %d, in %d reads", seed, len(all), len(got), reads)
		}
	}
}
