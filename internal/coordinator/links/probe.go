package links

import (
	"bytes"
	"math"
	"net"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// A probe is a large call to a target, which answers only after a large call back. So it fails with a
// firewall or a small MTU in either direction. Both keep off the control lane, which carries the reports.
var (
	probe    = rpc.Method{ID: 0x0120, Name: "links.probe", Lane: rpc.Bulk} // The caller's member, and then zeros.
	callBack = rpc.Method{ID: 0x0121, Name: "links.call-back", Lane: rpc.Bulk}
)

// A probe is more than one of the machine's frames holds, or it would pass where only the largest are lost.
// It is no larger than that, so as not to fill a narrow link.
const ethernetFrameBytes, maxFrameBytes, beyondFrameBytes = 1500, 16 << 10, 500

var padding [maxFrameBytes + beyondFrameBytes]byte

func paddingFor(frameBytes int) []byte {
	return padding[:min(max(frameBytes, ethernetFrameBytes), maxFrameBytes)+beyondFrameBytes]
}

// FrameBytes is the largest MTU of this machine's network interfaces. It is 0 for a coordinator that is
// reached by loopback, or if the system will not tell.
func FrameBytes(addr string) (largest int) {
	if host, _, _ := net.SplitHostPort(addr); host == "localhost" || net.ParseIP(host).IsLoopback() {
		return 0
	}
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 {
			largest = max(largest, i.MTU)
		}
	}
	return largest
}

// Answer has a node of any role answer the coordinators' probes.
func Answer(endpoint *rpc.Endpoint, membership *coordinator.MembershipKeeper) {
	endpoint.Handle(callBack, func(call rpc.Call, _ []byte) { call.Reply(nil) })
	endpoint.Handle(probe, func(call rpc.Call, body []byte) {
		id, _, _ := bytes.Cut(body, []byte{0})
		current := membership.Current()
		member := current.Index(string(id))
		if member < 0 {
			call.Fail(rpc.Errorf(rpc.Invalid, "only a coordinator is called back"))
			return
		}
		asLarge := padding[:min(len(body)-len(id), len(padding))]
		endpoint.Peer(current.Members[member].Addr).Send(callBack, nil, asLarge, func(_ rpc.Reply, err error) {
			if err != nil {
				call.Fail(err)
			} else {
				call.Reply(nil)
			}
		})
	})
}

// target is probed once at a time. The monitor's lock guards it.
type target struct {
	link
	inFlight bool
	answered bool // In this round,
	took     time.Duration
	answers  []time.Duration // What each round's answer took, or zero if it had none.
	silence  time.Duration   // Counted in rounds, so that this process's own pauses do not add to it.
}

func (t *target) endRound() {
	t.silence += roundInterval
	if t.answered {
		t.silence, t.answers = 0, slide(t.answers, t.took)
	} else {
		t.took, t.answers = t.silence, slide(t.answers, 0)
	}
	t.answered = false
	t.Millis = slide(t.Millis, uint16(min(t.took.Milliseconds(), math.MaxUint16)))
}

// slide returns a new window, since reports share the old one.
func slide[T any](window []T, next T) []T {
	kept := window[max(0, len(window)+1-windowRounds):]
	return append(kept[:len(kept):len(kept)], next)
}
