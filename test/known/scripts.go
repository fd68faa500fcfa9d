package known

import (
	"path"
	"strings"
)

// Script is a Python program in the folder scripts that shows an open bug on the real program.
//
// It is called with the path of strake, as root, in network and mount namespaces of its own. It exits 0 if the promise
// holds, 1 if the bug shows, and 2 if it could not set its case up. With --control it leaves the trigger out, and must exit 0.
type Script struct {
	Path string
	Long bool // It takes minutes or gigabytes, or needs a quiet machine, so CI does not run it.
}

// Bug returns the name of the script's bug.
func (s Script) Bug() string { return strings.TrimSuffix(path.Base(s.Path), ".py") }

// Scripts lists those of all the open bugs that have no test in Go.
var Scripts = []Script{
	{Path: "calls/full-disk-stops-leaderless-writes.py", Long: true},
	{Path: "calls/flood-passes-budget.py", Long: true},
}
