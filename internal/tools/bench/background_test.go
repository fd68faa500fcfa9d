package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/must"
)

func TestTheSlowestSecondsAreShownWithWhatTheServersDid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, scrapes := time.Now(), 0
		r := &runner{ctx: t.Context()}
		r.options.ServerCounters = func(context.Context) (Counters, error) {
			n, sums := scrapes, Counters{}
			if scrapes++; n == 3 {
				return nil, errors.New("a node is down")
			}
			for range 2 { // Nodes.
				must.Succeed(t, sums.add(strings.NewReader(fmt.Sprintf(`# HELP strake_partition_checkpoints_total Checkpoints written.
strake_partition_checkpoints_total %d
strake_extent_file_written_bytes_total{class="a b"} %de+06
strake_extent_journal_sync_seconds_bucket{le="0.000125"} 1
strake_extent_journal_sync_seconds_bucket{le="0.00025"} %d
strake_extent_journal_sync_seconds_bucket{le="0.0005"} %[4]d
strake_extent_journal_sync_seconds_count %[4]d
strake_cut_short`, n*n, n, 1+n, 1+n+n/2))))
			}
			return sums, nil
		}
		record, stage := newRecorder(began, 6*time.Second), &Stage{Started: began}
		sent := trail{method: "GET", attempts: []attempt{{sent: began, to: new(listener), status: 200}}}
		for second, worst := range []time.Duration{5, 90, 70, 3, 4, 2} {
			due := began.Add(time.Duration(second) * time.Second)
			for _, took := range []time.Duration{time.Millisecond, worst * time.Millisecond, 2 * time.Millisecond} {
				record.addTrail(&sent, classQueue, due, due, due.Add(took))
			}
			record.seconds[second].rest[classQueue][bucketOf(worst*time.Millisecond)].Add(1)
		}
		r.watchServers(record)
		record.fill(stage)

		var text strings.Builder
		stage.writeSlowestSeconds(&text, 2)
		stage.WriteSlowest(&text, 0, 6, 5) // None took over SlowAfter.
		lines := strings.Split(strings.TrimSpace(text.String()), "\n")[2:]
		for i, want := range []string{"1: 0% 0 0 6 0 0 2 0 0 0 500µs 90 ms,", "2: 0% 0 ? ? ? ? ? ? ? ? ? 70 ms,", "4: 0% 0 0 18 0 0 2 0 0 0 250µs 4 ms,"} {
			if fields := strings.Fields(lines[i]); len(lines) != 3 || !strings.HasPrefix(fields[0]+": "+strings.Join(fields[2:], " "), want) {
				t.Errorf("want %q without its p99, in:\n%s", want, &text)
			}
		}
	})
}
