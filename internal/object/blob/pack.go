package blob

import (
	"context"
	"log/slog"
	"strings"
	"sync"

	"strake/internal/partition"
)

// Each append is a piece of its own, which costs a reader one trip to an extent node. So runs of small
// pieces are rewritten as one, in the background. That changes nothing that a client can see.

const (
	// After every packEvery appends those are packed. After every repackEvery, so is all that is still small within packWindowBytes of the end.
	packEvery, repackEvery = 64, 1024
	packWindowBytes        = 4 << 20

	smallPieceBytes = 32 << 10

	// The bounds of one run.
	minRunPieces, maxRunPieces = 4, 256
	maxRunBytes                = 512 << 10

	packers, maxWaitingPacks = 8, 1024
)

// Packer packs the append blobs that one front-end writes to. A pack that is lost costs readers only time.
type Packer struct {
	log     *slog.Logger
	waiting chan packJob
}

type packJob struct {
	ref  Ref
	upTo packExtent
}

// NewPacker returns one that has yet to be run.
func NewPacker(log *slog.Logger) *Packer { return &Packer{log, make(chan packJob, maxWaitingPacks)} }

// Notice is shown each append that has succeeded. It never waits, and may be called on nil.
func (p *Packer) Notice(r Ref, appended Receipt) {
	if p == nil || appended.Blocks%packEvery != 0 {
		return
	}
	in := Container{Catalog: r.Container.Catalog, Account: strings.Clone(r.Container.Account), Name: strings.Clone(r.Container.Name)}
	select {
	case p.waiting <- packJob{Ref{Container: in, Name: strings.Clone(r.Name)}, packExtent{appended.Size, appended.Blocks%repackEvery == 0}}:
	default:
	}
}

// Run works until ctx ends.
func (p *Packer) Run(ctx context.Context) {
	var running sync.WaitGroup
	for range packers {
		running.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-ctx.Done():
				case job := <-p.waiting:
					if err := job.run(ctx); isFailure(err) {
						p.log.Debug("cannot pack an append blob at present", "error", err)
					}
				}
			}
		})
	}
	running.Wait()
}

func (j packJob) run(ctx context.Context) error {
	var plan packPlan
	err := j.ref.call(ctx, planPackCommand, &j.upTo, nil, &plan)
	for i := 0; i < len(plan) && err == nil; i++ {
		err = j.ref.WithoutWaiting().call(ctx, packCommand, &plan[i], nil, &none{})
	}
	return err
}

// packExtent says which of a blob's pieces are to be packed.
type packExtent struct {
	end   int64
	again bool // Also those from before the last packEvery.
}

func (e *packExtent) code(c *codec) {
	number(c, &e.end)
	c.flag(&e.again)
}

// pieceRun is adjacent pieces. Within one layout, the bytes at an offset of an append blob never change.
type pieceRun struct {
	layoutID Ticks
	pieces   []Piece
}

func (r *pieceRun) code(c *codec) {
	number(c, &r.layoutID)
	list(c, &r.pieces, (*Piece).code)
}

type packPlan []pieceRun

func (p *packPlan) code(c *codec) { list(c, (*[]pieceRun)(p), (*pieceRun).code) }

var planPackCommand = define(partition.Command{Op: 0x67, Name: "blob.plan-pack", Effect: partition.Reads, Bulk: true}, planPack)

func planPack(b *rows, e *packExtent) (plan packPlan, err error) {
	h, err := b.head(0)
	if err != nil || h.Type != AppendBlob {
		return nil, err
	}
	pieces, err := b.layouts.pieces(h, max(0, e.end-packWindowBytes), e.end)
	if !e.again {
		pieces = pieces[max(0, len(pieces)-packEvery):]
	}
	for len(pieces) > 0 {
		n := 0
		for n < min(len(pieces), maxRunPieces) && pieces[n].isWorthPacking() && pieces[n].Offset-pieces[0].Offset < maxRunBytes {
			n++
		}
		if n >= minRunPieces {
			plan = append(plan, pieceRun{h.id, pieces[:n]})
		}
		pieces = pieces[max(1, n):]
	}
	return plan, err
}

func (p Piece) isWorthPacking() bool { return p.Length < smallPieceBytes && !p.isLost() }

var packCommand = define(partition.Command{Op: 0x6f, Name: "blob.pack", Effect: partition.Writes, Bulk: true}, pack)

func pack(b *rows, run *pieceRun) (_ none, err error) {
	within := Range{run.pieces[0].Offset, sizeOf(run.pieces)}
	if b.body, err = Gather(run.pieces, within, b.tx.ReadBlob); err != nil {
		return none{}, err
	}
	packed, err := b.storeBody(&Body{Uploaded: within.From})
	if err != nil {
		return none{}, err
	}
	b.lock()
	h, err := b.head(0)
	if err != nil || h.id != run.layoutID {
		return none{}, err
	}
	if shared, err := b.layouts.neededByOthers(&h.layout, b.layouts.ownerKey(&h.layout)); err != nil || within.From < shared {
		return none{}, err
	}
	err = b.layouts.splice(&h.layout, within.From, within.To, packed)
	b.save(h)
	return none{}, err
}
