package records

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"checkpointRecord": Checkpoint{},
	})
}
