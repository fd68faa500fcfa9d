package replication

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Link":    Link{},
		"Removal": Removal{},
		"Parting": Parting{},
	})
}
