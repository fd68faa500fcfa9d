package account

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"strake/internal/object/objecttest"
	"strake/internal/rpc"
	"strake/internal/wire"
	"strake/test/must"
)

// fleet is the front-ends of one cluster. A file is a string, with one letter for each key.
type fleet struct {
	*testing.T
	rows     *objecttest.Store
	registry Registry
	nodes    map[string]*member
	removed  map[string]bool
	story    []string
}

type member struct {
	*Memory
	answer       func() []Account
	file, admits string
	isDown       bool
	version      uint64
}

func (m *member) Call(context.Context, rpc.Method, []byte, []byte) ([]byte, error) {
	if m.isDown {
		return nil, errors.New("it is down")
	}
	return wire.Marshal(m.answer()), nil
}

func newFleet(t *testing.T) *fleet {
	rows, g := newRegistry()
	return &fleet{T: t, rows: rows, registry: g, nodes: map[string]*member{}, removed: map[string]bool{}}
}

func (f *fleet) names() []string { return slices.Sorted(maps.Keys(f.nodes)) }

func (f *fleet) callers(context.Context) (all []rpc.Caller) {
	for _, name := range f.names() {
		all = append(all, f.nodes[name])
	}
	return all
}

func (f *fleet) fail(format string, args ...any) {
	f.Helper()
	f.Fatalf("after %s: %s", strings.Join(f.story, " "), fmt.Sprintf(format, args...))
}

func (f *fleet) start(node, file string) {
	f.story = append(f.story, node+"="+file)
	m := newMemory(f.registry)
	m.Node, m.IsRemoved, m.Registry.Configured = node, func(id string) bool { return f.removed[id] }, []Account{{Name: "acme"}}
	for _, key := range file {
		m.Registry.Configured[0].Keys = append(m.Registry.Configured[0].Keys, []byte{byte(key)})
	}
	if earlier := f.nodes[node]; earlier != nil {
		m.Known = earlier.Known
	}
	f.nodes[node] = &member{Memory: m, answer: m.Answerer(), file: file}
	f.load(f.nodes[node])
	f.settle()
}

func (f *fleet) startAll(file string, nodes ...string) {
	for _, node := range nodes {
		f.start(node, file)
	}
}

func (f *fleet) stop(node string) {
	f.story, f.nodes[node].isDown = append(f.story, "stop:"+node), true
}

func (f *fleet) remove(nodes ...string) {
	for _, node := range nodes {
		f.story, f.removed[node] = append(f.story, "remove:"+node), true
		delete(f.nodes, node)
	}
	f.wait()
}

func (f *fleet) wait() {
	f.settle()
	f.rows.Advance(succession)
	f.settle()
}

func (f *fleet) restore() {
	f.story = append(f.story, "restore")
	expect(f.T, f.nodes[f.names()[0]].Registry.Import(f.Context(), Account{Name: "acme"}, nil, "restore"), "")
	f.settle()
}

// load does what a front-end's directory does.
func (f *fleet) load(m *member) (hadNews bool) {
	s := must.Get(Load(f.Context(), f.rows, Snapshot{}))
	if m.isDown || m.isServing && s.Version == m.version && !m.IsDue(s) {
		return false
	}
	m.version, m.admits = s.Version, lettersOf(admitted(f.T, m.Memory, "acme"))
	return true
}

func lettersOf(a Account) (letters string) {
	for slot, key := range a.Keys {
		if len(key) == 1 && !a.Refuses(slot) {
			letters += string(key)
		}
	}
	return letters
}

func (f *fleet) settle() {
	for range 10 {
		hadNews := false
		for _, name := range f.names() {
			hadNews = f.load(f.nodes[name]) || hadNews
		}
		if !hadNews {
			return
		}
	}
	f.fail("the front-ends keep changing the row")
}

// admitters counts the running front-ends that admit by a key, and those that do not.
func (f *fleet) admitters(key rune) (yes, no int) {
	for _, m := range f.nodes {
		if !m.isDown && strings.ContainsRune(m.admits, key) {
			yes++
		} else if !m.isDown {
			no++
		}
	}
	return yes, no
}

