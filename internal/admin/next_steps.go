package admin

import (
	"slices"
)

// nextSteps say what to do about each cause, in short. Commands are between backquotes. The runbook says more.
var nextSteps = map[string]func(*Status) string{
	"no-leader":             always("Restart no storage node. Bring a majority of the coordinators back; `strake coordinator list` says what each waits for."),
	"coordinators-outdated": always("Start every storage node, and run `strake coordinator rebuild`."),
	"recovery-waiting":      always("Start those nodes. Write them off only once you are sure that they are switched off."),
	"join-waiting":          always("Start those nodes, or free some space on them."),
	"extents-lost":          always("Bring back the nodes that are down, with their disks. Wipe and remove nothing until this has cleared."),
	"too-few-racks":         always("Bring a rack back, or add a node in another rack."),
	"cluster-full":          always("Delete data, or add nodes. Reads and deletes still work."),
	"seal-waiting":          always("Bring back one of the nodes that are down, with its disk."),
	"time-unknown":          always("Start the machines that are down, or remove those that are gone for good."),
	"mirror-behind":         always("If this lasts, start the storage nodes that are down, and see that their disks have some free space."),
	"ranges-unserved":       always("A failover takes a few seconds. If this lasts, mend any other cause, and then read the logs of the leader and of the range's owner."),
	"accounts-closed":       always("If this lasts once every range is served, run `strake account reopen`, which asks whether to keep access or to renew it."),
	"frontends-down":        always("Start a front-end. `strake status` says what is wrong with each."),
	"writes-forgotten":      always("Unless those replicas are empty, tell the accounts' owners. If you kept access, withdraw again whatever was withdrawn lately."),
	"replicas-unexplained":  always("Keep the coordinators' disks and logs, and look for reads that fail before you drop anything."),
	"disk-failed":           always("Its replicas are replaced without you. Check the kernel's log, and then mend or replace the disk."),
	"nodes-down":            afterNodesDown,
	"nodes-limping":         always("Look at the node's link, its disk, and whatever else runs on its machine. It gets work again once it answers promptly."),
	"links-failing":         always("Look at the switches and firewalls between those nodes. Requests take another way meanwhile."),
	"coordinators-down":     always("`strake coordinator list` says what is wrong. Start it again, or run `strake coordinator replace` if its machine is gone for good."),
	"new-leader":            always("Nothing needs doing. This usually ends within seconds."),
	"hard-disks-full":       always("Add hard disks, or delete old blobs. Writes go on until the SSDs are full too."),
	"disk-full":             always("Free the space that other programs have taken there, or add a node to that rack."),
	"under-replicated":      whileUnderReplicated,
	"removal-unfinished":    whileRemoving,
	"mirror-short":          always("Mend any other cause first, and then look for \"mirror\" in the leader's log."),
	"time-in-doubt":         always("Find out which time is right, by a clock that has another source."),
	"site-frozen":           always("A failover takes seconds. If this lasts, `strake site status NAME` says why; run the interrupted command again."),
	"site-lagging":          always("Nothing is lost unless this site is. Mend the link, or the other cluster."),
	"rows-unreadable":       always("Keep the disks and the owner's log. `strake status --all` shows whose rows those are; restore them from a backup."),
	"maintenance-failing":   always("Mend any other cause first, and then read the log of the range's owner. The work is tried again without you."),
	"events-delayed":        always("No event is lost. `strake account subscriptions NAME` shows each backlog and its last error."),
	"clock-offset":          always("Mend the time service on that machine."),
	"certificates-expiring": always("Run `strake certs renew`, or replace the files of a certificate of your own."),
}

func always(step string) func(*Status) string { return func(*Status) string { return step } }

func nextStep(code string, s *Status) string {
	if step := nextSteps[code]; step != nil {
		return step(s)
	}
	return ""
}

// afterNodesDown first says whether the data is safe.
func afterNodesDown(s *Status) string {
	var down []string
	heldData, replicasLeft := false, s.Extents.UnderReplicated
	for _, n := range s.Nodes {
		if n.State == Down && n.IsStorage() && !n.IsRemoved() {
			down, heldData, replicasLeft = append(down, n.ID), heldData || slices.Contains(n.Roles, Extent), replicasLeft+n.Replicas
		}
	}
	step := "Start each again, or run `strake node remove ID` for one that is gone for good."
	if len(down) == 1 {
		step = "Start it again, or run `strake node remove " + down[0] + "` if it is gone for good."
	}
	if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.nameless }) {
		step = "If a node is running, DNS lacks its name: publish that, even while the node is not ready. Otherwise: " + step
	}
	switch {
	case len(down) == 0:
		return "`strake status` says what each waits for."
	case !heldData:
		return "No data was stored there. " + step
	case s.Extents.Lost > 0 || s.Extents.Unsealable > 0 || racksOf(s, Down) > 1 && replicasLeft > 0:
		return "Start each again with its disks. Wipe and remove none of them until repair has finished."
	case replicasLeft > 0:
		return "No data is lost, but some has fewer copies until repair has finished. " + step
	}
	return "Repair has finished, and all data is safe on other nodes. " + step
}

// racksOf counts the racks that have an extent node in that state.
func racksOf(s *Status, state NodeState) int {
	racks := map[string]bool{}
	for _, n := range s.Nodes {
		if n.State == state && !n.IsRemoved() && slices.Contains(n.Roles, Extent) {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}

func whileUnderReplicated(s *Status) string {
	if repair := s.Streams.Repair; tooFewRacks(s) != "" || repair.Copying == 0 && (repair.LacksRacks || repair.LacksSpace) {
		return "Repair has nowhere to put the copies. Bring nodes back, or add some."
	}
	return "Repair needs no command. Stop no other node until it has finished."
}

func whileRemoving(s *Status) string {
	if slices.ContainsFunc(s.Nodes, NodeStatus.changesDisks) {
		return "Unmount no disk until this has cleared. Requests are served meanwhile."
	}
	return "If `strake node remove` was interrupted, run it again. `strake node undrain` takes the removal back."
}

// onlyOr returns the name if there is just one, and otherwise what stands for any in a command.
func onlyOr(names []string, placeholder string) string {
	if len(names) == 1 {
		return names[0]
	}
	return placeholder
}
