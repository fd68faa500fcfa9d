package account

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/format"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
	"strake/test/must"
)

// keyed is a cluster with the account acme. Each of its keys is one letter, and a string stands for a file.
type keyed struct {
	*testing.T
	Registry
	rows *objecttest.Store
}

func newKeyed(t *testing.T, in format.Version) keyed {
	rows, g := newRegistry()
	rows.Format, g.Configured = format.NewGate(in), nil
	if in < format.V9 {
		g.Configured = []Account{{Name: "acme"}}
	}
	return keyed{t, g, rows}
}

func fileOf(letters string) []Account {
	a := Account{Name: "acme"}
	for _, letter := range []byte(letters) {
		a.Keys = append(a.Keys, []byte{letter})
	}
	return []Account{a}
}

// lettersOf has a question mark for a random key.
func lettersOf(keys [][]byte) (letters string) {
	for _, key := range keys {
		if len(key) > 1 {
			key = []byte("?")
		}
		letters += string(key)
	}
	return letters
}

func (k keyed) load() Snapshot { return must.Get(Load(k.Context(), k.rows, Snapshot{})) }

func (k keyed) frontend(file string, earlier EarlierKeys) *Configuration {
	return NewConfiguration(k.rows, fileOf(file), earlier, slog.New(slog.DiscardHandler))
}

// admits returns the keys that a front-end comes to admit, or "stops".
func (k keyed) admits(c *Configuration) string {
	k.Helper()
	err := c.Check(k.Context(), k.load())
	if err == ErrSeeded {
		err = c.Check(k.Context(), k.load())
	}
	if errors.Is(err, ErrKeysDiffer) {
		expect(k.T, err, "strake account rotate")
		return "stops"
	}
	expect(k.T, errors.Join(err, c.storeOwed(k.Context())), "")
	a, _ := k.load().Find("acme", c.accounts)
	return lettersOf(a.Keys)
}

// expectStarts takes pairs of a file, and what a front-end that starts with it admits.
func (k keyed) expectStarts(pairs ...string) {
	k.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if got := k.admits(k.frontend(pair[0], nil)); got != pair[1] {
			k.Errorf("with %q in the file: got %q, want %q", pair[0], got, pair[1])
		}
	}
}

func (k keyed) set(slot int, letter string) {
	must.Get(k.ReuseKey(k.Context(), "acme", slot, []byte(letter)))
}

func (k keyed) store(r record) { expect(k.T, k.load().store(k.Context(), k.rows, r), "") }

func TestAFileOnlySeedsAnAccount(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB", "BA", "AB", "CB", "stops", "A", "stops")
	k.set(0, "C")
	k.expectStarts("AB", "CB", "CB", "CB", "B", "CB", "DB", "stops")
	k.set(0, "D")
	k.set(1, "E")
	k.expectStarts("AB", "DE", "C", "DE", "ED", "DE", "F", "stops")
}

// However the files change, in however many front-ends, only a command changes a key.
func TestNoFileBringsBackAKey(t *testing.T) {
	for seed := range uint64(50) {
		k, random := newKeyed(t, format.V9), rand.New(rand.NewPCG(seed, 0))
		letter := func() string { return string(rune('A' + random.IntN(8))) }
		k.expectStarts("AB", "AB")
		keys := []string{"A", "B"}
		for range 40 {
			if slot := random.IntN(5); slot < KeyCount {
				keys[slot] = letter()
				k.set(slot, keys[slot])
			}
			want := keys[0] + keys[1]
			if got := k.admits(k.frontend(letter()+letter(), nil)); got != want && got != "stops" {
				t.Fatalf("seed %d: a front-end admits %q, and the keys are %q", seed, got, want)
			}
			k.expectStarts("AB", want, want, want)
		}
	}
}

func TestTheFirstFileOutlastsManyRotations(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB")
	for range 2 * maxFormerKeys {
		must.Get(k.Rotate(t.Context(), "acme", 0))
	}
	k.set(0, "C")
	k.set(0, "D")
	k.expectStarts("AB", "DB", "CB", "DB")
	if r, _ := k.load().find("acme"); len(r.FormerKeys) != maxFormerKeys {
		t.Errorf("the row has %d former keys", len(r.FormerKeys))
	}
}

func TestNoFileBringsBackADeletedAccount(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB")
	expect(t, k.Delete(t.Context(), "acme"), "")
	k.expectStarts("AB", "", "CB", "stops")
	k.rows.Advance(quarantine)
	must.Get(k.Create(t.Context(), "acme"))
	k.expectStarts("AB", "??")
}