func (f *fleet) expectAdmitted(keys string) {
	f.Helper()
	for _, key := range keys {
		if _, no := f.admitters(key); no > 0 {
			f.fail("%d front-ends refuse %c", no, key)
		}
	}
}

func (f *fleet) expectRefused(keys string) {
	f.Helper()
	for _, key := range keys {
		if yes, _ := f.admitters(key); yes > 0 {
			f.fail("%d front-ends admit %c", yes, key)
		}
	}
}

func (f *fleet) expectShownKeysToWork() {
	f.Helper()
	shown, _ := must.Get(Load(f.Context(), f.rows, Snapshot{})).Find("acme", AskConfigured(f.Context(), f.callers(f.Context())))
	for _, key := range lettersOf(shown) {
		if yes, _ := f.admitters(key); yes == 0 {
			f.fail("commands show %c, which admits nobody", key)
		}
	}
}

// inAllFiles picks those of the keys that every front-end last started with.
func (f *fleet) inAllFiles(keys string) string {
	for _, m := range f.nodes {
		keys = strings.Map(func(key rune) rune {
			if strings.ContainsRune(m.file, key) {
				return key
			}
			return -1
		}, keys)
	}
	return keys
}

// withAndWithoutCopy starts the nodes with the key A.
func withAndWithoutCopy(t *testing.T, nodes []string, test func(f *fleet)) {
	for _, hasCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("copy=", hasCopy), func(t *testing.T) {
			f := newFleet(t)
			if f.startAll("A", nodes...); hasCopy {
				f.restore()
			}
			test(f)
		})
	}
}

func TestARemovedFrontEndHoldsNoKey(t *testing.T) {
	for _, removesFirst := range []bool{false, true} {
		withAndWithoutCopy(t, []string{"a", "b", "c"}, func(f *fleet) {
			if f.startAll("B", "a", "b", "c"); removesFirst {
				f.remove("c")
			}
			f.startAll("A", "a", "b")
			f.remove("c")
			f.expectAdmitted("A")
			f.expectRefused("B")
		})
	}
}

func TestTheRemovalOfAllListedFrontEndsBringsBackNoKey(t *testing.T) {
	listed := strings.Split("bcdef", "")
	all := slices.Concat(listed, []string{"a", "g"})
	withAndWithoutCopy(t, all, func(f *fleet) {
		f.startAll("B", all...)
		f.start("a", "A")
		f.remove(listed...)
		f.expectRefused("A")
	})
}

func TestAKeyThatChangesItsPlaceStaysGood(t *testing.T) {
	for _, last := range []string{"A", "AC"} {
		withAndWithoutCopy(t, []string{"a", "b", "c"}, func(f *fleet) {
			for _, file := range []string{"BA", last} {
				for _, node := range f.names() {
					f.start(node, file)
					f.expectAdmitted("A")
				}
			}
			f.expectRefused("B")
		})
	}
}

func TestAnOldFileUndoesNoRotationOfAKeyThatHadMoved(t *testing.T) {
	withAndWithoutCopy(t, []string{"a", "b"}, func(f *fleet) {
		f.startAll("BA", "a", "b")
		must.Get(f.nodes["a"].Registry.Rotate(f.Context(), "acme", 1))
		f.stop("b")
		f.start("a", "A")
		f.expectRefused("A")
	})
}

func TestALinkKeepsNoKeyThatOnlyOldFilesHave(t *testing.T) {
	f := newFleet(t)
	f.startAll("A", "a", "b", "c")
	must.Get(f.nodes["a"].Registry.ChangeLink(t.Context(), "acme", func(*Link) error { return nil }))
	watch := KeyWatch{Frontends: f.callers}
	expect(t, watch.Confirm(t.Context(), f.rows, must.Get(Load(t.Context(), f.rows, Snapshot{})), "acme"), "")
	f.startAll("B", "a", "b", "c")
	f.startAll("A", "a", "b")
	watch = KeyWatch{Frontends: f.callers}
	expect(t, watch.Confirm(t.Context(), f.rows, must.Get(Load(t.Context(), f.rows, Snapshot{})), "acme"), "")
	if shared := lettersOf(must.Get(Load(t.Context(), f.rows, Snapshot{})).Shared("acme")); shared != "B" {
		t.Errorf("the other site gets %q", shared)
	}
	f.expectShownKeysToWork()
}

