package account

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"strake/internal/format"
	"strake/internal/object/objecttest"
	"strake/test/must"
)

func TestManyChangesReadTheAccountsOnlyWhenAnotherHasChangedThem(t *testing.T) {
	const accounts = 100
	store := objecttest.NewStore()
	other := Registry{Executor: store, Random: rand.Reader}
	many := other.ForManyChanges()
	for i := range accounts {
		must.Succeed(t, many.Import(t.Context(), Account{Name: fmt.Sprint("account", i)}, nil, "restore"))
	}
	if work := store.TakeWork(); work.Walked > accounts {
		t.Errorf("importing %d accounts took %+v", accounts, work)
	}
	must.Get(other.Create(t.Context(), "theirs"))
	for _, name := range []string{"theirs", "account7"} {
		if _, err := many.Create(t.Context(), name); err == nil {
			t.Errorf("%s was created twice", name)
		}
	}
}

func TestCheckingAConfigurationTakesWorkInProportionToItsAccounts(t *testing.T) {
	const count = 300
	var accounts []Account
	for i := range count {
		accounts = append(accounts, Account{Name: fmt.Sprint("account", i), Keys: [][]byte{{1}, {2}}})
	}
	k := newKeyed(t, format.V9)
	check := func(s Snapshot) error {
		return NewConfiguration(k.rows, accounts, EarlierKeys{}, slog.New(slog.DiscardHandler)).Check(t.Context(), s)
	}
	if err := check(k.load()); err != ErrSeeded {
		t.Fatalf("the first check gave %v", err)
	}
	if work := k.rows.TakeWork(); work.Walked > count {
		t.Errorf("seeding %d accounts took %+v", count, work)
	}
	seeded := k.load()
	for _, a := range accounts {
		if _, found := seeded.find(a.Name); !found {
			t.Fatalf("%s has no row", a.Name)
		}
	}
	if allocations := testing.AllocsPerRun(1, func() { must.Succeed(t, check(seeded)) }); allocations > 200*count {
		t.Errorf("checking %d accounts took %.0f allocations", count, allocations)
	}
}
