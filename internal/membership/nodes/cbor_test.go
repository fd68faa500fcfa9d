package nodes

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"introduction": Introduction{},
	})
}