// The rules are those of "Configured keys" in docs/reference/limits.md.
func TestConfiguredKeysFollowTheirRules(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			followKeyRules(newFleet(t), rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func followKeyRules(f *fleet, random *rand.Rand) {
	const allKeys = "ABCDE"
	anyFile := func() string {
		order := random.Perm(len(allKeys))
		return string([]byte{allKeys[order[0]], allKeys[order[1]]})[:1+random.IntN(KeyCount)]
	}
	joined := 0
	join := func(file string) {
		joined++
		f.start(fmt.Sprint("n", joined), file)
	}
	agreed := []string{anyFile()} // Each has been in all the files at once.
	for range 2 + random.IntN(maxHolders+2) {
		join(agreed[0])
	}

	hasCopy := false
	for range 4 {
		present := agreed[len(agreed)-1]
		if !hasCopy && random.IntN(5) == 0 {
			f.restore()
			hasCopy = true
		}
		// A key is withdrawn while a front-end runs that has not been edited since all agreed.
		// To put it in a slot where it has never been is a new edit.
		unedited, withdrawn := map[string]bool{}, map[rune]bool{}
		for _, name := range f.names() {
			unedited[name] = true
		}
		for _, key := range strings.Join(agreed, "") {
			withdrawn[key] = !strings.ContainsRune(present, key)
		}
		step := func(change func()) {
			good := f.inAllFiles(allKeys)
			if hasCopy {
				good = f.inAllFiles(admittedByAll(f, allKeys))
			}
			change()
			f.wait()
			if hasCopy {
				f.expectAdmitted(f.inAllFiles(good))
			} else {
				f.expectAdmitted(f.inAllFiles(allKeys))
			}
			f.expectShownKeysToWork()
			for name, m := range f.nodes {
				if !unedited[name] || m.isDown {
					continue
				}
				if !hasCopy && m.admits != present {
					f.fail("%s has not been edited, and admits %q", name, m.admits)
				}
				for key, isSo := range withdrawn {
					if isSo {
						f.expectRefused(string(key))
					}
				}
			}
		}
		edit := func(node, file string) {
			for slot, key := range file {
				withdrawn[key] = withdrawn[key] && slices.ContainsFunc(agreed, func(old string) bool { return strings.IndexRune(old, key) == slot })
			}
			delete(unedited, node)
			f.start(node, file)
		}

		for range random.IntN(12) {
			node, old := f.names()[random.IntN(len(f.nodes))], agreed[random.IntN(len(agreed))]
			step(func() {
				switch random.IntN(9) {
				case 0, 1:
					edit(node, anyFile())
				case 2, 3:
					edit(node, old)
				case 4:
					f.story, f.nodes[node].Known = append(f.story, "forget:"+node), nil
					edit(node, f.nodes[node].file)
				case 5:
					edit(node, f.nodes[node].file)
				case 6:
					f.stop(node)
				case 7:
					join(old)
				case 8:
					if len(f.nodes) > 2 {
						f.remove(node)
					}
				}
			})
		}

		next, names := anyFile(), f.names()
		if random.IntN(2) == 0 {
			next = agreed[random.IntN(len(agreed))]
		}
		for i, at := range random.Perm(len(names)) {
			step(func() {
				if i > 1 && random.IntN(6) == 0 {
					f.remove(names[at])
				} else {
					edit(names[at], next)
				}
			})
		}
		for name, m := range f.nodes {
			if m.admits != next {
				f.fail("all files have %q, and %s admits %q", next, name, m.admits)
			}
		}
		agreed = append(agreed, next)
	}
}

func admittedByAll(f *fleet, keys string) (good string) {
	for _, key := range keys {
		if yes, no := f.admitters(key); yes > 0 && no == 0 {
			good += string(key)
		}
	}
	return good
}
