package account

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"strake/test/must"
)

// frontends share the rows of one cluster, and each has a configuration and a memory of its own.
type frontends struct {
	*testing.T
	registry Registry
	byNode   map[string]*Memory
}

func newFrontends(t *testing.T) frontends {
	_, g := newRegistry()
	return frontends{t, g, map[string]*Memory{}}
}

// start returns the key that the node then serves. A key is one character, and "-" stands for none or a random one.
func (f frontends) start(node, key string) string {
	if f.byNode[node] == nil {
		f.byNode[node] = newMemory(f.registry)
	}
	m := f.byNode[node]
	m.isServing = false
	m.Node, m.Registry.Configured = node, []Account{{Name: "acme", Keys: [][]byte{[]byte(strings.Trim(key, "-"))}}}
	if served := admitted(f.T, m, "acme").Keys[0]; len(served) == 1 {
		return string(served)
	}
	return "-"
}

func (f frontends) reloadAll() {
	for _, m := range f.byNode {
		admitted(f.T, m, "acme")
	}
}

func (f frontends) restore(node string) {
	expect(f.T, f.byNode[node].Registry.Import(f.Context(), Account{Name: "acme"}, nil, "restore"), "")
	f.reloadAll()
}

func TestAnOldConfigurationBringsBackNoKey(t *testing.T) {
	// A step names a node, the key that it starts with, and the key that it must then serve.
	for name, steps := range map[string]string{
		"the first node to be edited":         "a11 b11 c11 restore a22 b22 c22 a12 b22 a22",
		"an edit from before the restore":     "a11 b11 a22 b22 restore a12 a22",
		"a node that remembers nothing":       "a11 b11 restore a22 b22 forget a12",
		"a slip, and then an old file":        "a11 b11 restore a22 b22 a99 a19 a22 a92",
		"a slip that the node has forgotten":  "a11 b11 restore a99 forget a11",
		"a slip at two nodes":                 "a11 b11 c11 restore a99 b99 a19 b11",
		"a slip beside a node that has gone":  "a11 b11 c11 restore a22 b22 a99 a22",
		"an edit that is undone in all files": "a11 b11 c11 restore a22 b22 c22 a12 b12 c11",
		"a key that is added":                 "a-- b-- restore a11 b11 a-1",
		"a key that is removed and added":     "a11 b11 restore a-- b-- a1- b22",
		"a new key after an old file":         "a11 b11 restore a22 b22 a12 a33",

		"an old file, and no copy in the row": "a11 b11 c11 a22 b22 c22 a1- a1- b22 a22",
		"an old file and no memory":           "a11 b11 a22 b22 forget a1- a1- d1-",
		"a node that was down for the edit":   "a11 b11 c11 a22 b22 c1- c22",
		"a restart before the node is edited": "a11 b11 c11 a22 reload b11 b22 c11 c22 c1-",
		"an old file beside an unedited node": "a11 b11 c11 a22 reload b22 a1- a1- d1- d1-",
		"a slip, and no copy in the row":      "a11 b11 a99 reload b11 a11 b11 a9-",
		"a removed key, and no copy":          "a-- b-- c-- a11 b11 c11 a-- b-- a1-",
		"all files go back, with no copy":     "a11 b11 a22 b22 a1- b11 a11",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFrontends(t)
			for step := range strings.FieldsSeq(steps) {
				if step == "restore" {
					f.restore("a")
				} else if step == "reload" {
					f.reloadAll()
				} else if step == "forget" {
					delete(f.byNode, "a")
				} else if got := f.start(step[:1], step[1:2]); got != step[2:] {
					t.Fatalf("at %s of %q, the key is %q", step, steps, got)
				}
			}
		})
	}
}

func TestTheKeyOfAllFilesIsServedWhateverCameBefore(t *testing.T) {
	const nodes, keys = maxHolders + 2, 4
	for seed := range uint64(16) {
		f, random := newFrontends(t), rand.New(rand.NewPCG(seed, 0))
		start := func(node, key int) string {
			defer f.reloadAll()
			return f.start(strconv.Itoa(node), strconv.Itoa(key))
		}
		startAll := func(key int) (served string) {
			for _, node := range random.Perm(nodes) {
				served = start(node, key)
			}
			return served
		}
		startAll(0)
		hasCopy := seed < 8
		if hasCopy {
			f.restore("0")
		}
		for range 4 {
			for range random.IntN(8) {
				start(random.IntN(nodes), random.IntN(keys))
			}
			key := 1 + random.IntN(keys-1)
			all, old := startAll(key), start(random.IntN(nodes), 0)
			if all != strconv.Itoa(key) || hasCopy && old != all || !hasCopy && old != "-" {
				t.Fatalf("seed %d: with %d in all files the key is %s, and %s after a start with the first file", seed, key, all, old)
			}
		}
	}
}

func TestAKeyThatIsAddedToTheConfigurationUndoesNoRotation(t *testing.T) {
	f := newFrontends(t)
	f.start("a", "-")
	f.restore("a")
	must.Get(f.byNode["a"].Registry.Rotate(t.Context(), "acme", 0))
	if f.reloadAll(); f.start("a", "1") != "-" {
		t.Error("the rotated key has been replaced")
	}
}
