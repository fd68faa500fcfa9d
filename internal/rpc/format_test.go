package rpc

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"strake/internal/format"
	"strake/test/must"
)

var (
	plainMethod     = Method{ID: 0x7001}
	anyFormatMethod = Method{ID: 0x7002, AnyFormat: true}
)

// callAsAnotherBuild sends the frames that prelude pushes and then one request, none with a clock, and returns the answer.
func callAsAnotherBuild(t *testing.T, node *Endpoint, method Method, prelude func(*outbox)) (answer frame) {
	for _, served := range []Method{plainMethod, anyFormatMethod} {
		node.Handle(served, func(call Call, _ []byte) { call.Reply(nil) })
	}
	near, far := net.Pipe()
	defer near.Close()
	go node.serve(far, func() {})
	must.Succeed(t, greet(near, Identity{}))
	out := new(outbox)
	prelude(out)
	out.push(1, method.ID, nil, nil, false)
	must.Get(near.Write(out.waiting.copied))
	err := readFrames(near, func(f frame) {
		if f.id == 1 {
			answer = f
			near.Close()
		}
	})
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	return answer
}

func newNodeAt(t *testing.T, version format.Version) *Endpoint {
	node := NewEndpoint("node", TCP{}, slog.New(slog.DiscardHandler))
	t.Cleanup(node.Close)
	node.SetFormat(format.NewGate(version))
	return node
}

func announcing(version format.Version) func(*outbox) {
	return func(out *outbox) { out.push(0, formatTag, []byte{byte(version)}, nil, false) }
}

func TestACallerThatDoesNotKnowTheFormatIsRefused(t *testing.T) {
	silent := func(*outbox) {}
	for story, tc := range map[string]struct {
		cluster format.Version
		prelude func(*outbox)
		method  Method
		want    Code
	}{
		"a build that names no format":     {format.V8, silent, plainMethod, Invalid},
		"it may ask what the format is":    {format.V8, silent, anyFormatMethod, OK},
		"the last release before finalize": {format.V8, announcing(format.V8), plainMethod, OK},
		"the last release afterwards":      {format.V9, announcing(format.V8), plainMethod, Invalid},
		"a later release":                  {format.V9, announcing(format.Newest + 1), plainMethod, OK},
	} {
		if answer := callAsAnotherBuild(t, newNodeAt(t, tc.cluster), tc.method, tc.prelude); Code(answer.tag) != tc.want || answer.hasClock {
			t.Errorf("%s: got code %d, and a clock: %t", story, answer.tag, answer.hasClock)
		}
	}
}

// Such a node of 0.8.0 keeps to format 6 until an answer has a clock. Meanwhile it must not pass for a command, which follows no branch.
func TestANodeWithAStaleLabelIsKnownByItsPing(t *testing.T) {
	pinging := func(out *outbox) {
		announcing(format.V8)(out)
		out.push(0, pingTag, make([]byte, clockBytes), nil, false)
	}
	for branch, want := range map[Branch]Code{{}: OK, {15: 1}: Unreachable} {
		node := newNodeAt(t, format.V8)
		node.SetBranch(branch)
		if answer := callAsAnotherBuild(t, node, plainMethod, pinging); Code(answer.tag) != want || !answer.hasClock {
			t.Errorf("on branch %x: got code %d, and a clock: %t", branch, answer.tag, answer.hasClock)
		}
	}
}
