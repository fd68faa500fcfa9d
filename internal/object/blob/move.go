package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// A part of a blob has at most about maxPartPieces, and fewer if their rows could take more than maxPartBytes.
	maxPartBytes = partition.MaxWriteBytes / 2

	// pieceRowBytes is more than a piece's row takes, besides the blob's name.
	pieceRowBytes = 512
)

// Movable is what a rename takes with it, or a part of that if the blob has too many pieces for one command.
// Its pieces are the blob's, and then those of its uncommitted blocks.
type Movable struct {
	Content
	committed int    // How many of the pieces.
	staging   []byte // It changes whenever the uncommitted blocks do.

	StagedAt Ticks  // The run time at which the latest of those was put.
	CameBy   string // The delivery in the blob's own Origin, which does not move.
	Next     *Place // Where the next part starts, or nil if there is none.
}

// Place is where a part starts. The zero Place is the start of the blob.
type Place struct {
	offset  int64  // In the content. At its end, the uncommitted blocks follow.
	blockID []byte // The first of those.
}

func (p *Place) code(c *codec) {
	number(c, &p.offset)
	c.bytes(&p.blockID)
}

func (m *Movable) code(c *codec) {
	m.Content.code(c)
	number(c, &m.committed)
	c.bytes(&m.staging)
	more := m.Next != nil
	c.flag(&more)
	if more && c.decoding {
		m.Next = new(Place)
	}
	if more {
		m.Next.code(c)
	}
	if m.StagedAt != 0 || m.CameBy != "" || c.decoding && c.in.Len() > 0 {
		number(c, &m.StagedAt)
		text(c, &m.CameBy)
	}
}

func (m *Movable) copied(to Ref) copied {
	return copied{m.Pieces[:m.committed], m.Pieces[m.committed:], to.carriedID}
}

// DropPieces leaves only what describes the whole blob, and Next. It copies those, since they would keep the whole reply in memory.
func (m *Movable) DropPieces() error {
	m.Pieces, m.Extents, m.committed = nil, nil, 0
	rest := encode(m)
	*m = Movable{}
	_, err := decode(rest, m)
	return err
}

// Delivery is a digest of both a blob's names and of its state, with its uncommitted blocks.
// A blob that has it in its Origin was made of just that, so a rename that finds it there has only to delete the source.
type Delivery struct {
	Digest  string
	Format7 string // As a rename stored it that began at format 7 or earlier.
	other   string // As it is stored at format 10 if the cluster has an earlier one, and else at format 9.
}

// Is reports whether a digest is that delivery's.
func (d Delivery) Is(digest string) bool {
	return digest == d.Digest || digest == d.Format7 || digest == d.other
}

// DeliveryTo is the same for every part. The displacement is that of the rename's record, if a restore has stored that.
func (m *Movable) DeliveryTo(from, to Ref, d Displacement) Delivery {
	p := m.Properties
	p.Lease = Lease{} // It does not move.
	digest := func(source, destination string) string {
		var c codec
		for _, name := range []string{source, from.Name, destination, to.Name} {
			text(&c, &name)
		}
		p.code(&c)
		sum := sha256.Sum256(append(c.out, m.staging...))
		return string(sum[:])
	}
	p.modifiedOffset += d.Shift
	p.Immutability.ends.shift(-d.Shift)
	format7 := digest(cmp.Or(d.Source, from.Container.Name), cmp.Or(d.Destination, to.Container.Name))

	// The digest leaves out what a restore may change.
	p.modifiedOffset, p.Immutability.ends = 0, 0
	format9 := digest("", "")

	// From format 10 it also leaves out what a rule may change. A client's change of tier shows in ChangedAt.
	tierless := format9
	if p.Tier != "" || p.TierChanged != 0 {
		p.Tier, p.TierChanged = "", 0
		tierless = digest("", "")
	}
	if to.Container.Format.AtLeast(format.V10) {
		return Delivery{tierless, format7, format9}
	}
	return Delivery{format9, format7, tierless}
}

// Delivering returns a Ref whose Put gives the new blob's Origin that delivery.
func (r Ref) Delivering(delivery string) Ref {
	r.delivery = delivery
	return r
}

// Delivered returns the delivery in the blob's Origin, unless the blob has been written since.
func (p *Properties) Delivered() string {
	if p.Modified != p.Created {
		return ""
	}
	return p.Origin.Delivery
}

