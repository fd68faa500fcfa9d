package main

import "slices"

// mutation breaks one safety rule in one way.
type mutation struct {
	rule  int
	what  string
	edits []edit
}

// edit replaces text that must occur exactly once in a file under internal/.
type edit struct{ file, old, new string }

func one(file, old, new string) []edit { return []edit{{file, old, new}} }

// mutations joins the lists of the areas, each of which has a file of its own.
var mutations = slices.Concat(
	logMutations,
	extentMutations,
	valueMutations,
	outboxMutations,
	siteMutations,
	streamManagerMutations,
	erasureMutations,
	encryptionMutations,
	mirrorMutations,
	routerMutations,
	partitionManagerMutations,
	collectorMutations,
	admissionMutations,
	rangeMutations,
	coordinatorMutations,
	frontendMutations,
	objectMutations,
	migrateMutations,
	healthMutations,
	rpcMutations,
	loopMutations,
)
