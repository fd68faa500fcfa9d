package account

import (
	"context"
	"testing"

	"strake/internal/coordinator"
	"strake/test/must"
)

type syncedTerm struct{ coordinator.Term }

func (syncedTerm) Sync(context.Context) error { return nil }

// A command asks before and after its order, and that of 0.9.0 reports its choice as carried out if the answers differ.
func TestOnlyALossThatClosesTheAccountsChangesTheLeadersAnswer(t *testing.T) {
	for _, earlier := range []Decision{{}, {loss, loss, Renew}} {
		least := uint64(loss)
		r := &Reopener{term: syncedTerm{}, endLoss: func() uint64 { return least }, decision: earlier}
		ask := func() uint64 { return must.Get(r.decide(t.Context(), AsBefore)).LeastVersion }
		before := ask()
		r.decision, least = r.decision.AfterRebuild(least, least+loss, AsBefore), least+loss // As KeepOpenAcross leaves it.
		if got := ask(); got != before {
			t.Errorf("a loss of blobs' bytes has raised the answer from %d to %d", before, got)
		}
		least += loss
		if got := ask(); got != least {
			t.Errorf("after a loss of rows the answer is %d, and should be %d", got, least)
		}
	}
}
