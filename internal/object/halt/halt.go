// Package halt stops an account's renames and deliveries of events until a backup has its snapshots.
//
// A halt is in the log of each range, and does not lapse. Its record says whose turn it is to take the snapshots.
// Anyone may take over a turn that is not renewed, and leave the result for the backup, which may have stalled.
//
// Invariants:
//  1. Each of an account's halts has a greater number than the last, and begins after that has ended.
//  2. Every command can be repeated, or come late. A range never takes up a halt again once it has lifted it.
//  3. A result is read whole, or not at all.
package halt

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	prefix    = "$halts/"
	recordRow = "h"

	// TurnLife is how long a turn lasts unless it is renewed.
	TurnLife = 2 * time.Second
)

// Commands are those that run at an owner.
func Commands() []*partition.Command { return []*partition.Command{change, mark, putPart, getPart} }

// A full cluster can be backed up too, so those that write count as deletes.
var (
	change = &partition.Command{Op: 0x84, Name: "halt.change", Effect: partition.Deletes, Replication: partition.Local, Run: runChange}
	mark   = &partition.Command{Op: 0x85, Name: "halt.mark", Effect: partition.Deletes, Replication: partition.Local, Run: runMark}
)

var errMalformed = rpc.Errorf(rpc.Invalid, "a command about a halt is malformed")

// Record describes an account's latest halt.
type Record struct {
	Number     uint64     `cbor:"Number"` // As in partition.Halt.
	Open       bool       `cbor:"Open"`
	WithEvents bool       `cbor:"WithEvents"` // It is for the account's spools and queues too, and not only its blobs.
	Taker      uint64     `cbor:"Taker"`      // Whose turn it is.
	Until      base.Ticks `cbor:"Until"`      // The run time at which that turn lapses.
	Result     Result     `cbor:"Result"`     // Of the latest halt that had one.
}

// IsOpen reports whether the halt of that number has yet to end.
func (r Record) IsOpen(number uint64) bool { return r.Open && r.Number == number }

type action uint8

const (
	look action = iota
	begin
	takeTurn
	end
)

// step is the arguments of change.
type step struct {
	Action     action `cbor:"Action"`
	Number     uint64 `cbor:"Number"`
	WithEvents bool   `cbor:"WithEvents"`
	Taker      uint64 `cbor:"Taker"`
	Result     Result `cbor:"Result"`
}

// after returns what a step makes of the record. Least is the range's partition.Tx.LeastVersion.
func (r Record) after(s step, now time.Time, least uint64) Record {
	if now.After(r.Until.Time().Add(stream.PinDuration)) { // Its backup has lost its pin, and has no use for snapshots.
		r.Open = false
	}
	switch {
	case s.Action == begin && !r.Open:
		return Record{Number: (max(r.Number, least) + 1) | 1, Open: true, WithEvents: s.WithEvents, Until: base.TicksOf(now), Result: r.Result}
	case s.Action == takeTurn && r.IsOpen(s.Number) && (r.Taker == s.Taker || !now.Before(r.Until.Time())):
		r.Taker, r.Until = s.Taker, base.TicksOf(now.Add(TurnLife))
	case s.Action == end:
		r.Open = r.Open && r.Number != s.Number
		if s.Result.Number > r.Result.Number {
			r.Result = s.Result
		}
	}
	return r
}

func runChange(tx partition.Tx, request partition.Request) ([]byte, error) {
	var s step
	if wire.Unmarshal(request.Args, &s) != nil || s.Action > end {
		return nil, errMalformed
	}
	tx.Lock(keys.Boundary(request.Key))
	var old Record
	row, found, err := tx.Get(request.Key)
	if found {
		err = cmp.Or(err, wire.Unmarshal(row.Value, &old))
	}
	next := old.after(s, tx.RunTime(), tx.LeastVersion())
	encoded := wire.Marshal(next)
	if next != old {
		tx.Put(request.Key, partition.Row{Value: encoded})
	}
	return encoded, err
}

// Halts are those of one account.
type Halts struct {
	Executor partition.Executor
	Account  string
}

func (h Halts) key(row []byte) []byte {
	return keys.AppendRow(keys.AppendEscaped(nil, prefix+h.Account), row)
}

func (h Halts) change(ctx context.Context, s step) (r Record, _ error) {
	reply, err := h.Executor.Execute(ctx, change, partition.Request{Key: h.key([]byte(recordRow)), Args: wire.Marshal(s)})
	if err == nil {
		err = wire.Unmarshal(reply, &r)
	}
	return r, err
}

// Latest returns the record, which is zero if there has been no halt.
func (h Halts) Latest(ctx context.Context) (Record, error) { return h.change(ctx, step{Action: look}) }

// Begin opens a halt, unless one is open.
func (h Halts) Begin(ctx context.Context, withEvents bool) (Record, error) {
	return h.change(ctx, step{Action: begin, WithEvents: withEvents})
}

// TakeTurn begins or renews a turn at an open halt, unless it is another's.
func (h Halts) TakeTurn(ctx context.Context, number, taker uint64) (Record, error) {
	return h.change(ctx, step{Action: takeTurn, Number: number, Taker: taker})
}

// End closes a halt. The result is zero if there is none.
func (h Halts) End(ctx context.Context, number uint64, result Result) error {
	_, err := h.change(ctx, step{Action: end, Number: number, Result: result})
	return err
}

// Impose puts a halt in force in every range of an interval.
func (h Halts) Impose(ctx context.Context, number uint64, within keys.Interval) error {
	return h.mark(ctx, partition.HaltState{Number: number, InForce: true}, within)
}

// Lift undoes Impose.
func (h Halts) Lift(ctx context.Context, number uint64, within keys.Interval) error {
	return h.mark(ctx, partition.HaltState{Number: number}, within)
}

func (h Halts) mark(ctx context.Context, state partition.HaltState, within keys.Interval) (err error) {
	args := append(wire.AppendUint(nil, state.Version()), h.Account...)
	for more := true; more && err == nil; more = len(within.Start) > 0 && !within.Empty() {
		within.Start, err = h.Executor.Execute(ctx, mark, partition.Request{Key: within.Start, Args: args})
	}
	return err
}

// runMark replies with where its range ends.
func runMark(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	version, account := args.Uint(), args.Rest()
	if args.Err() != nil {
		return nil, errMalformed
	}
	tx.Lock(request.Key)
	partition.Halts.Raise(tx, string(account), partition.HaltStateOf(version))
	return bytes.Clone(tx.Bounds().End), nil
}
