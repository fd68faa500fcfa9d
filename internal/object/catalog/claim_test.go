package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"testing"

	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func TestAnEntryKeepsItsClaim(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func() (list []string) {
		for range random.IntN(4) {
			list = append(list, strings.Repeat("k", random.IntN(200)))
		}
		return list
	}
	for range 200 {
		e := Entry{Name: "Rows", Policy: []byte(strings.Join(some(), "")), Claim: &ImportClaim{random.Uint64(), random.Int64(), some(), some(), random.IntN(2) == 0, some(), nil, nil}}
		for _, key := range some() {
			e.Claim.Offered = append(e.Claim.Offered, Offer{key, Remedy(random.Uint32()), random.Uint64()})
		}
		for _, prefix := range some() {
			e.Claim.Checks = append(e.Claim.Checks, Check{prefix, random.Uint64()})
		}
		if got := must.Get(parseEntry(e.append(nil))); !reflect.DeepEqual(got.Claim, e.Claim) || !bytes.Equal(got.Policy, e.Policy) || got.Name != e.Name {
			t.Fatalf("%+v has become %+v", e, got)
		}
	}
}

func TestAnImportThatHasStalledCannotWriteWhereAClientHas(t *testing.T) {
	store, ctx := objecttest.NewStore(), t.Context()
	names := New(Tables, store)
	must.Get(names.Create(ctx, "acct", Entry{Name: "Rows", Claim: &ImportClaim{ID: 7}}))
	nothing := &partition.Command{Effect: partition.Writes, Run: func(partition.Tx, partition.Request) ([]byte, error) { return nil, nil }}
	write := func(c *Catalog, key string, stall func()) error {
		return c.With(ctx, "acct", "Rows", func(place *Place) error {
			request := partition.Request{Key: keys.AppendEscaped(place.Prefix, key)}
			err := place.AdmitWrite(ctx, request.Key, 0)
			if err == nil {
				stall()
				_, err = place.Execute(ctx, nothing, request)
			}
			return err
		})
	}
	importing := names.ForImport(7, 1)
	for i := range maxTakenKeys + 1 {
		must.Succeed(t, write(importing, "the import's", func() {}))
		overtake := sync.OnceFunc(func() { must.Succeed(t, write(names, fmt.Sprint(i), func() {})) })
		if err := write(importing, fmt.Sprint(i), overtake); err != ErrTaken {
			t.Fatalf("its write to key %d gives %v", i, err)
		}
	}
	if claim := must.Get(names.Get(ctx, "acct", "Rows")).Claim; len(claim.Taken) > 0 || !claim.AllTaken {
		t.Errorf("the claim lists %d keys", len(claim.Taken))
	}
}

func TestAClaimGivesUpOnlyTheKeysThatWereReclaimed(t *testing.T) {
	random, written := rand.New(rand.NewPCG(3, 4)), map[string]bool{}
	var c ImportClaim
	for range 40 {
		for range random.IntN(2 * maxTakenKeys) {
			key := fmt.Sprint(random.IntN(2000))
			c.take(key)
			written[key] = true
		}
		prefix := fmt.Sprint(random.IntN(100))
		prefix = prefix[:random.IntN(len(prefix)+1)]
		c.Reclaim(prefix)
		for key := range written {
			if strings.HasPrefix(key, prefix) {
				delete(written, key)
			}
			if c.isTaken(key) != written[key] {
				t.Fatalf("after %q is reclaimed, whether %s is taken is %t", prefix, key, c.isTaken(key))
			}
		}
	}
}

func TestAnOfferThatAWriteHasEndedIsNotConfirmed(t *testing.T) {
	var c ImportClaim
	first, second := Offer{"key", 1, 1}, Offer{"key", 1, 2}
	for _, o := range []Offer{first, second} {
		if c.take("key"); !c.Offer(o) || c.mustBeTaken("key", 1) || !c.mustBeTaken("key", 2) {
			t.Fatalf("the claim is %+v", c)
		}
	}
	for _, o := range []Offer{first, second} {
		if c.ConfirmOffer(o); c.isTaken("key") != (o == first) {
			t.Errorf("after %+v is confirmed, the claim is %+v", o, c)
		}
	}
}
