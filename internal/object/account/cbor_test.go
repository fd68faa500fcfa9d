package account

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Link":         Link{},
		"Removal":      Removal{},
		"Parting":      Parting{},
		"Membership":   Membership{},
		"Decision":     Decision{},
		"Grantor":      Grantor{},
		"Events":       Events{},
		"Subscription": Subscription{},
		"Account":      Account{},
		"BackupNote":   BackupNote{},
		"record":       record{},
		"Period":       Period{},
		"keyEdits":     keyEdits{},
		"keyHolder":    keyHolder{},
		"RowRule":      RowRule{},
	})
}
