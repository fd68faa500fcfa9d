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

	{Path: "capacity/deleted-table-stays-charged.py", Long: true},
	{Path: "capacity/emptied-account-stays-over-quota.py", Long: true},
	{Path: "capacity/full-hard-disks-stop-coding.py", Long: true},
	{Path: "capacity/hard-disks-full-unreported.py", Long: true},
	{Path: "capacity/one-hard-disk-slows-repair.py", Long: true},
	{Path: "capacity/repair-insists-on-hard-disks.py", Long: true},
	{Path: "capacity/repair-stops-all-moves.py", Long: true},
	{Path: "capacity/restart-needs-dns.py", Long: true},
	{Path: "capacity/rewrite-wants-four-copies.py", Long: true},
	{Path: "capacity/row-deletes-wedge-full-cluster.py", Long: true},
	{Path: "capacity/rows-delay-blob-collection.py", Long: true},
	{Path: "capacity/scans-pass-budget.py", Long: true},
	{Path: "capacity/slow-downloads-block-small-reads.py", Long: true},
}
