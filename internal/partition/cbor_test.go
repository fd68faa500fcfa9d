package partition

import (
	"testing"

	"strake/internal/wire/wiretest"
)

func TestEncodedBytes(t *testing.T) {
	wiretest.Pin(t, map[string]any{
		"RekeyRequest":   RekeyRequest{},
		"Standing":       SiteRole{},
		"Backlog":        Backlog{},
		"Assignment":     Assignment{},
		"ClockReading":   ClockReading{},
		"ClockReport":    ClockReport{},
		"ClusterStatus":  ClusterStatus{},
		"Description":    Description{},
		"DrainRequest":   DrainRequest{},
		"Event":          Event{},
		"QuotaRequest":   QuotaRequest{},
		"Weighing":       Weighing{},
		"WeighRequest":   WeighRequest{},
		"LargestRequest": LargestRequest{},
		"HotKey":         HotKey{},
		"Location":       Location{},
		"MoveRequest":    MoveRequest{},
		"OpenRequest":    OpenRequest{},
		"Yielded":        Yielded{},
		"Order":          Order{},
		"Pause":          Pause{},
		"Range":          Range{},
		"RangeQueue":     RangeQueue{},
		"RangeReport":    RangeReport{},
		"RangeStatus":    RangeStatus{},
		"ServerOrders":   ServerOrders{},
		"ServerReport":   ServerReport{},
		"ServerStatus":   ServerStatus{},
		"Snapshot":       Snapshot{},
		"SplitRequest":   SplitRequest{},
		"Surge":          Surge{},
		"Trouble":        Trouble{},
		"AcceptRequest":  AcceptRequest{},
		"Skew":           Skew{},
		"Uptime":         Uptime{},
	})
}
