package catalog

import (
	"bytes"
	"encoding/hex"
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Staging": Staging{},
		"Claim":   ImportClaim{},
		"Check":   Check{},
		"Offer":   Offer{},
		"Entry":   Entry{},
		"Service": Service{},
	})
}

func TestAnEntryWithoutAPolicyIsStoredAsInFormat6(t *testing.T) {
	stored, _ := hex.DecodeString("01037333373680bc8bccf90101014c808cb8bf880200005f01037331313c8094ebdc03be018094ebdc0303733431012480f48afcb904")
	if entry, err := parseEntry(stored); err != nil || entry.Policy != nil || !bytes.Equal(entry.append(nil), stored) {
		t.Errorf("it was read as %+v: %v", entry, err)
	}
}
