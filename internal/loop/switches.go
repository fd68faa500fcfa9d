package loop

import "strake/internal/experiment"

var (
	joinA, joinB = experiment.New("join-a"), experiment.New("join-b")
	batches      = experiment.New("batch")
	oneSend      = experiment.New("one-send")
	Alarms       = experiment.New("alarm")
	direct       = experiment.New("direct")
	noOffer      = experiment.New("offer")
)
