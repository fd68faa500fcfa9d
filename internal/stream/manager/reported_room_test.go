package manager

import (
	"testing"

	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestTheReportedRoomIsWhatThreeRacksCanTake(t *testing.T) {
	const capacityBytes = 400 << 20
	for story, tc := range map[string]struct {
		room  []int64 // Of each rack, beyond its reserve.
		want  int64
		known bool
	}{
		"even":               {[]int64{30, 30, 30, 30}, 40, true},
		"two racks are full": {[]int64{0, 0, 60, 60}, 0, true},
		"two racks answer":   {[]int64{60, 60}, 0, false},
	} {
		var reports []stream.NodeReport
		for i, room := range tc.room {
			name, free := string(rune('a'+i)), room+stream.ReserveBytes(capacityBytes)
			reports = append(reports, stream.NodeReport{Node: rpc.Node{ID: name, Rack: name}, UsedBytes: capacityBytes - free, FreeBytes: free})
		}
		if got, known := FreeCapacityOf(reports); got != tc.want || known != tc.known {
			t.Errorf("%s: got %d, %t", story, got, known)
		}
	}
}
