package manager

import (
	"testing"

	"strake/internal/stream/keyring"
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
