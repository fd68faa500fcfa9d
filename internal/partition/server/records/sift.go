package records

import (
	"slices"

	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// Sift is a client.Sieve. What it leaves gives a part of a split all that a flush of those records would have given it.
//
// A record keeps its head if it has a write for the part, or raises a minimum version. Of the others only the latest times
// remain, since their heads would cross the network once for every part. So the part cannot tell that an attempt which it has
// not found was never applied: it may have written only to other parts' keys.
func Sift(log [][]byte, within stream.Keys) error {
	var byRun, byTimestamp Record
	runAt, timestampAt := -1, -1
	for i, encoded := range log {
		record, err := Parse(encoded)
		if err != nil {
			return err
		}
		own, err := record.Batch.Within(keys.Interval(within))
		switch {
		case err != nil:
			return err
		case len(own) == 0 && record.MinVersion.Scope == "":
			log[i] = nil
			if record.At.Run >= byRun.At.Run {
				byRun.At, runAt = record.At, i
			}
			if record.At.Timestamp() >= byTimestamp.At.Timestamp() {
				byTimestamp.At, timestampAt = record.At, i
			}
		case len(own) < len(record.Batch):
			log[i] = slices.Concat(encoded[:len(encoded)-len(record.Batch)], own)
		}
	}
	if runAt >= 0 {
		log[runAt] = byRun.AppendHead(nil)
	}
	if timestampAt >= 0 {
		log[timestampAt] = byTimestamp.AppendHead(nil)
	}
	return nil
}
