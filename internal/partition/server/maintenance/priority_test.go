package maintenance

import (
	"testing"
	"time"

	"strake/internal/admission"
	"strake/internal/partition/lsm"
)

func TestMaintenanceIsRaisedBeforeWritesMustWaitForIt(t *testing.T) {
	limits := divide(1 << 30)
	urgentFlush := priorities{admission.Command, admission.Compaction}
	for name, tc := range map[string]struct {
		backlog
		want priorities
	}{
		"a light load":                        {backlog{}, priorities{admission.Flush, admission.Compaction}},
		"runs or garbage are piling up":       {backlog{compactionLag: behind}, priorities{admission.Flush, admission.Flush}},
		"the next memtable fills slowly":      {backlog{activeBytes: limits.flushBytes / 8}, priorities{admission.Flush, admission.Compaction}},
		"the next memtable fills quickly":     {backlog{activeBytes: limits.flushBytes / 4}, urgentFlush},
		"the server is running out of memory": {backlog{memtableBytes: limits.MemtableBytes}, urgentFlush},
		"the manager is waiting":              {backlog{awaited: true}, urgentFlush},
	} {
		if got := prioritize(tc.backlog, limits); got != tc.want {
			t.Errorf("%s: got %+v, want %+v", name, got, tc.want)
		}
	}
}

func TestWhichCompactionsAreWorthDoing(t *testing.T) {
	for name, tc := range map[string]struct {
		idle bool
		age  time.Duration
		want lsm.Mode
	}{
		"a range at work":                            {false, frugalAfterOpen, lsm.Needed},
		"a new range keeps its parent's tables":      {false, frugalAfterOpen - 1, lsm.Frugal},
		"an idle range tidies up, even if it is new": {true, 0, lsm.Idle},
	} {
		if got := chooseMode(tc.idle, tc.age); got != tc.want {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}
