package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"strake/internal/partition"
	"strake/internal/rpc"
)

func TestFewOwnersShareNoMachine(t *testing.T) {
	var servers []partition.ServerStatus
	for _, id := range strings.Fields("a1 c1 b1 d1 a2 c2 b2 d2 e1") { // The letter is the machine.
		node := rpc.Node{ID: id, Rack: fmt.Sprint(id < "c"), Addr: id[:1] + ":" + id[1:]}
		servers = append(servers, partition.ServerStatus{Node: node, Up: true, Drained: id == "e1"})
	}
	for count, want := range map[int]string{2: "c1 a1", 4: "c1 d1 a1 b1", 0: "a1 c1 b1 d1 a2 c2 b2 d2", 9: "a1 c1 b1 d1 a2 c2 b2 d2"} {
		var got []string
		for _, node := range chooseOwners(slices.Clone(servers), count) {
			got = append(got, node.ID)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%d owners: got %v, want %s", count, got, want)
		}
	}
}
