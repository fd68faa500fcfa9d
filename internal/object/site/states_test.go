package site

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

// order is an operator's command, as it is given at one of two sites.
type order struct {
	name        string
	run         func(p Pair, ctx context.Context) error
	here, there []replication.State // What it may leave if it succeeds. Nil is for any.
}

var orders = []order{
	{"link", func(p Pair, ctx context.Context) error { return p.Link(ctx, false) }, []replication.State{replication.Seeding, replication.Primary}, []replication.State{replication.Filling, replication.Secondary}},
	{"link --discard", func(p Pair, ctx context.Context) error { return p.Link(ctx, true) }, []replication.State{replication.Seeding, replication.Primary}, []replication.State{replication.Filling, replication.Secondary}},
	{"failover", Pair.FailOver, []replication.State{replication.Secondary}, []replication.State{replication.Primary}},
	{"promote", func(p Pair, ctx context.Context) error { return p.From.Seize(ctx, acme) }, []replication.State{replication.Promoted}, nil},
	{"resume", func(p Pair, ctx context.Context) error { return p.From.Resume(ctx, acme) }, []replication.State{replication.Seeding, replication.Primary}, nil},
	{"unlink", func(p Pair, ctx context.Context) error { return p.From.Unlink(ctx, acme) }, []replication.State{replication.Unlinked}, nil},
	{"unlink --discard", func(p Pair, ctx context.Context) error { return p.From.Discard(ctx, acme) }, []replication.State{replication.Unlinked}, nil},
}

// story is what has happened to two sites. It can be played again.
type story struct {
	told  string
	steps []func(*twoSites)
}

func (s story) then(told string, step func(*twoSites)) story {
	return story{s.told + told + "; ", append(slices.Clip(s.steps), step)}
}

func (s story) play(t *testing.T) *twoSites {
	w := newTwoSites(t)
	for _, step := range s.steps {
		step(w)
	}
	return w
}

// explorer finds a story for each pair of states that two sites can be in.
type explorer struct {
	*testing.T
	seen    map[string]bool
	states  map[replication.State]bool
	waiting []story
}

func (e *explorer) reach(s story, w *twoSites) {
	a, b := w.link(0), w.link(1)
	if a.State() > b.State() {
		a, b = b, a
	}
	key := fmt.Sprint(a.State(), " ", b.State(), a.Accepts(b.Secret), a.Site.Term == b.Site.Term)
	if a.State() == replication.Primary {
		key += fmt.Sprint(len(a.SpareSecret), len(b.SpareSecret))
	}
	if !e.seen[key] {
		e.seen[key], e.states[a.State()], e.states[b.State()], e.waiting = true, true, true, append(e.waiting, s)
	}
}

func bothTakeWrites(a, b *replication.Link) bool {
	return a.Site.Role.TakesWrites() && b.Site.Role.TakesWrites()
}

// give has an order given, which loses some of the sites after each of its changes in turn.
func (e *explorer) give(before story, o order, at int, lost ...int) {
	w := before.play(e.T)
	links, held := [2]*replication.Link{w.link(0), w.link(1)}, [2]bool{w.holdsData(0), w.holdsData(1)}
	told := fmt.Sprint(o.name, " at ", at)
	if err := o.run(w.pair(at), e.Context()); err != nil {
		if !reflect.DeepEqual(links, [2]*replication.Link{w.link(0), w.link(1)}) {
			e.Errorf("%s%s changed a link, and then failed: %v", before.told, told, err)
		}
		return
	}
	for changes, interrupted := uint64(1), true; interrupted; changes++ {
		run := func(w *twoSites) (interrupted bool) {
			interrupted, err := w.lose(lost, changes, func() error { return o.run(w.pair(at), e.Context()) })
			if interrupted && err == nil {
				e.Errorf("%s%s succeeded, though it lost the sites %v after %d changes", before.told, told, lost, changes)
			}
			return interrupted
		}
		after, w := before.then(fmt.Sprint(told, " for ", changes, " changes"), func(w *twoSites) { run(w) }), before.play(e.T)
		interrupted = run(w)
		e.reach(after, w)
		if bothTakeWrites(w.link(0), w.link(1)) && !bothTakeWrites(links[0], links[1]) && o.name != "promote" && !strings.HasPrefix(o.name, "unlink") &&
			!(o.name == "resume" && w.state(1-at).IsAlone()) { // That site has yet to reach this one.
			e.Errorf("%sboth sites take writes, as %s and %s", after.told, w.state(0), w.state(1))
		}
		for i := range held {
			asked := o.name == "link --discard" && i != at || o.name == "unlink --discard" && i == at
			if held[i] && !w.holdsData(i) && (!asked || i != at && w.link(i).ServesClients(true)) {
				e.Errorf("%ssite %d has lost its data, and is %s", after.told, i, w.state(i))
			}
		}
		err := o.run(w.pair(at), e.Context())
		if err != nil || !w.state(at).Is(o.here...) || o.there != nil && !(w.state(1-at).Is(o.there...) && w.link(1-at).Accepts(w.link(at).Secret)) {
			e.Errorf("%sand again: this leaves %s and %s: %v", after.told, w.state(at), w.state(1-at), err)
		}
	}
}

