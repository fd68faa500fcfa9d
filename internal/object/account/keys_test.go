package account

import (
	"errors"
	"testing"

	"strake/internal/format"
	"strake/test/must"
)

func TestAReplacedKeyComesBackOnlyWhenThatIsAskedFor(t *testing.T) {
	k := newKeyed(t, format.V9)
	k.expectStarts("AB", "AB")
	slow := k.ForManyChanges() // The rows that it remembers have never had the key C.
	must.Get(slow.SetQuota(t.Context(), "acme", 1))
	for _, key := range []string{"C", "C", "D"} {
		must.Get(k.SetKey(t.Context(), "acme", 0, []byte(key)))
	}
	for slot, keys := range []string{"ABC", "ACD"} {
		for _, key := range []byte(keys) {
			if _, err := slow.SetKey(t.Context(), "acme", slot, []byte{key}); !errors.Is(err, ErrKeyUsed) {
				t.Errorf("setting %s to %c gives %v", KeyName(slot), key, err)
			}
		}
	}
	k.expectStarts("AB", "DB")
	must.Get(k.ReuseKey(t.Context(), "acme", 0, []byte("C")))
	k.expectStarts("AB", "CB")
}
