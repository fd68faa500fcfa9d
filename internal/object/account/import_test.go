package account

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/internal/partition"
	"strake/test/must"
)

func TestAnImportBringsBackNoReplacedKey(t *testing.T) {
	first := Account{Name: "acme", Keys: [][]byte{[]byte("leaked"), []byte("second")}}
	rotated := Account{Name: "acme", Keys: [][]byte{[]byte("new"), []byte("second")}}
	const fresh = "fresh"
	for story, tc := range map[string]struct {
		described, onNodes, supplied []Account
		want                         [KeyCount]string
	}{
		"the cluster's own account":     {[]Account{rotated}, []Account{first}, nil, [...]string{"new", "second"}},
		"another":                       {nil, nil, nil, [...]string{fresh, fresh}},
		"another that the nodes have":   {[]Account{{Name: "acme"}}, []Account{first}, nil, [...]string{fresh, fresh}},
		"one whose keys are supplied":   {[]Account{{Name: "acme"}}, []Account{first}, []Account{rotated}, [...]string{"new", "second"}},
		"one of whose keys is supplied": {nil, nil, []Account{{Name: "acme", Keys: rotated.Keys[:1]}}, [...]string{"new", fresh}},
	} {
		_, g := newRegistry()
		g.Configured = tc.described
		must.Succeed(t, g.Import(t.Context(), first, tc.supplied, "restore")) // Earlier releases' backups have keys.
		g.Configured = tc.onNodes
		keys := must.Get(g.List(t.Context()))[0].Keys
		for slot, key := range keys {
			if string(key) != tc.want[slot] && (tc.want[slot] != fresh || len(key) != keyBytes) {
				t.Errorf("%s: key%d is %q", story, slot+1, key)
			}
		}
		g.Configured = tc.described
		must.Succeed(t, g.Import(t.Context(), first, nil, "another"))
		if again := must.Get(g.List(t.Context()))[0].Keys; !slices.EqualFunc(again, keys, bytes.Equal) {
			t.Errorf("%s: a restore that was resumed changed the keys", story)
		}
	}
}

// The cluster is lost, so the restore has only the backup to go by.
func TestAKeyThatWasReplacedAfterTheLastBackupDoesNotComeBack(t *testing.T) {
	_, lost := newRegistry()
	_, target := newRegistry()
	inBackup := must.Get(lost.Create(t.Context(), "acme"))
	must.Get(lost.Rotate(t.Context(), "acme", 0))
	must.Succeed(t, target.Import(t.Context(), inBackup, nil, "restore"))
	if key := must.Get(target.List(t.Context()))[0].Keys[0]; len(key) == 0 || bytes.Equal(key, inBackup.Keys[0]) {
		t.Errorf("the account's first key is %q", key)
	}
}

func TestTheAccountsRowsAreAmongTheSecretsThatNoBackupCopies(t *testing.T) {
	if !partition.Secrets.Contains(rowKey(recordRows + "acme")) {
		t.Errorf("they lie outside %s", partition.Secrets)
	}
}

func TestAccountsThatHoldDataAreFoundByTheirRows(t *testing.T) {
	store, g := newRegistry()
	ctx := t.Context()
	must.Get(g.Create(ctx, "known"))
	for _, name := range []string{"known", "stray", "stray0"} {
		must.Get(catalog.New(catalog.Tables, store).Create(ctx, name, catalog.Entry{Name: "rows"}))
	}
	_, _, err := queue.Client{Executor: store}.Create(ctx, queue.Name{Account: "worker", Queue: "jobs"}, nil)
	must.Succeed(t, err)
	must.Succeed(t, settings.Set(ctx, store, "gone", "blob", settings.Sections{"Cors": []byte("old")}))
	for _, at := range []string{"h", "i", "stray/table/"} {
		store.Split([]byte(at))
	}
	var names []string
	for _, a := range must.Get(g.Strays(ctx, must.Get(g.List(ctx)))) {
		names = append(names, a.Name)
	}
	if !slices.Equal(names, []string{"stray", "stray0", "worker"}) {
		t.Errorf("the strays are %v", names)
	}
	g.Configured = append(g.Configured, Account{Name: "known"})
	must.Succeed(t, catalog.New(catalog.Tables, store).Delete(ctx, "known", "rows"))
	expect(t, g.CheckEmpty(ctx), "stray is not empty")
}

func TestAnImportRetiresAReplacedKeyThatOnlyTheNodesHave(t *testing.T) {
	_, source := newRegistry()
	onNodes := must.Get(source.Create(t.Context(), "acme"))
	rotated := must.Get(source.Rotate(t.Context(), "acme", 0))
	_, g := newRegistry()
	g.Configured, g.Served = []Account{rotated}, []Account{onNodes}
	expect(t, g.CheckNotReplaced(t.Context(), "acme"), "key1 of acme")
	must.Succeed(t, g.Import(t.Context(), rotated.WithoutKeys(), nil, "restore"))
	must.Succeed(t, g.CheckNotReplaced(t.Context(), "acme"))
	if g.Configured = g.Served; !slices.EqualFunc(must.Get(g.List(t.Context()))[0].Keys, rotated.Keys, bytes.Equal) {
		t.Error("the front-ends accept the wrong keys")
	}
}

func TestAnAccountThatIsFoundByItsRowsKeepsItsSettings(t *testing.T) {
	store, g := newRegistry()
	ctx, onNodes := t.Context(), Account{Name: "stray", Keys: [][]byte{[]byte("leaked"), []byte("second")}}
	g.Configured = []Account{onNodes}
	must.Get(catalog.New(catalog.Tables, store).Create(ctx, "stray", catalog.Entry{Name: "rows"}))
	must.Get(g.Rotate(ctx, "stray", 0))
	must.Get(g.SetQuota(ctx, "stray", 1<<30))
	must.Get(g.SetRule(ctx, "stray", blob.Rule{Container: "logs", BlobAge: time.Hour}))
	want := must.Get(g.Protect(ctx, "stray", func(p *blob.Protection) { p.KeepBlobs = time.Hour }))
	g.Configured = nil
	strays := must.Get(g.Strays(ctx, nil))

	_, target := newRegistry()
	target.Configured = []Account{{Name: onNodes.Name}}
	must.Succeed(t, target.Import(ctx, strays[0], nil, "restore"))
	target.Configured = []Account{onNodes}
	got := must.Get(target.List(ctx))[0]
	want.Rules[0].BlobAge += heldBy
	if got.Protection != want.Protection || got.Quota != want.Quota || !slices.Equal(got.Rules, want.Rules) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if len(got.Keys[0]) == 0 || bytes.Equal(got.Keys[0], onNodes.Keys[0]) {
		t.Errorf("its first key is %q", got.Keys[0])
	}
}

func TestOneRestoreGivesItsKeysOnce(t *testing.T) {
	_, g := newRegistry()
	g.Configured = nil
	ctx, supplied := t.Context(), []Account{{Name: "acme", Keys: [][]byte{[]byte("leaked")}}}
	must.Succeed(t, g.Import(ctx, Account{Name: "acme"}, supplied, "restore"))
	must.Get(g.Rotate(ctx, "acme", 0))
	must.Succeed(t, g.Import(ctx, Account{Name: "acme"}, supplied, "restore"))
	if string(must.Get(g.List(ctx))[0].Keys[0]) == "leaked" {
		t.Error("the replaced key has come back")
	}
}
