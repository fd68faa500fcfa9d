package stream

import "strake/internal/coordinator"

// Handover is one atomic change that passes sets to new owners. The partition manager gives it to the stream manager of its own process.
type Handover struct {
	// Last has the final commits of owners that have stopped serving.
	Last []CommitRequest

	// Replaces lists sets that those commits have released, and that the successors' sets are to be made from.
	// If it is empty, the successors' sets exist already.
	Replaces []Owner

	// SharesLog says that the one set in Replaces has only sealed its log. It is released with that, and every successor lists it.
	SharesLog bool

	Successors []Successor
	Also       []coordinator.Op // The partition manager's own records.
}

// Successor is the next owner of a set.
type Successor struct {
	Owner
	Node  string
	Avoid string // A node that seems to have failed, if any. The new log is placed elsewhere if it can be.

	// Asks says that it will ask the last owner to yield, so that owner is to go on serving until then.
	Asks bool
}
