package partition

import (
	"encoding/binary"
	"time"

	"strake/internal/buffer"
	"strake/internal/clock"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wire"
)

// Read is Execute for a read whose router asks the log's replicas for their stamps at the same time.
// Its request is the stamps.Group of those nodes, and then an Envelope. With a group of zero, or one for
// which it has no proof, the owner confirms the read itself. The reply, a refusal too, ends in a Confirmation.
var (
	Read     = rpc.Method{ID: 0x0408, Name: "range.read", Lane: rpc.Data}
	ReadBulk = rpc.Method{ID: 0x0409, Name: "range.read-bulk", Lane: rpc.Bulk}
)

// JumpTolerance is how far a deadline clock may jump during a read, and the read still stand.
const JumpTolerance = stamps.JumpTolerance

const wordBytes = 8

// AppendGroup begins the request of Read.
func AppendGroup(b []byte, asked stamps.Group) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(asked))
}

// CutGroup reverses AppendGroup. Of a request that is too short it leaves nothing, which is no envelope.
func CutGroup(body []byte) (asked stamps.Group, envelope []byte) {
	if len(body) < wordBytes {
		return 0, nil
	}
	return stamps.Group(binary.LittleEndian.Uint64(body)), body[wordBytes:]
}

// Confirmation says why an owner's answer to Read can be believed.
type Confirmation struct {
	// Proof is the stamps that the router must have heard, and RanAt the owner's deadline clock before it
	// read. Proof is zero if the owner has confirmed the read itself.
	Proof stamps.Proof
	RanAt time.Duration

	// Replicas are the nodes to ask next time, if the owner has confirmed the read and knows of any.
	Replicas []rpc.Node
}

// A confirmation follows the answer, so that a long answer need not be copied. It is read from the end:
// a byte of flags, and before that either the proof and the clock, or the replicas and their length.
const (
	flagStamped = 1 << iota
	flagRefused

	stampedBytes = 2*wordBytes + 1
	lengthBytes  = 4
)

// AppendTo appends the confirmation to a reply that is in memory of its own.
func (c Confirmation) AppendTo(reply []byte) []byte { return c.appendTo(reply, 0) }

// Join is AppendTo for a reply that must not change. The result is in memory of its own.
func (c Confirmation) Join(reply []byte) []byte {
	return c.AppendTo(append(buffer.Get(len(reply) + stampedBytes)[:0], reply...))
}

// Refuse returns the reply that stands for a refusal, in memory of its own.
func (c Confirmation) Refuse(refusal *Refusal) []byte {
	b := make([]byte, 0, binary.MaxVarintLen16+len(refusal.Code)+len(refusal.Detail)+stampedBytes)
	return c.appendTo(append(wire.AppendBytes(b, refusal.Code), refusal.Detail...), flagRefused)
}

func (c Confirmation) appendTo(b []byte, flags byte) []byte {
	order := binary.LittleEndian
	if c.Proof != 0 {
		return append(order.AppendUint64(order.AppendUint64(b, uint64(c.Proof)), uint64(c.RanAt)), flags|flagStamped)
	}
	start := len(b)
	for _, node := range c.Replicas {
		b = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, node.ID), node.Rack), node.Addr)
	}
	return append(order.AppendUint32(b, uint32(len(b)-start)), flags)
}

// RestsOnStamps reports whether a reply of Read has a Proof.
func RestsOnStamps(body []byte) bool { return len(body) > 0 && body[len(body)-1]&flagStamped != 0 }

var errMalformedConfirmation = rpc.Errorf(rpc.Invalid, "the owner's confirmation is malformed")

// ParseConfirmed splits the reply of Read into the command's reply, which aliases it, or else its refusal, and the confirmation.
func ParseConfirmed(body []byte) (reply []byte, _ *Refusal, c Confirmation, err error) {
	if len(body) == 0 {
		return nil, nil, c, errMalformedConfirmation
	}
	flags, parse := body[len(body)-1], cutReplicas
	if flags&flagStamped != 0 {
		parse = cutProof
	}
	reply, c, ok := parse(body[:len(body)-1])
	if !ok || flags&^(flagStamped|flagRefused) != 0 {
		return nil, nil, Confirmation{}, errMalformedConfirmation
	}
	if flags&flagRefused == 0 {
		return reply, nil, c, nil
	}
	r := wire.NewReader(reply)
	refusal := &Refusal{Code: r.Text(), Detail: string(r.Rest())}
	if r.Err() != nil {
		return nil, nil, Confirmation{}, errMalformedConfirmation
	}
	return nil, refusal, c, nil
}

func cutProof(b []byte) (rest []byte, c Confirmation, ok bool) {
	at := len(b) - 2*wordBytes
	if at < 0 {
		return nil, c, false
	}
	c.Proof, c.RanAt = stamps.Proof(binary.LittleEndian.Uint64(b[at:])), time.Duration(binary.LittleEndian.Uint64(b[at+wordBytes:]))
	return b[:at], c, c.Proof != 0
}

func cutReplicas(b []byte) (rest []byte, c Confirmation, ok bool) {
	end := len(b) - lengthBytes
	if end < 0 || uint64(binary.LittleEndian.Uint32(b[end:])) > uint64(end) {
		return nil, c, false
	}
	at := end - int(binary.LittleEndian.Uint32(b[end:]))
	r := wire.NewReader(b[at:end])
	for r.Len() > 0 && len(c.Replicas) < stream.Replicas {
		c.Replicas = append(c.Replicas, rpc.Node{ID: r.Text(), Rack: r.Text(), Addr: r.Text()})
	}
	return b[:at], c, r.Err() == nil
}

// Expiry is how long a request's credential had left when it was checked. The zero value never ends.
// A front-end whose clocks have stood still checked it by a time that was behind.
type Expiry struct {
	Checked time.Time
	Left    time.Duration
}

// ErrCredentialLapsed fails a request whose credential must be checked again. The request was not applied.
var ErrCredentialLapsed = &rpc.Error{Code: rpc.Stale, Message: "this machine has been paused, and the request's credential may have expired meanwhile"}

// Ends reports whether a clock can end the credential.
func (e Expiry) Ends() bool { return !e.Checked.IsZero() }

// Slack is how much further the deadline clock may jump before the credential must be checked again.
// It is zero or less if that is so already. A jump of up to JumpTolerance never ends a credential.
func (e Expiry) Slack(deadlines *clock.Deadline) time.Duration {
	return min(max(e.Left, JumpTolerance), clock.Memory) - deadlines.JumpedSince(e.Checked)
}
