package links

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"DiskTimes": DiskTimes{},
		"Standing":  Fitness{},
		"link":      link{},
		"report":    report{},
	})
}
