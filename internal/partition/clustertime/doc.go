// Package clustertime keeps the cluster's two times.
//
// Run time is for timers. It is what the uptimes of a majority of the machines have seen pass, so
// no wall clock moves it. Calendar time is run time plus an offset that follows the wall clocks. It
// is for timestamps and signatures, and deletes nothing. Both count from 1970, and are equal until
// the offset first changes.
//
// The partition manager has a Keeper, which decides both times. Each partition server has a Follower,
// which carries them between heartbeats. Both are state machines: they read no clock and do no I/O.
//
// Invariants:
//  1. Run time never gains more than the uptimes of at least half of the machines, except across an
//     outage that the synchronised clocks of a majority have measured.
//  2. Neither a wall clock nor an operator's word changes run time.
//  3. A term publishes no time until it has heard a majority of the machines, or the uptimes of
//     half, and what it has decided from their word is durable.
//  4. A machine has one vote, however many servers it runs, and counts towards the total even while it is down.
//  5. A Follower's two bounds enclose the leader's run time, however the delay of each heartbeat is divided between its two ways.
package clustertime

import "time"

// Tolerance is how far apart wall clocks may be and still agree. It is far beyond what a working time service leaves.
const Tolerance = 2 * time.Second

// MaxLag is how far a server's earliest bound, by which it dates writes, may be behind the time.
const MaxLag = maxRoundTrip + maxSlack

// Reading is the cluster's time at one instant.
type Reading struct {
	Run    int64         // Run time, in Unix nanoseconds, or zero if the time is not known.
	Offset time.Duration // How far calendar time is ahead of run time.

	// Uncertainty is how far most wall clocks are ahead of calendar time, or zero if they are within Tolerance of it.
	// While no majority of them agree, it may be Record.Shortfall.
	Uncertainty time.Duration

	// Slack is how far the leader may yet move run time forward, once it has heard more machines or heard them more promptly.
	Slack time.Duration

	// Term names the leader's term. The server that is told fills it in.
	Term uint64

	// BootedAt is Boot.BootedAt for the server that is told, or zero. It falls when run time has been set back for good.
	BootedAt int64
}

// Calendar is calendar time, in Unix nanoseconds, or zero if the time is not known.
func (r Reading) Calendar() int64 {
	if r.Run == 0 {
		return 0
	}
	return r.Run + int64(r.Offset)
}
