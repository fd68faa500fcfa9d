package manager

import (
	"fmt"
	"strings"
	"testing"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
	"strake/test/must"
)

func TestAManagerLeadsOnlyWithTheClustersMasterKey(t *testing.T) {
	o, own := newLeaderState(t), keyring.Holding(keyring.NewMasterText())
	o.service.config.MasterKeys = own
	term := o.store.Begin(t.Context())
	o.begin(term)
	o.must(term.Sync(t.Context()))
	for name, other := range map[string]*keyring.Masters{"another key": keyring.Holding(keyring.NewMasterText()), "none": nil} {
		o.service.config.MasterKeys = other
		if o.beginFrom(&o.store, o.store.Begin(t.Context())) == nil {
			t.Errorf("it leads with %s", name)
		}
	}
	o.service.config.MasterKeys = own
	o.newTerm()
}

// vault is a cluster whose coordinator has a source of master keys that can be changed.
type vault struct {
	*leaderState
	text string
}

func newVault(t *testing.T, text string) *vault {
	v := &vault{newLeaderState(t), text}
	v.service.config.NoMirror = true // It has no nodes.
	v.service.config.MasterKeys = &keyring.Masters{Name: "the vault", Fetch: func() (string, error) { return v.text, nil }}
	must.Get(v.service.config.MasterKeys.Reload())
	v.newTerm()
	call(v.leaderState, stream.DescribeEncryption, rpc.None{}) // It waits for the record.
	return v
}

// offer returns the ID of the first key, as a rotation learns it.
func (v *vault) offer(text string) string {
	v.text = text
	return call(v.leaderState, stream.ListMasterKeys, rpc.None{})[0]
}

func TestAFormerMasterKeyNeverReturns(t *testing.T) {
	first, second, skipped := keyring.NewMasterText(), keyring.NewMasterText(), keyring.NewMasterText()
	v := newVault(t, first)
	late := v.offer(skipped + first)
	inUse := v.offer(second + skipped + first)
	call(v.leaderState, stream.UseMasterKey, inUse)
	if _, err := try(v.leaderState, stream.UseMasterKey, late); !strings.Contains(fmt.Sprint(err), "no longer") {
		t.Errorf("an order that a later rotation has overtaken gives %v", err)
	}
	for _, rolledBack := range []string{first, first + second} {
		if _, err := try(v.leaderState, stream.UseMasterKey, v.offer(rolledBack)); !strings.Contains(fmt.Sprint(err), "must not come back") {
			t.Errorf("the former key gives %v", err)
		}
		v.newTerm()
	}
	if state := call(v.leaderState, stream.DescribeEncryption, rpc.None{}); state.MasterKey != inUse || state.DataKey != 2 || !state.KnowsFormerKeys {
		t.Errorf("the refusals leave %+v", state)
	}
}

func TestAskingForTheMasterKeysDropsNone(t *testing.T) {
	v := newVault(t, keyring.NewMasterText())
	v.offer(keyring.NewMasterText())
	v.newTerm()
}
