package account

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/replication"
	"strake/internal/oidc"
	"strake/internal/partition"
	"strake/test/must"
)

var corp = oidc.Issuer{Name: "corp", URL: "https://corp.example", Audience: "storage"}

// makeSecondary gives a registry the account acme, as a secondary in term 1.
func makeSecondary(t *testing.T, g Registry) {
	_, err := g.Create(t.Context(), "acme")
	expect(t, err, "")
	_, err = g.ChangeLink(t.Context(), "acme", func(l *replication.Link) error {
		l.Site, l.Secret = partition.SiteRole{Term: 1, Role: partition.Secondary}, []byte("secret")
		return nil
	})
	expect(t, err, "")
}

func TestASecondaryRefusesEveryChangeThatItsPrimaryWouldUndo(t *testing.T) {
	_, g := newRegistry()
	ctx, grant := t.Context(), access.Assignment{Issuer: "corp", Subject: "app"}
	makeSecondary(t, g)
	expect(t, g.Trust(ctx, corp), "")
	expect(t, g.Follow(ctx, Account{Name: "acme", Assignments: []access.Assignment{grant}, RowRules: []RowRule{{Table: "Tracking", Age: time.Hour}}}, 1, 1, false), "")
	errOf := func(_ Account, err error) error { return err }
	for name, err := range map[string]error{
		"ending a rule":    errOf(g.SetRowRule(ctx, "acme", "Tracking", 0)),
		"a new rule":       errOf(g.SetRowRule(ctx, "acme", "Other", time.Hour)),
		"a revocation":     errOf(g.Revoke(ctx, "acme", grant)),
		"a repeated grant": errOf(g.Grant(ctx, "acme", grant)),
		"a caller with no check": errOf(g.change(ctx, "acme", func(s Snapshot) (record, error) {
			r, _ := s.find("acme")
			r.Quota++
			return r, nil
		})),
	} {
		if err == nil || !strings.Contains(err.Error(), "only at its primary") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	expect(t, g.Distrust(ctx, "corp"), "")
}

// A setting that is added to an account must be added to withSettings and to takeShared.
func TestEverySharedSettingReachesTheSecondary(t *testing.T) {
	local := []string{"Name", "Keys", "LoopbackOnly", "Full", "ExposeEmulatorKey", "Link", "RefusedKeys"}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Account]()) {
		if slices.Contains(local, field.Name) {
			continue
		}
		var sent Account
		makeNonZero(reflect.ValueOf(&sent).Elem().FieldByIndex(field.Index))
		var r record
		r.takeShared(sent)
		if reflect.ValueOf(r.shared()).FieldByIndex(field.Index).IsZero() {
			t.Errorf("%s is lost", field.Name)
		}
	}
}

func makeNonZero(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		makeNonZero(v.Field(0))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func TestAnIssuerGetsNoGrantsOfItsNamesakeAtTheOtherSite(t *testing.T) {
	_, primary := newRegistry()
	_, secondary := newRegistry()
	ctx, other := t.Context(), corp
	other.URL += "/other"
	makeSecondary(t, secondary)
	must.Get(primary.Create(ctx, "acme"))
	expect(t, primary.Trust(ctx, corp), "")
	must.Get(primary.Grant(ctx, "acme", access.Assignment{Issuer: "corp", Subject: "app"}))
	for _, issuer := range []oidc.Issuer{corp, other, corp} {
		expect(t, secondary.Trust(ctx, issuer), "")
		expect(t, secondary.Follow(ctx, must.Get(Load(ctx, primary.Executor, Snapshot{})).Shared("acme"), 1, 1, false), "")
		if a, _ := must.Get(Load(ctx, secondary.Executor, Snapshot{})).Find("acme", nil); (len(a.Assignments) > 0) != (issuer == corp) {
			t.Errorf("%s has the grants %v", issuer.URL, a.Assignments)
		}
		expect(t, secondary.Distrust(ctx, "corp"), "")
		if r, _ := must.Get(Load(ctx, secondary.Executor, Snapshot{})).find("acme"); r.hasGrantsOf("corp") != (issuer == other) {
			t.Errorf("the removal of %s has left the grants %v", issuer.URL, r.Assignments)
		}
	}
}
