package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"strake/test/margin"
)

// thinPercent is the part of its limit from which a test is named.
const thinPercent = 75

// printMargins names the tests that passed narrowly. One that was repeated is shown by its worst run.
func (r *report) printMargins(passed []*result) {
	thin := map[testID]margin.Noted{}
	for _, result := range passed {
		log, _ := os.ReadFile(result.log)
		if noted := margin.Thinnest(string(log)); noted.Percent >= max(thinPercent, thin[result.testID].Percent) {
			thin[result.testID] = noted
		}
	}
	if len(thin) > 0 {
		fmt.Fprintln(r.out, "\nThe tests that came nearest to a limit:")
	}
	for _, id := range slices.SortedFunc(maps.Keys(thin), func(a, b testID) int { return cmp.Compare(thin[b].Percent, thin[a].Percent) }) {
		fmt.Fprintf(r.out, "%4d%%  %s %s %s: %s\n", thin[id].Percent, id.suite, id.pkg, id.test, thin[id].Text)
	}
}
