package server

import (
	"testing"

	"strake/internal/partition/lsm"
)

func TestChooseRestraint(t *testing.T) {
	const old = frugalAfterOpen
	b := divide(1 << 30)
	busy := findings{loggedBytes: busyLoggedBytes, urgency: maxLeisurelyUrgency}
	busyAndUrgent := findings{loggedBytes: busyLoggedBytes, urgency: maxLeisurelyUrgency + 0.1}
	for name, tc := range map[string]struct {
		conditions
		want restraint
	}{
		"a light load": {
			conditions{age: old}, restraint{lsm.Needed, lsm.Gentle, lsm.Gentle}},
		"a new range keeps its parent's tables": {
			conditions{age: old - 1}, restraint{lsm.Frugal, lsm.Gentle, lsm.Gentle}},
		"an idle range tidies up, even if it is new": {
			conditions{idle: true}, restraint{lsm.Idle, lsm.Gentle, lsm.Gentle}},
		"slow appends put off even that": {
			conditions{idle: true, appendsSlow: true}, restraint{lsm.Pressing, lsm.Gentle, lsm.Gentle}},
		"a busy server spreads out compactions, but not flushes": {
			conditions{age: old, lastSurvey: busy}, restraint{lsm.Needed, lsm.Gentle, lsm.Leisurely}},
		"unless one of them cannot wait": {
			conditions{age: old, lastSurvey: busyAndUrgent}, restraint{lsm.Needed, lsm.Gentle, lsm.Gentle}},
		"runs are piling up": {
			conditions{age: old, lastSurvey: busy, tree: lsm.Stats{Runs: maxRuns / 2}}, restraint{lsm.Needed, lsm.Brisk, lsm.Brisk}},
		"the next memtable is full already": {
			conditions{age: old, tree: lsm.Stats{ActiveBytes: b.flushBytes}}, restraint{lsm.Needed, lsm.Brisk, lsm.Brisk}},
		"the server is running out of memory": {
			conditions{age: old, memtableBytes: b.memtableBytes}, restraint{lsm.Needed, lsm.Brisk, lsm.Brisk}},
		"the manager is waiting": {
			conditions{age: old, checkpointAwaited: true, memtableBytes: b.memtableBytes}, restraint{lsm.Needed, lsm.Hasty, lsm.Hasty}},
		"requests are waiting": {
			conditions{age: old, changingHands: true, checkpointAwaited: true}, restraint{lsm.Needed, lsm.Urgent, lsm.Urgent}},
	} {
		if got := chooseRestraint(tc.conditions, b); got != tc.want {
			t.Errorf("%s: got %+v, want %+v", name, got, tc.want)
		}
	}
}
