package account

import (
	"context"
	"errors"
	"testing"

	"strake/internal/rpc"
	"strake/internal/wire"
	"strake/test/must"
)

// frontend answers with its configured key, unless it has none.
type frontend struct{ key string }

func (f *frontend) Call(context.Context, rpc.Method, []byte, []byte) ([]byte, error) {
	if f.key == "" {
		return nil, errors.New("it is down")
	}
	return wire.Marshal([]Account{{Name: Development().Name, Keys: [][]byte{[]byte(f.key)}}}), nil
}

func TestTheSharedKeyIsOneThatAFrontEndStillHas(t *testing.T) {
	rows, g := newRegistry()
	ctx, name, a, b := t.Context(), Development().Name, new(frontend), new(frontend)
	_, err := g.ChangeLink(ctx, name, func(*Link) error { return nil })
	expect(t, err, "")
	watch := KeyWatch{Frontends: func(context.Context) []rpc.Caller { return []rpc.Caller{a, b} }}
	for _, step := range []struct{ a, b, shared, refusal string }{
		{"old", "old", "old", ""}, {"new", "old", "old", ""}, {"new", "", "new", ""}, {"new", "old", "new", ""}, {"", "", "new", "not known"},
		{"", "old", "new", "not known"}, {"old", "old", "old", ""},
	} {
		a.key, b.key = step.a, step.b
		expect(t, watch.Confirm(ctx, rows, must.Get(Load(ctx, rows, Snapshot{})), name), step.refusal)
		if shared := must.Get(Load(ctx, rows, Snapshot{})).Shared(name).Keys[0]; string(shared) != step.shared {
			t.Errorf("%+v: the other site gets %q", step, shared)
		}
	}
}

// restarted answers as a front-end does that has that memory.
type restarted struct{ *Memory }

func (r restarted) Call(context.Context, rpc.Method, []byte, []byte) ([]byte, error) {
	return wire.Marshal(r.Answerer()()), nil
}

func TestANewLinkTakesNoKeyFromAnOldFile(t *testing.T) {
	expectLinkIgnoresOldFile(t, "1")
	expectLinkIgnoresOldFile(t, "2") // The key was replaced before format 8.
}

func expectLinkIgnoresOldFile(t *testing.T, firstRemembered string) {
	f, ctx := newFrontends(t), t.Context()
	var callers []rpc.Caller
	for _, node := range []string{"a", "b", "c"} {
		f.start(node, firstRemembered)
		f.start(node, "2")
		callers = append(callers, restarted{f.byNode[node]})
	}
	f.start("a", "1")
	g := f.byNode["a"].Registry
	must.Get(g.ChangeLink(ctx, "acme", func(*Link) error { return nil }))
	watch := KeyWatch{Frontends: func(context.Context) []rpc.Caller { return callers }}
	asked := AskConfigured(ctx, callers)[0]
	if firstRemembered == "2" { // Nothing shows which key is the later.
		expect(t, watch.Confirm(ctx, g.Executor, must.Get(Load(ctx, g.Executor, Snapshot{})), "acme"), "different keys")
		f.start("a", "2")
		callers[0] = restarted{f.byNode["a"]}
	}
	expect(t, watch.Confirm(ctx, g.Executor, must.Get(Load(ctx, g.Executor, Snapshot{})), "acme"), "")
	shared := must.Get(Load(ctx, g.Executor, Snapshot{})).Shared("acme")
	if string(shared.Keys[0]) != "2" || string(asked.Keys[0]) != "2" {
		t.Errorf("the other site gets the key %s, and commands %s", shared.Keys[0], asked.Keys[0])
	}
}

func TestNoKeyIsChosenWhileTheFilesDiffer(t *testing.T) {
	for oldFiles := 1; oldFiles < 4; oldFiles++ {
		f, ctx, nodes := newFleet(t), t.Context(), []string{"a", "b", "c", "d"}
		load := func() Snapshot { return must.Get(Load(ctx, f.rows, Snapshot{})) }
		f.startAll("B", nodes...)
		f.startAll("A", nodes[:oldFiles]...) // It was replaced before format 8.
		must.Get(f.nodes["a"].Registry.ChangeLink(ctx, "acme", func(*Link) error { return nil }))
		watch := KeyWatch{Frontends: f.callers}
		expect(t, CheckKeysAgree(ctx, f.callers(ctx), load(), "acme"), "different keys")
		expect(t, watch.Confirm(ctx, f.rows, load(), "acme"), "different keys")

		f.startAll("B", nodes[:oldFiles]...)
		expect(t, errors.Join(CheckKeysAgree(ctx, f.callers(ctx), load(), "acme"), watch.Confirm(ctx, f.rows, load(), "acme")), "")
		if shared := lettersOf(load().Shared("acme")); shared != "B" {
			t.Errorf("once %d files have been mended, the other site gets %q", oldFiles, shared)
		}

		f.start("d", "C")
		must.Get(f.nodes["a"].Registry.Rotate(ctx, "acme", 0))
		expect(t, CheckKeysAgree(ctx, f.callers(ctx), load(), "acme"), "")
	}
}
