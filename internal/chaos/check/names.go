package check

import (
	"slices"

	"strake/internal/chaos/history"
)

// names checks the story of a name, which one client tells, one request at a
// time. It repeats a delete until it has an answer, and gives the name up after a
// create of unknown outcome.
func names(f *findings, ops []history.Op) {
	var (
		exists      bool
		mayBeGone   bool // A delete of unknown outcome may take effect at any time.
		held, wiped []history.Value
	)
	for _, op := range ops {
		mayBeGone = mayBeGone || op.Verb == history.Delete && op.Outcome == history.Unknown
		if !op.Outcome.Definite() {
			continue
		}
		f.count(1)
		found := (op.Outcome == history.OK) != (op.Verb == history.Create)
		if found && !exists {
			f.blame(op, "the name had been deleted")
		} else if !found && exists && !mayBeGone {
			f.blame(op, "the name had been created")
		}
		switch {
		case op.Verb == history.Create:
			exists = true
		case op.Verb == history.Delete:
			exists, held, wiped = false, nil, append(wiped, held...)
		case op.Verb == history.Write && found:
			held = append(held, op.Steps[0].Put)
		case op.Verb == history.Read && found:
			shown := func(value history.Value) bool {
				return slices.ContainsFunc(op.Items, func(item history.Item) bool { return item.Value == value })
			}
			if slices.ContainsFunc(wiped, shown) {
				f.blame(op, "this shows what was written before a delete")
			} else if op.Page.Last && !mayBeGone && slices.ContainsFunc(held, func(value history.Value) bool { return !shown(value) }) {
				f.blame(op, "this lacks some of %d", held)
			}
		}
	}
}
