package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"strake/internal/partition"
	"strake/internal/stream"
)

const (
	// A split, merge or move that takes longer than this is no longer routine.
	routineHandover = 3 * time.Second

	// routineMirroring is several times what a new leader takes to mirror five million extents.
	routineMirroring = 5 * time.Minute

	maxNamed = 4
)

// Level says how worried to be.
type Level string

// Levels.
const (
	Healthy  Level = "healthy"
	Degraded Level = "degraded" // Everything is served, with less in reserve than there should be.
	Critical Level = "critical" // Some requests cannot be served.
)

// Verdict is the cluster's health, as strake status, the dashboard and the metrics all give it.
type Verdict struct {
	Level   Level   `json:"level"`
	Summary string  `json:"summary"`
	Causes  []Cause `json:"causes"` // The gravest first.

	Notices []Cause `json:"notices,omitempty"` // They have no bearing on the level.
}

// Cause is one thing that is wrong. Its Code names a section of docs/reference/runbook.md.
type Cause struct {
	Code  string `json:"code"`
	Level Level  `json:"level"`
	Text  string `json:"text"`
	Next  string `json:"next,omitempty"` // What to do about it. Commands are between backquotes.
}

// checks each describe one kind of trouble, or return "" if there is none of it.
var checks = []struct {
	code     string
	level    Level
	describe func(*Status) string
}{
	{"coordinators-outdated", Critical, coordinatorsOutdated},
	{"recovery-waiting", Critical, recoveryWaiting},
	{"join-waiting", Critical, joinWaiting},
	{"extents-lost", Critical, extentsLost},
	{"too-few-racks", Critical, tooFewRacks},
	{"cluster-full", Critical, clusterFull},
	{"seal-waiting", Critical, sealsWaiting},
	{"time-unknown", Critical, timeUnknown},
	{"mirror-behind", Critical, mirrorBehind},
	{"ranges-unserved", Critical, rangesUnserved},
	{"rows-unreadable", Critical, rowsUnreadable},
	{"accounts-closed", Critical, accountsClosed},
	{"frontends-down", Critical, frontendsDown},
	{"writes-forgotten", Degraded, writesForgotten},
	{"replicas-unexplained", Degraded, replicasOrphaned},
	{"disk-failed", Degraded, disksFailed},
	{"nodes-down", Degraded, nodesDown},
	{"nodes-limping", Degraded, nodesFailSlow},
	{"links-failing", Degraded, linksFailing},
	{"coordinators-down", Degraded, coordinatorsDown},
	{"new-leader", Degraded, newLeader},
	{"disk-full", Degraded, disksFull},
	{"hard-disks-full", Degraded, hardDisksFull},
	{"under-replicated", Degraded, underReplicated},
	{"removal-unfinished", Degraded, removalUnfinished},
	{"mirror-short", Degraded, mirrorShort},
	{"maintenance-failing", Degraded, maintenanceFailing},
	{"site-frozen", Degraded, sitesFrozen},
	{"site-lagging", Degraded, sitesLagging},
	{"events-delayed", Degraded, eventsDelayed},
	{"time-in-doubt", Degraded, timeInDoubt},
	{"clock-offset", Degraded, clocksOff},
	{"certificates-expiring", Degraded, certificatesExpiring},
}

// CauseCodes lists every Code that Detector may give.
func CauseCodes() (codes []string) {
	for _, check := range checks {
		codes = append(codes, check.code)
	}
	return codes
}

// Detector gives the verdict on a status.
func Detector(s *Status) Verdict {
	causes := []Cause{}
	for _, check := range checks {
		if text := check.describe(s); text != "" {
			causes = append(causes, Cause{check.code, check.level, text, nextStep(check.code, s)})
		}
	}
	noticed := append(notices(s), exposedKeys(s)...)
	if len(causes) == 0 && s.Erasure.CodedBytes > 0 {
		return Verdict{Healthy, "Every range is served, and every extent has three copies or all its fragments, each in a rack of its own.", causes, noticed}
	} else if len(causes) == 0 {
		return Verdict{Healthy, "Every range is served, and every extent has three copies in three racks.", causes, noticed}
	}
	return Verdict{causes[0].Level, causes[0].Text, causes, noticed}
}

