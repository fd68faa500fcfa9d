package compress

import "github.com/klauspost/compress/huff0"

const (
	// Building a code costs as much as coding 5 KiB with it, so a piece of ownCodeBytes can afford its own.
	ownCodeBytes = 16 << 10

	// A series counts the bytes of one piece in sampledOneIn, and builds its code anew after codeLife pieces. At first it does both more often.
	sampledOneIn, codeLife = 8, 128

	// A code is built from a text of about this length, in which each byte is as common as it has lately been, and none is missing.
	modelBytes = 8 << 10
)

// Series packs pieces that are alike, such as the batches of one log, with a code that it keeps from one to the next.
// Each piece still carries that code, and is unpacked by itself. The zero Series is ready for one goroutine at a time.
type Series struct{ code *sharedCode }

type sharedCode struct {
	pieces int
	counts [256]uint32
	header []byte        // The code as it is stored. It is empty if there is no code worth having.
	holder huff0.Scratch // It only keeps the code.
}

// Append is the function of that name, for the next piece of the series.
func (s *Series) Append(dst, plain []byte) ([]byte, bool) {
	if len(plain) >= ownCodeBytes {
		return Append(dst, plain)
	}
	if s.code == nil {
		s.code = new(sharedCode)
	}
	return pack(dst, plain, s.code)
}

// apply returns the two parts of the coded piece, in memory of c's and of w's.
func (c *sharedCode) apply(w *workshop, piece []byte) (header, coded []byte, err error) {
	c.pieces++
	isDue := func(period int) bool { return c.pieces%period == 0 || c.pieces&(c.pieces-1) == 0 }
	if isDue(sampledOneIn) {
		for _, b := range piece {
			c.counts[b]++
		}
	}
	if isDue(codeLife) {
		c.rebuild(w)
	}
	if len(c.header) == 0 {
		return nil, nil, huff0.ErrIncompressible
	}
	w.huffman.Reuse = huff0.ReusePolicyMust
	w.huffman.TransferCTable(&c.holder)
	coded, _, err = huff0.Compress4X(piece, w.huffman)
	return c.header, coded, err
}

func (c *sharedCode) rebuild(w *workshop) {
	total := 1
	for _, count := range c.counts {
		total += int(count)
	}
	model := make([]byte, 0, modelBytes+len(c.counts))
	for b, count := range c.counts {
		for range 1 + int(count)*modelBytes/total {
			model = append(model, byte(b))
		}
		c.counts[b] /= 2
	}
	c.header, w.huffman.Reuse = c.header[:0], huff0.ReusePolicyNone
	if _, _, err := huff0.Compress4X(model, w.huffman); err == nil {
		c.header = append(c.header, w.huffman.OutTable...)
		c.holder.TransferCTable(w.huffman)
	}
}
