package blob

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Protection":   Protection{},
		"Rename":       Rename{},
		"Displacement": Displacement{},
		"Path":         Path{},
		"Rule":         Rule{},
	})
}
