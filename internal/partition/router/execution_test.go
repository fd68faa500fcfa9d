package router

import (
	"testing"

	"strake/internal/partition"
)

func TestOnlyWhatMayBeLongTakesTheBulkLane(t *testing.T) {
	for name, tc := range map[string]struct {
		ofBulkKind       bool
		body, replyLimit int
		want             bool
	}{
		"a short kind":          {false, 0, 0, false},
		"a reply with no limit": {true, 0, 0, true},
		"a short reply":         {true, 100, 32 << 10, false},
		"a long reply":          {true, 100, 64 << 10, true},
		"a long request":        {true, 64 << 10, 1, true},
	} {
		e := execution{command: &partition.Command{Bulk: tc.ofBulkKind}}
		e.envelope.Request = partition.Request{Body: make([]byte, tc.body), ReplyLimit: tc.replyLimit}
		if e.isBulk() != tc.want {
			t.Errorf("%s: got %t", name, !tc.want)
		}
	}
}
