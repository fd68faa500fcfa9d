package partition

import (
	"cmp"
	"strings"
)

// Trouble is work that keeps failing in one range.
type Trouble struct {
	Range   RangeID `cbor:"Range"`
	Work    string  `cbor:"Work"` // Such as "compacting".
	Failure string  `cbor:"Failure"`
}

// ReadingRows is the Work of a range that has rows which it cannot read.
const ReadingRows = "reading rows"

// Compare puts unreadable rows first, and otherwise goes by range.
func (t Trouble) Compare(other Trouble) int {
	switch unreadable := t.Work == ReadingRows; {
	case unreadable == (other.Work == ReadingRows):
		return cmp.Or(cmp.Compare(t.Range, other.Range), cmp.Compare(t.Work, other.Work))
	case unreadable:
		return -1
	}
	return 1
}

// DescribeFailure is short enough for a heartbeat.
func DescribeFailure(err error) string {
	const maxBytes = 300
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}
