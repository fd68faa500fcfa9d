package attempts_test

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/attempts"
)

// A part is not sent the records that wrote only to other parts' keys, though their requests' keys may be its own.
func TestAPartDeniesNoAttemptThatItsParentMayHaveApplied(t *testing.T) {
	parent, earlier, part := partition.Assignment{Range: 1, Epoch: 7}, partition.Assignment{Range: 2, Epoch: 1}, partition.Assignment{Range: 2, Epoch: 2}
	const found, leftOut = 1, 2
	told := &attempts.Horizon{Assignment: parent, Sent: time.Second}
	for name, tc := range map[string]struct {
		applied *attempts.Horizon
		id      partition.AttemptID
		to      partition.Assignment
		sent    time.Duration
		want    partition.Outcome
	}{
		"it is in the part's share":                     {told, found, parent, time.Second, partition.Applied},
		"it may have been left out":                     {told, leftOut, parent, time.Second, partition.Forgotten},
		"it was sent after all that the parent applied": {told, leftOut, parent, 2 * time.Second, partition.NotApplied},
		"nobody has said how late that was":             {nil, leftOut, parent, 2 * time.Second, partition.Forgotten},
		"it was sent to an earlier owner of the part":   {nil, leftOut, earlier, time.Second, partition.NotApplied},
	} {
		h := attempts.Open(part, attempts.Horizon{}, 0)
		h.Inherit(found, nil)
		h.InheritFromSplit(tc.applied)
		write := partition.InDoubtWrite{Assignment: tc.to, Attempt: partition.Attempt{ID: tc.id, Sent: partition.ClockReading{Uptime: tc.sent}}}
		if finding, _ := h.Resolve(write, 0); finding.Outcome != tc.want {
			t.Errorf("%s: got %v, want %v", name, finding.Outcome, tc.want)
		}
		h.Freeze()
		h.Flush()
		next := attempts.Open(partition.Assignment{Range: 2, Epoch: 3}, h.Flushed(), 0)
		if finding, _ := next.Resolve(write, 0); tc.want != partition.NotApplied && finding.Outcome != partition.Forgotten {
			t.Errorf("%s: after a checkpoint, got %v", name, finding.Outcome)
		}
	}
}