func TestARestoreKeepsNoSeededKey(t *testing.T) {
	for described, want := range map[string]string{"": "??", "CB": "CB", "AB": "AB"} {
		k := newKeyed(t, format.V9)
		k.expectStarts("AB", "AB")
		k.Configured = fileOf(described)
		if err := k.CheckNotReplaced(t.Context(), "acme"); (err != nil) != (described == "CB") {
			t.Errorf("with %q in the description, a restore of one table gets %v", described, err)
		}
		expect(t, errors.Join(k.Import(t.Context(), Account{Name: "acme"}, nil, "restore"), k.CheckNotReplaced(t.Context(), "acme")), "")
		k.expectStarts("AB", want)
	}
}

func TestASecondarysFileMayNameItsOwnFirstKeys(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB")
	must.Get(k.ChangeLink(t.Context(), "acme", func(l *replication.Link) error {
		l.Site, l.Seeding = partition.SiteRole{Term: 1, Role: partition.Secondary}, true
		return nil
	}))
	expect(t, k.Follow(t.Context(), fileOf("C")[0], 1, 1, false), "")
	k.expectStarts("AB", "C?", "C", "C?", "D", "stops")
}

// edited is what 0.8.0 has recorded once the first key has been each of the letters.
func edited(letters string) (edits [KeyCount]keyEdits) {
	for _, key := range fileOf(letters)[0].Keys {
		edits[0].History = append(edits[0].History, keyFingerprint(0, key))
	}
	return edits
}

func TestFormat9KeepsTheKeysThatWorked(t *testing.T) {
	linked := func(role partition.Role) *replication.Link {
		return &replication.Link{Site: partition.SiteRole{Term: 1, Role: role}}
	}
	stored := [KeyCount][]byte{[]byte("R"), []byte("S")}
	for story, tc := range map[string]struct {
		row                 record
		file, before, after string
	}{
		"it has only settings":          {record{Amends: true, Quota: 1}, "AB", "AB", "AB"},
		"a key has been rotated":        {record{Amends: true, Keys: [KeyCount][]byte{[]byte("R")}}, "AB", "RB", "RB"},
		"a key has been edited":         {record{Amends: true, KeyEdits: edited("AC")}, "CB", "CB", "CB"},
		"it has been restored":          {record{Amends: true, Keys: stored}, "AB", "RS", "RS"},
		"a command has created it":      {record{Keys: stored}, "AB", "RS", "RS"},
		"an earlier one was deleted":    {record{Deleted: 1}, "AB", "AB", "AB"},
		"a primary has only one key":    {record{Amends: true, Link: linked(partition.Primary)}, "A", "A", "A?"},
		"a primary has stopped writing": {record{Amends: true, Link: linked(partition.Frozen)}, "AB", "AB", "AB"},
	} {
		t.Run(story, func(t *testing.T) {
			k := newKeyed(t, format.V8)
			tc.row.Name = "acme"
			k.store(tc.row)
			running, version := k.frontend(tc.file, nil), k.load().Version
			if got := k.admits(running); got != tc.before || k.load().Version != version {
				t.Errorf("at format 8 it admits %q, or has changed the row", got)
			}
			k.rows.Format.Hear(format.V9)
			if got := k.admits(running); got != tc.after {
				t.Errorf("at format 9 it admits %q", got)
			}
			k.expectStarts(tc.file, tc.after, "AB"[:len(tc.file)], tc.after, "XY", "stops")
			if a, found := k.load().Find("acme", nil); !found || lettersOf(a.Keys) != tc.after || a.Quota != tc.row.Quota {
				t.Errorf("without any file the account is %+v", a)
			}
		})
	}
}

func TestNoFileChangesAKeyBeforeFinalize(t *testing.T) {
	k := newKeyed(t, format.V8)
	earlier := EarlierKeys{"acme": {Configured: [KeyCount]fingerprint{keyFingerprint(0, []byte("A")), keyFingerprint(1, []byte("B"))}}}
	expectStarts := func(files map[string]string) {
		t.Helper()
		for file, want := range files {
			if got := k.admits(k.frontend(file, earlier)); got != want {
				t.Errorf("with %q in the file: got %q, want %q", file, got, want)
			}
		}
	}
	expectStarts(map[string]string{"AB": "AB", "CB": "stops", "A": "stops"})
	k.store(record{Name: "acme", Amends: true, KeyEdits: edited("AC")})
	expectStarts(map[string]string{"AB": "stops", "CB": "CB", "DB": "stops"})
	k.set(0, "D")
	expectStarts(map[string]string{"AB": "DB", "DB": "DB", "EB": "stops"})
	if r, _ := k.load().find("acme"); len(r.FormerKeys) > 0 || r.KeyEdits[0].Rotated == 0 {
		t.Errorf("0.8.0 would misread the row %+v", r)
	}
}

