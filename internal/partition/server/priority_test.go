package server

import (
	"testing"

	"strake/internal/admission"
)

func TestUpkeepIsRaisedBeforeWritesMustWaitForIt(t *testing.T) {
	limits := divide(1 << 30)
	urgentFlush := priorities{admission.Command, admission.Compaction}
	for name, tc := range map[string]struct {
		backlog
		want priorities
	}{
		"a light load":                        {backlog{}, priorities{admission.Flush, admission.Compaction}},
		"runs or garbage are piling up":       {backlog{compactionLag: behind}, priorities{admission.Flush, admission.Flush}},
		"the next memtable is full already":   {backlog{activeBytes: limits.flushBytes}, urgentFlush},
		"the server is running out of memory": {backlog{memtableBytes: limits.memtableBytes}, urgentFlush},
		"the manager is waiting":              {backlog{awaited: true}, urgentFlush},
	} {
		if got := prioritize(tc.backlog, limits); got != tc.want {
			t.Errorf("%s: got %+v, want %+v", name, got, tc.want)
		}
	}
}
