// Package records encodes what a range stores: its checkpoint, the records of its log, and its rows.
package records

import (
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/attempts"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/outbox"
	"strake/internal/partition/server/rangetime"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// CheckpointFormat is the version of checkpoint records, and so of the log records and rows below them.
const CheckpointFormat = 2

// Checkpoint is a range's checkpoint, kept by the stream manager.
type Checkpoint struct {
	Format      int                `cbor:"Format"`
	Manifest    []byte             `cbor:"Manifest"`
	Logged      uint64             `cbor:"Logged"`           // The manifest covers the log up to this record.
	Clock       rangetime.Ticks    `cbor:"Clock"`            // No write so far has a later time.
	Offset      int64              `cbor:"Offset,omitempty"` // No write so far has a later timestamp than Clock plus this.
	Stored      rangetime.Ticks    `cbor:"Stored"`           // Not even a rebuild that forgot this record would go back to before it.
	NextExpiry  rangetime.Ticks    `cbor:"NextExpiry"`       // No row expires earlier.
	MinVersions map[string]uint64  `cbor:"Floors"`
	Attempts    attempts.Horizon   `cbor:"Attempts"`         // Covers those of the records up to Logged.
	Outbox      []outbox.SavedLane `cbor:"Outbox,omitempty"` // Where the entries in the tables lie.

	// LeastVersion is the range's. Clock and Offset allow for every loss up to that.
	LeastVersion uint64 `cbor:"LeastVersion,omitempty"`
}

// MergeCheckpoints combines the checkpoint records that a range inherited.
func MergeCheckpoints(encoded [][]byte) (merged Checkpoint, manifests [][]byte, err error) {
	merged.MinVersions = map[string]uint64{}
	for i, one := range encoded {
		var part Checkpoint
		if err := wire.Unmarshal(one, &part); err != nil || part.Format != CheckpointFormat {
			return Checkpoint{}, nil, rpc.Errorf(rpc.Corrupt, "a checkpoint has format %d, and this version reads only %d", part.Format, CheckpointFormat)
		}
		manifests = append(manifests, part.Manifest)
		if i == 0 || part.LeastVersion < merged.LeastVersion {
			merged.LeastVersion = part.LeastVersion
		}
		merged.Logged = max(merged.Logged, part.Logged)
		merged.Outbox = append(merged.Outbox, part.Outbox...)
		merged.Attempts = merged.Attempts.Join(part.Attempts)
		timestamp := max(rangetime.Moment{Run: merged.Clock, Offset: merged.Offset}.Timestamp(), rangetime.Moment{Run: part.Clock, Offset: part.Offset}.Timestamp())
		merged.Clock = max(merged.Clock, part.Clock)
		merged.Offset = int64(timestamp) - int64(merged.Clock)
		merged.Stored = max(merged.Stored, part.Stored)
		merged.NextExpiry = rangetime.Earliest(merged.NextExpiry, part.NextExpiry)
		for scope, version := range part.MinVersions {
			merged.MinVersions[scope] = max(merged.MinVersions[scope], version)
		}
	}
	return merged, manifests, nil
}

// Record is what one command wrote.
type Record struct {
	At         rangetime.Moment
	NextExpiry rangetime.Ticks
	MinVersion partition.Guard     // With no Scope if it raised none.
	RaisedFor  string              // The only resource that MinVersion concerns, if there is one. It is not stored.
	Attempt    partition.AttemptID // Zero for an internal job.
	Reply      []byte
	Batch      lsm.Batch

	// TouchesOutbox is false only if the batch neither adds nor deletes an outbox entry. It is not stored.
	TouchesOutbox bool
	MayDiscard    bool // Likewise, if it has no discard.
}

// offsetFollows is set in a record's run time if its offset follows. A record without one is as in format 6.
const offsetFollows = 1 << 62

func AppendMoment(b []byte, m rangetime.Moment) []byte {
	if m.Offset == 0 {
		return wire.AppendUint(b, uint64(m.Run))
	}
	return wire.AppendInt(wire.AppendUint(b, uint64(m.Run)|offsetFollows), m.Offset)
}

func ReadMoment(r *wire.Reader) rangetime.Moment {
	run := rangetime.Ticks(r.Uint())
	if run&offsetFollows == 0 {
		return rangetime.Moment{Run: run}
	}
	return rangetime.Moment{Run: run &^ offsetFollows, Offset: r.Int()}
}

// AppendHead encodes all but the batch, which follows it.
func (r *Record) AppendHead(b []byte) []byte {
	b = wire.AppendUint(AppendMoment(b, r.At), uint64(r.NextExpiry))
	b = wire.AppendUint(wire.AppendBytes(b, r.MinVersion.Scope), r.MinVersion.Version)
	return wire.AppendBytes(r.Attempt.AppendTo(b), r.Reply)
}

// Parse takes no bytes for a record that Sift has left nothing of.
func Parse(encoded []byte) (Record, error) {
	if len(encoded) == 0 {
		return Record{}, nil
	}
	r := wire.NewReader(encoded)
	parsed := Record{
		At: ReadMoment(&r), NextExpiry: rangetime.Ticks(r.Uint()),
		MinVersion: partition.Guard{Scope: r.Text(), Version: r.Uint()},
		Attempt:    partition.ReadAttemptID(&r), Reply: r.Bytes(), Batch: r.Rest(), MayDiscard: true, TouchesOutbox: true,
	}
	return parsed, r.Err()
}

// A stored row is its shape, its expiry if any, its spans, and its value. The
// shape is the number of spans, shifted past a bit that says whether it expires.
const (
	shapeExpires    = 1
	shapeSpansShift = 1
)

// AppendRowHead encodes all but the value, which follows it.
func AppendRowHead(b []byte, row partition.Row) []byte {
	shape := uint64(len(row.Spans)) << shapeSpansShift
	if row.ExpiresAt.IsZero() {
		b = wire.AppendUint(b, shape)
	} else {
		b = wire.AppendUint(wire.AppendUint(b, shape|shapeExpires), uint64(rangetime.TicksOf(row.ExpiresAt)))
	}
	for _, span := range row.Spans {
		b = span.AppendTo(b)
	}
	return b
}

func ParseRow(stored []byte) (row partition.Row, err error) {
	r := wire.NewReader(stored)
	shape := r.Uint()
	if shape&shapeExpires != 0 {
		row.ExpiresAt = rangetime.Ticks(r.Uint()).Time()
	}
	if spans := min(shape>>shapeSpansShift, uint64(len(stored))); spans > 0 {
		row.Spans = slices.Grow([]stream.Span(nil), int(spans))
		for range spans {
			row.Spans = append(row.Spans, stream.ReadSpan(&r))
		}
	}
	row.Value = r.Rest()
	if r.Err() != nil {
		return partition.Row{}, rpc.Errorf(rpc.Corrupt, "a stored row is malformed")
	}
	return row, nil
}

// PlainShape begins a stored row that has neither spans nor an expiry.
const PlainShape = 0