// Leaderless is the verdict when there is no status to judge, for the given reason.
func Leaderless(reason error) Verdict {
	text := "The managers cannot be reached. Settled ranges go on serving, but nothing fails over or is repaired."
	return Verdict{Critical, text, []Cause{{"no-leader", Critical, text, nextStep("no-leader", nil)}, {"no-leader", Critical, reason.Error(), ""}}, nil}
}

func recoveryWaiting(s *Status) string {
	const advice = " since the coordinators were recovered, and may be serving an old owner, so no range gets a new one." +
		" Bring them back, or see strake node write-off --help."
	return sentence(s.Streams.Unfenced, "Node %s has not answered"+advice, "Nodes %s have not answered"+advice)
}

func joinWaiting(s *Status) string {
	const advice = " cannot store the list of nodes, and new nodes join only once three racks have, or two of three." +
		" Bring those back or, if their disks are gone for good, see strake node write-off --help."
	return sentence(s.Streams.JoiningAwaits, "Node %s"+advice, "Nodes %s"+advice)
}

func extentsLost(s *Status) string {
	if s.Extents.Lost == 0 {
		return ""
	}
	var unlessCoded string
	if s.Erasure.FragmentBytes > 0 {
		unlessCoded = ", nor fragments enough"
	}
	return count(s.Extents.Lost, "extent has", "extents have") + " no copy on any node that is up" + unlessCoded + "."
}

func sealsWaiting(s *Status) string {
	if s.Extents.Unsealable == 0 {
		return ""
	}
	return count(s.Extents.Unsealable, "open extent", "open extents") +
		" cannot be sealed until another replica returns with its disk; a range that has one cannot change owners." +
		" If those disks are gone for good, see strake extent force-seal --help."
}

func writesForgotten(s *Status) string {
	if s.Streams.Orphaned == 0 || s.Streams.Manager.RecoveryBase() == 0 {
		return ""
	}
	if s.Streams.OrphanedBytes == 0 {
		return "The coordinators were recovered, and have no record of " + count(s.Streams.Orphaned, "empty replica", "empty replicas") +
			". After a rebuild that read enough nodes, those were just being made, and nothing is lost. See strake extent drop-unexplained --help."
	}
	return "The coordinators were recovered, and have no record of " + count(s.Streams.Orphaned, "replica", "replicas") +
		": ranges may have lost their latest writes. See strake extent drop-unexplained --help."
}

func replicasOrphaned(s *Status) string {
	if s.Streams.Orphaned == 0 || writesForgotten(s) != "" {
		return ""
	}
	return "No record explains " + count(s.Streams.Orphaned, "replica", "replicas") +
		", so the coordinators may have lost metadata. Nothing is deleted until you say so: see strake extent drop-unexplained --help."
}

func tooFewRacks(s *Status) string {
	racks := map[string]bool{}
	for _, disk := range s.Streams.Nodes {
		if (disk.Up || disk.Twinned || disk.Presumed && s.Node(disk.Node.ID).State != Down) && disk.AdminState != stream.Removed {
			racks[disk.Node.Rack] = true
		}
		if len(racks) >= stream.Replicas {
			return ""
		}
	}
	return fmt.Sprintf("Writes are refused: they need three racks, and %s working.", count(len(racks), "is", "are"))
}

func clusterFull(s *Status) string {
	if !s.Streams.Full {
		return ""
	}
	return "The cluster is full: fewer than three racks have room."
}