// giveWithSiteDown checks that an order which fails for want of a site changes nothing, and that one which needs no other site does what it says.
func (e *explorer) giveWithSiteDown(before story, o order, at, down int) {
	w, whole := before.play(e.T), before.play(e.T)
	links, wholeErr := [2]*replication.Link{w.link(0), w.link(1)}, o.run(whole.pair(at), e.Context())
	w.rows[down].Intercept = func(*partition.Command, func() ([]byte, error)) ([]byte, error) { return nil, errInterrupted }
	err := o.run(w.pair(at), e.Context())
	w.rows[down].Intercept = nil
	works := wholeErr == nil && down != at && o.there == nil
	if (err == nil) != works || works && !w.state(at).Is(o.here...) || !works && !reflect.DeepEqual(links, [2]*replication.Link{w.link(0), w.link(1)}) {
		e.Errorf("%s%s at %d, with %d down: this leaves %s and %s: %v", before.told, o.name, at, down, w.state(at), w.state(1-at), err)
	}
}

// giveAsTheyMeet has the leaders reach each other just before each of an order's changes in turn.
// The order may then be refused only as it would have been before they met, or afterwards.
func (e *explorer) giveAsTheyMeet(before story, o order, at int) {
	met := before.play(e.T)
	links := [2]*replication.Link{met.link(0), met.link(1)}
	if met.meet(at); links[0].Site == met.link(0).Site && links[1].Site == met.link(1).Site {
		return
	}
	allowed := []string{fmt.Sprint(o.run(before.play(e.T).pair(at), e.Context())), fmt.Sprint(o.run(met.pair(at), e.Context()))}
	for changes, left := 0, -1; left < 0; changes++ {
		w := before.play(e.T)
		left = changes
		for _, rows := range w.rows {
			rows.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
				if command.Name == "account.store" {
					if left--; left == -1 {
						w.meet(at)
					}
				}
				return run()
			}
		}
		err := o.run(w.pair(at), e.Context())
		if !slices.Contains(allowed, fmt.Sprint(err)) {
			e.Errorf("%s%s at %d, and they meet after %d changes: got %v, want one of %q", before.told, o.name, at, changes, err, allowed)
		}
	}
}

// meet checks that two sites agree once they have reached each other. Only one that an operator has unlinked is an account of its own.
func (e *explorer) meet(before story, first int) {
	after := before.then(fmt.Sprint("they meet, ", first, " first"), func(w *twoSites) { w.meet(first) })
	w := after.play(e.T)
	e.reach(after, w)
	for i := range w.sites {
		here, other := w.link(i), w.link(1-i)
		overtaken := other.Outranks(here.Secret) && other.State() != replication.Seizing || other.Accepts(here.Secret) && other.ServesClients(false)
		if here.ServesClients(false) && overtaken || here.State() == replication.Secondary && other.State().IsAlone() && other.Lineage != "" {
			e.Errorf("%ssite %d is still %s, though the other is %s", after.told, i, here.State(), other.State())
		}
		if here.State() == replication.Deposed && other.State() == replication.Deposed && here.Accepts(other.Secret) {
			e.Errorf("%seach has given way to the other", after.told)
		}
	}
}

func TestEveryCommandInEveryPairOfStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &explorer{T: t, seen: map[string]bool{}, states: map[replication.State]bool{}}
		for e.reach(story{}, newTwoSites(t)); len(e.waiting) > 0 && !t.Failed(); e.waiting = e.waiting[1:] {
			for at := range 2 {
				for _, o := range orders {
					e.give(e.waiting[0], o, at, 0, 1)
					e.giveAsTheyMeet(e.waiting[0], o, at)
					for down := range 2 {
						e.giveWithSiteDown(e.waiting[0], o, at, down)
						if o.there != nil {
							e.give(e.waiting[0], o, at, down)
						}
					}
				}
				e.meet(e.waiting[0], at)
				seeded := e.waiting[0].then("any seed ends", func(w *twoSites) { _ = w.endSeed(at) })
				e.reach(seeded, seeded.play(t))
			}
		}
		documented := regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\| (?:yes|no|reads) ").FindAllSubmatch(must.Get(os.ReadFile("../../../docs/reference/sites.md")), -1)
		if len(documented) != len(e.states) || slices.ContainsFunc(documented, func(row [][]byte) bool { return !e.states[replication.State(row[1])] }) {
			t.Errorf("the reference has %d states, and these were reached: %v", len(documented), e.states)
		}
		t.Logf("%d pairs of states", len(e.seen))
	})
}
