package manager

import (
	"testing"
	"time"

	"strake/internal/health"
	"strake/internal/partition"
)

const mebibyte = 1 << 20

func TestASlowReplayGoesOnUnlessAnotherLinkCarriesMore(t *testing.T) {
	for name, tc := range map[string]struct {
		verdict health.Verdict
		givenUp bool
	}{
		"every link is narrow":             {health.Verdict{BytesPerSecond: mebibyte, PeakBytesPerSecond: 2 * mebibyte}, false},
		"bursts make the others seem wide": {health.Verdict{BytesPerSecond: mebibyte, PeakBytesPerSecond: 2 * mebibyte, PeersBytesPerSecond: 500 * mebibyte}, false},
		"every link has narrowed":          {health.Verdict{BytesPerSecond: mebibyte, PeakBytesPerSecond: 100 * mebibyte, PeersBytesPerSecond: mebibyte}, false},
		"only its own is narrow":           {health.Verdict{BytesPerSecond: mebibyte, PeakBytesPerSecond: 100 * mebibyte}, true},
		"its link is idle":                 {health.Verdict{}, true},
	} {
		began, givenUp := time.Now(), false
		r := &entry{owner: &server{fillsAnyLink: fillsAnyLink(tc.verdict)}, state: partition.Opening, since: began}
		for seconds := int64(2); seconds < 30; seconds += 2 {
			now := began.Add(time.Duration(seconds) * time.Second)
			givenUp = givenUp || r.withoutProgress(now) > handoverPatience
			r.observeReplay(seconds*mebibyte, now)
		}
		if givenUp != tc.givenUp {
			t.Errorf("%s: given up is %t", name, givenUp)
		}
	}
}

func TestAFlushExcusesNoLinkThatIsNarrowerThanOthers(t *testing.T) {
	for name, tc := range map[string]struct {
		own, peers, peak float64
		excused          bool
	}{
		"its link has narrowed":            {1, 100, 100, false},
		"its link carries much":            {12, 100, 100, true},
		"every link has narrowed":          {1, 1, 100, true},
		"bursts make the others seem wide": {3, 500, 6, true},
		"it has failed no test":            {1, 0, 100, true},
	} {
		now := time.Now()
		verdict := health.Verdict{
			State: health.Limping, BytesPerSecond: tc.own * mebibyte, PeersBytesPerSecond: tc.peers * mebibyte, PeakBytesPerSecond: tc.peak * mebibyte,
		}
		if s := (&server{flushingUntil: now.Add(time.Second)}); s.isCatchingUp(verdict, 0, now) != tc.excused {
			t.Errorf("%s: excused is %t", name, !tc.excused)
		}
	}
}