func rangesUnserved(s *Status) string {
	var ids []string
	for _, r := range s.Partitions.Ranges {
		changingHands := r.Condition == partition.RangeOpening || r.Condition == partition.RangeClosing
		if r.Condition != partition.RangeServing && (!changingHands || r.Handover > routineHandover) {
			ids = append(ids, fmt.Sprintf("%d (%s)", r.ID, r.Condition))
		}
	}
	if len(s.Partitions.Ranges) == 0 {
		return "No range has been made yet."
	}
	return sentence(ids, "Range %s is not fully served.", "Ranges %s are not fully served.")
}

// nodesDown names a rack in place of its nodes if they are all down.
func nodesDown(s *Status) string {
	down, size := map[string][]string{}, map[string]int{}
	var unready, twinned []string
	for _, n := range s.Nodes {
		if n.IsStorage() && !n.IsRemoved() {
			size[n.Rack]++
			if n.twinned {
				twinned = append(twinned, n.ID)
			} else if n.State == Unready && !n.presumed && !n.changesDisks() {
				unready = append(unready, n.ID)
			} else if n.State == Down {
				down[n.Rack] = append(down[n.Rack], n.ID)
			}
		}
	}
	var racks, nodes []string
	for _, rack := range slices.Sorted(maps.Keys(down)) {
		if n := len(down[rack]); n == size[rack] && n > 1 {
			racks = append(racks, fmt.Sprintf("%s (%d nodes)", rack, n))
		} else {
			nodes = append(nodes, down[rack]...)
		}
	}
	return strings.TrimSpace(sentence(racks, "Rack %s is down. ", "Racks %s are down. ") + sentence(nodes, "Node %s is down. ", "Nodes %s are down. ") +
		sentence(twinned, "Node %s is running twice, from copies of its folder: stop one. ", "Nodes %s are each running twice, from copies of their folders: stop one of each. ") +
		sentence(unready, "Node %s runs, but is not ready.", "Nodes %s run, but are not ready."))
}

func coordinatorsDown(s *Status) string {
	ids := map[NodeState][]string{}
	for _, n := range s.Nodes {
		if slices.Contains(n.Roles, Coordinator) && !n.changesDisks() {
			ids[n.State] = append(ids[n.State], n.ID)
		}
	}
	return strings.TrimSpace(sentence(ids[Down], "Coordinator %s is down. ", "Coordinators %s are down. ") +
		sentence(ids[Unready], "Coordinator %s runs, but is not ready.", "Coordinators %s run, but are not ready."))
}

func disksFailed(s *Status) string {
	var failures []string
	failed := disksThat(s, func(node stream.NodeStatus) bool {
		failures = append(failures, failuresOf(node)...)
		return node.Failed
	})
	text := sentence(failed, "The disk of %s has failed. ", "The disks of %s have failed. ")
	if len(failed) == 0 && len(failures) > 0 {
		text = count(len(failures), "disk has", "disks have") + " failed. "
	}
	return strings.TrimSpace(text + strings.Join(failures[:min(len(failures), maxNamed)], " "))
}

func failuresOf(node stream.NodeStatus) (failures []string) {
	for _, disk := range node.Disks {
		if disk.Failure != "" {
			failures = append(failures, fmt.Sprintf("%s on %s: %s.", disk.Name, node.Node.ID, disk.Failure))
		}
	}
	return failures
}

func disksFull(s *Status) string {
	full := disksThat(s, func(disk stream.NodeStatus) bool { return disk.Up && disk.Full })
	return sentence(full, "The disk of %s is full.", "The disks of %s are full.")
}

func disksThat(s *Status, ail func(stream.NodeStatus) bool) (ids []string) {
	for _, disk := range s.Streams.Nodes {
		if disk.AdminState != stream.Removed && ail(disk) {
			ids = append(ids, disk.Node.ID)
		}
	}
	return ids
}