// ErrPaused means that a backup's pause of moves has lasted for longer than Movable waits.
var ErrPaused = rpc.Errorf(rpc.Unavailable, "a backup has paused renames")

// MoveOptions say what Movable is to return.
type MoveOptions struct {
	Conditions Conditions
	To         Ref // The destination, whose name decides how much one command can store there.
	From       Place

	// Until, if it is set, is when Movable stops waiting for a backup. Otherwise it outlasts a pause that is not renewed.
	Until time.Time
}

// Movable locates a part of the blob, or returns the refusal that deleting it alone would get. It waits while a backup has paused moves.
func (r Ref) Movable(ctx context.Context, options MoveOptions) (*Movable, error) {
	const poll = 50 * time.Millisecond
	if options.Until.IsZero() {
		options.Until = time.Now().Add(partition.MovePause + time.Second)
	}
	for {
		m, err := r.askMovable(ctx, &options)
		if refusal, refused := errors.AsType[*partition.Refusal](err); !refused || refusal.Code != partition.MovesPaused {
			return m, err
		}
		if time.Now().After(options.Until) || wait.Sleep(ctx, poll) != nil {
			return m, ErrPaused
		}
	}
}

func (r Ref) askMovable(ctx context.Context, options *MoveOptions) (*Movable, error) {
	nameBytes := len(keys.AppendEscaped(nil, options.To.Name))
	args := &movableArgs{options.Conditions, options.From, min(maxPartPieces, maxPartBytes/(nameBytes+pieceRowBytes))}
	m := new(Movable)
	return m, r.call(ctx, movableCommand, args, nil, m)
}

type movableArgs struct {
	Conditions
	from  Place
	limit int // Of pieces. A segment or a block is never divided, and may pass it.
}

func (a *movableArgs) code(c *codec) {
	a.Conditions.code(c)
	a.from.code(c)
	number(c, &a.limit)
}

var movableCommand = define(partition.Command{
	Op: 0x6e, Name: "blob.movable", Effect: partition.Reads, Bulk: true, BeginsMove: true, Footprint: partition.Times(pieceGrowth),
}, movable)

func movable(b *rows, a *movableArgs) (m Movable, err error) {
	h, err := b.deletable(&a.Conditions)
	if err != nil {
		return m, err
	}
	s, err := b.stages.stage()
	if err != nil {
		return m, err
	}
	pieces, reached, err := b.layouts.somePieces(h, a.from.offset, h.Size, a.limit)
	if err != nil {
		return m, err
	}
	m.Status, m.Pieces, m.staging = Status{h.Properties, b.run}, withoutCleared(pieces), encode(&s)
	m.committed, m.Origin.Delivery, m.NoFile = len(m.Pieces), "", false
	m.CameBy = h.Origin.Delivery
	if reached < h.Size {
		m.Next = &Place{offset: reached}
	} else if err := b.stages.addStaged(&m, s, a); err != nil {
		return m, err
	}
	m.Extents = b.tx.Locate(spansOf(m.Pieces))
	if s.blocks > 0 {
		var row partition.Row
		row, _, err = b.tx.Get(b.key(stageRow))
		m.StagedAt = TicksOf(row.ExpiresAt.Add(-stageLife))
	}
	return m, err
}

// addStaged fills a part with uncommitted blocks.
func (b *stages) addStaged(m *Movable, s stage, a *movableArgs) error {
	if s.blocks == 0 {
		return nil
	}
	cursor := b.tx.Scan(b.blockKeys(s, a.from.blockID))
	for cursor.Next() {
		pieces, err := currentBlock(cursor, &none{})
		if err := cmp.Or(err, b.reservePieces(len(pieces))); err != nil {
			return err
		}
		if pieces.hasUnknownEnd() && !b.mayStoreGaps() {
			continue
		}
		if len(m.Pieces) >= max(1, a.limit) {
			m.Next = &Place{offset: m.Size, blockID: pieces[0].blockID}
			return nil
		}
		m.Pieces = append(m.Pieces, pieces...)
	}
	return cursor.Err()
}

// Receive is Copy for a blob that is being moved here in one part.
func (r Ref) Receive(ctx context.Context, m *Movable, k Conditions) (Receipt, error) {
	if m.Next != nil {
		panic("blob: a part of a blob is taken for the whole")
	}
	return giving(r, m.Tags).write(ctx, copyCommand, &copyArgs{k, m.Properties, m.copied(r)}, nil)
}
