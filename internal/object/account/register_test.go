package account

import (
	"context"
	"testing"

	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
)

// newAnnouncer begins a term on the stored state.
func newAnnouncer(stored *coordinatortest.Memory) Announcer {
	endpoint, term := rpc.NewEndpoint("leader", nil, nil), stored.Begin(context.Background())
	register := NewRegisterService(endpoint).Standby()
	if err := stored.Load(register); err != nil {
		panic(err)
	}
	register.Lead(term)
	return AnnounceTo(endpoint.Peer("leader"))
}

func TestAnAnnouncementOutlastsItsLeader(t *testing.T) {
	var stored coordinatortest.Memory
	deposed := newAnnouncer(&stored)
	if _, err := deposed(t.Context(), 7); err != nil {
		t.Fatal(err)
	}
	if highest, err := newAnnouncer(&stored)(t.Context(), 3); highest != 7 || err != nil {
		t.Errorf("the next leader says %d, %v", highest, err)
	}
	if _, err := deposed(t.Context(), 7); err == nil {
		t.Error("a deposed leader vouched for a version")
	}
}

func TestTheRowsCatchUpWithAChangeThatWasNeverStored(t *testing.T) {
	store, registry := newRegistry()
	if _, err := registry.Announce(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		s, _ := Load(t.Context(), store, Snapshot{})
		if err := s.catchUp(t.Context(), store, registry.Announce); err != nil {
			t.Fatal(err)
		}
	}
	if s, err := Load(t.Context(), store, Snapshot{}); s.Version != 1 || len(s.records) > 0 || err != nil {
		t.Errorf("the rows are %+v, %v", s, err)
	}
}
