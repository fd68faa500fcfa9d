package account

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Membership":   Membership{},
		"Decision":     Decision{},
		"Proposal":     Proposal{},
		"Grantor":      Grantor{},
		"Events":       Events{},
		"Subscription": Subscription{},
		"Account":      Account{},
		"record":       record{},
		"keyEdits":     keyEdits{},
		"keyHolder":    keyHolder{},
		"RowRule":      RowRule{},
	})
}
