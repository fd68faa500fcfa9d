package health

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"Link":          Link{},
		"Status":        Status{},
		"advice":        advice{},
		"assignment":    assignment{},
		"finding":       finding{},
		"machineRecord": machineRecord{},
		"report":        report{},
		"slowness":      slowness{},
		"standing":      standing{},
	})
}