func underReplicated(s *Status) string {
	// A node's replicas count as missing until a new leader has checked them.
	if s.Extents.UnderReplicated == 0 || s.Repair.BytesLeft == 0 && racksOf(s, Down) == 0 && len(presumedNodes(s)) > 0 {
		return ""
	}
	text := count(s.Extents.UnderReplicated, "extent is", "extents are") + " short of copies"
	if s.Repair.BytesLeft > 0 {
		text += ", with " + s.Repair.String()
	}
	if repair := s.Streams.Repair; repair.LacksRacks && repair.Copying == 0 {
		return fmt.Sprintf("%s. Each fragment needs a rack of its own, and fewer than %d are up: bring one back, add one, or run strake erasure off.", text, s.Streams.Erasure.Widest.Width())
	}
	if repair := s.Streams.Repair; repair.LacksSpace && repair.Copying == 0 {
		return text + ". Repair has stopped for want of room: bring nodes back, add some, or remove those that are gone for good."
	}
	return strings.TrimSpace(text + ". " + nodesAwaited(s))
}

func (n NodeStatus) changesDisks() bool { return n.State == Unready && n.Note == DisksAreChanging }

// removalUnfinished names every node that is listed, since one that has been shut out is not.
func removalUnfinished(s *Status) string {
	ids := map[string][]string{}
	cannotEmpty := disksThat(s, func(n stream.NodeStatus) bool { return n.Up && n.CannotEmpty })
	var changing []string
	for _, n := range s.Nodes {
		ids[n.AdminState] = append(ids[n.AdminState], n.ID)
		if n.changesDisks() && !slices.Contains(cannotEmpty, n.ID) {
			changing = append(changing, n.ID)
		}
	}
	const stays = "A disk that is off the list of %s stays in service, since the others lack room for its replicas: add a disk, or list it again. "
	return strings.TrimSpace(sentence(cannotEmpty, stays, stays) +
		sentence(changing, "Node %s is changing its disks. ", "Nodes %s are changing their disks. ") +
		sentence(ids[stream.Leaving.String()], "Node %s is being removed. ", "Nodes %s are being removed. ") +
		sentence(ids[stream.Removed.String()], "Node %s has been emptied, but is not shut out.", "Nodes %s have been emptied, but are not shut out."))
}

// nodesAwaited says why repair may not have begun.
func nodesAwaited(s *Status) string {
	var awaited []string
	var longest time.Duration
	for _, n := range s.Streams.Nodes {
		if n.AwaitedFor > 0 && n.Replicas > 0 {
			awaited, longest = append(awaited, n.Node.ID), max(longest, n.AwaitedFor)
		}
	}
	format := "Repair waits up to " + roughly(int64(longest.Seconds())+1) + " more for %s to return."
	return sentence(awaited, format, format)
}

func coordinatorsOutdated(s *Status) string {
	if !s.Streams.Mirror.Outdated {
		return ""
	}
	return "The coordinators have gone back to an old copy of the metadata, and serve nothing: run strake coordinator rebuild."
}

func mirrorBehind(s *Status) string {
	if mirrorIsStarting(s) {
		return ""
	}
	if awaited := s.Streams.Mirror.Awaited; len(awaited) > 0 {
		const format = "The coordinators have all restarted, and wait for %s to show that their metadata is the latest."
		return sentence(awaited, format, format)
	}
	if s.Streams.Mirror.BehindFor == 0 {
		return ""
	}
	return "The storage nodes have yet to take the latest changes to the metadata, so writes that need a new extent wait."
}

func mirrorShort(s *Status) string {
	if s.Streams.Mirror.ShortFor < routineMirroring {
		return ""
	}
	return "Only " + count(len(s.Streams.Mirror.Nodes), "storage node is", "storage nodes are") +
		" known to hold all of the coordinators' metadata, so it might not be possible to rebuild that."
}

// sentence puts the first few names into the form that fits their number. With none, it is empty.
func sentence(names []string, one, many string) string {
	if len(names) == 0 {
		return ""
	}
	if len(names) > maxNamed+1 {
		names = append(names[:maxNamed:maxNamed], humanize.Comma(int64(len(names)-maxNamed))+" more")
	}
	return fmt.Sprintf(english.PluralWord(len(names), one, many), english.WordSeries(names, "and"))
}

func count[N int | int64](n N, one, many string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(int(n), one, many)
}