func TestAnOwnerThatHasForgottenTheFormatChangesNoRule(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB")
	k.rows.Format = format.NewGate(format.V8)
	k.set(0, "C")
	k.expectStarts("AB", "CB", "DB", "stops")
}

func TestAnOldFileSeedsNoReplacedKey(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.store(record{Name: "acme", Amends: true, KeyEdits: edited("AC")})
	k.expectStarts("AB", "stops", "CB", "CB", "AB", "CB")
}

// answering is a front-end with that file. One with a dash is down, and one with nothing lacks the account.
type answering string

func (file answering) Call(context.Context, rpc.Method, []byte, []byte) ([]byte, error) {
	switch file {
	case "-":
		return nil, errors.New("it is down")
	case "":
		return wire.Marshal([]Account{}), nil
	}
	return wire.Marshal(fileOf(string(file))), nil
}

func TestFinalizeWaitsForFilesThatAgree(t *testing.T) {
	rotated := record{Keys: [KeyCount][]byte{[]byte("R")}}
	for _, tc := range []struct {
		row     record
		a, b    answering
		refusal string
	}{
		{record{}, "AB", "AB", ""}, {record{}, "AB", "BA", ""}, {rotated, "AB", "RB", ""}, {record{KeyEdits: edited("AC")}, "CB", "CB", ""},
		{record{}, "AB", "CB", "a and b have different keys"}, {record{}, "AB", "A", "different keys"}, {rotated, "AB", "BA", "different keys"},
		{record{}, "AB", "-", "b has not said"}, {record{}, "", "AB", "not in that of a"}, {record{KeyEdits: edited("AC")}, "AB", "AB", "has been replaced"},
	} {
		t.Run(fmt.Sprint(tc.a, ",", tc.b), func(t *testing.T) {
			k := newKeyed(t, format.V8)
			tc.row.Name, tc.row.Amends = "acme", true
			k.store(tc.row)
			expect(t, CheckFilesAgree(t.Context(), k.rows, []rpc.Caller{tc.a, tc.b}, []string{"a", "b"}), tc.refusal)
		})
	}
}

func TestALinkCarriesTheFilesKeysUntilFinalize(t *testing.T) {
	k := newKeyed(t, format.V8)
	k.store(record{Name: "acme", Amends: true, Link: new(replication.Link)})
	for _, step := range []struct {
		edits           string
		a, b            answering
		shared, refusal string
	}{
		{"", "A", "B", "", "different keys"}, {"", "A", "A", "A?", ""}, {"AB", "B", "A", "A?", ""}, {"AB", "B", "-", "B?", ""},
		{"AB", "B", "A", "B?", ""}, {"AB", "-", "A", "B?", "not known"}, {"BA", "A", "A", "A?", ""},
	} {
		r, _ := k.load().find("acme")
		r.KeyEdits = edited(step.edits)
		k.store(r)
		frontends := func() []rpc.Caller { return []rpc.Caller{step.a, step.b} }
		expect(t, NoteConfiguredKeys(t.Context(), k.rows, frontends, k.load(), "acme"), step.refusal)
		if shared := lettersOf(k.load().Shared("acme").Keys); shared != step.shared {
			t.Errorf("%+v: the other site gets %q", step, shared)
		}
	}
	expect(t, CheckKeysAgree(t.Context(), []rpc.Caller{answering("A"), answering("C")}, k.load(), "acme"), "different keys")
}

func TestAKeyThatALossHasTakenStopsNoRead(t *testing.T) {
	for _, wasRunning := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k := newKeyed(t, format.Newest)
			k.expectStarts("AB", "AB")
			goBack, front := k.rows.Save(), k.frontend("AC", nil)
			k.set(1, "C")
			if wasRunning {
				k.admits(front)
			}
			goBack(keys.Interval{})
			var isReadOnly atomic.Bool
			isReadOnly.Store(true)
			k.rows.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
				if isReadOnly.Load() && command.Effect != partition.Reads {
					return nil, errors.New("only two racks are up")
				}
				return run()
			}
			go front.Run(t.Context())
			expect(t, front.Check(t.Context(), k.load()), "")
			synctest.Wait()

			isReadOnly.Store(false)
			must.Succeed(t, k.Reopen(t.Context(), "acme", Keep)) // It comes before the front-end's next try.
			expect(t, front.Check(t.Context(), k.load()), "")
			time.Sleep(time.Second)
			must.Get(front.Accounts(t.Context()))
			k.expectStarts("AC", "AB", "AD", "stops")
		})
	}
}
