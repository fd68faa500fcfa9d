package clustertime

import "time"

// Record is what a Keeper stores for the next term. Times are run times, in Unix nanoseconds.
type Record struct {
	Time    int64           `cbor:"Time"`             // When it was stored. Zero until the cluster has a time.
	Servers map[string]Boot `cbor:"Servers"`          // By ID.
	Offset  time.Duration   `cbor:"Offset,omitempty"` // As in Reading.

	// Provisional says that time may have passed uncounted, and that neither synchronised clocks nor
	// an operator have set the calendar since.
	Provisional bool `cbor:"Provisional,omitempty"`

	// Shortfall is how far both clocks of one machine were ahead of the calendar when a leader could not tell whether
	// that machine had jumped or the others had been paused. It lasts until the wall clocks of a majority agree.
	Shortfall time.Duration `cbor:"Shortfall,omitempty"`
}

// Boot says when a server's machine last booted. With it, that machine's uptime tells run time.
type Boot struct {
	Machine  string `cbor:"Machine"`
	ID       string `cbor:"Boot"` // As in Heartbeat.Boot, or empty if BootedAt is not known.
	BootedAt int64  `cbor:"BootedAt"`

	// WallOffset is how far its wall clock was ahead of run time. With it, that clock tells how long
	// the machine was down, if it was and is synchronised.
	WallOffset   time.Duration `cbor:"WallOffset,omitempty"`
	Synchronised bool          `cbor:"Synchronised,omitempty"`
}
