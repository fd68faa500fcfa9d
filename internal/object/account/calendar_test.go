package account

import (
	"testing"
	"time"

	"strake/internal/partition/clustertime"
)

func TestARowThatALaggingOwnerHasDatedLivesItsWholeAge(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := Snapshot{now: now, present: now}
	if lived := now.Sub(RowRule{Age: time.Hour}.Cutoff(s, "acme").Time()) - clustertime.MaxLag; lived != time.Hour {
		t.Errorf("it may go after %v", lived)
	}
}
