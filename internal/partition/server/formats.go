package server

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

// checkpointFormat is the version of checkpoint records, and so of the log records and rows below them.
const checkpointFormat = 2

// checkpointRecord is a range's checkpoint, kept by the stream manager.
type checkpointRecord struct {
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
}

// mergeCheckpoints combines the checkpoint records that a range inherited.
func mergeCheckpoints(encoded [][]byte) (merged checkpointRecord, manifests [][]byte, err error) {
	merged.MinVersions = map[string]uint64{}
	for _, one := range encoded {
		var part checkpointRecord
		if err := wire.Unmarshal(one, &part); err != nil || part.Format != checkpointFormat {
			return checkpointRecord{}, nil, rpc.Errorf(rpc.Corrupt, "a checkpoint has format %d, and this version reads only %d", part.Format, checkpointFormat)
		}
		manifests = append(manifests, part.Manifest)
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

// record is what one command wrote.
type record struct {
	at         rangetime.Moment
	nextExpiry rangetime.Ticks
	minVersion partition.Guard     // With no Scope if it raised none.
	raisedFor  string              // The only resource that minVersion concerns, if there is one. It is not stored.
	attempt    partition.AttemptID // Zero for an internal job.
	reply      []byte
	batch      lsm.Batch

	// touchesOutbox is false only if the batch neither adds nor deletes an outbox entry. It is not stored.
	touchesOutbox bool
	mayDiscard    bool // Likewise, if it has no discard.
}

// offsetFollows is set in a record's run time if its offset follows. A record without one is as in format 6.
const offsetFollows = 1 << 62

func appendMoment(b []byte, m rangetime.Moment) []byte {
	if m.Offset == 0 {
		return wire.AppendUint(b, uint64(m.Run))
	}
	return wire.AppendInt(wire.AppendUint(b, uint64(m.Run)|offsetFollows), m.Offset)
}

func readMoment(r *wire.Reader) rangetime.Moment {
	run := rangetime.Ticks(r.Uint())
	if run&offsetFollows == 0 {
		return rangetime.Moment{Run: run}
	}
	return rangetime.Moment{Run: run &^ offsetFollows, Offset: r.Int()}
}

// appendHead encodes all but the batch, which follows it.
func (r *record) appendHead(b []byte) []byte {
	b = wire.AppendUint(appendMoment(b, r.at), uint64(r.nextExpiry))
	b = wire.AppendUint(wire.AppendBytes(b, r.minVersion.Scope), r.minVersion.Version)
	return wire.AppendBytes(r.attempt.AppendTo(b), r.reply)
}

func parseRecord(encoded []byte) (record, error) {
	r := wire.NewReader(encoded)
	parsed := record{
		at: readMoment(&r), nextExpiry: rangetime.Ticks(r.Uint()),
		minVersion: partition.Guard{Scope: r.Text(), Version: r.Uint()},
		attempt:    partition.ReadAttemptID(&r), reply: r.Bytes(), batch: r.Rest(), mayDiscard: true, touchesOutbox: true,
	}
	return parsed, r.Err()
}

// A stored row is its shape, its expiry if any, its spans, and its value. The
// shape is the number of spans, shifted past a bit that says whether it expires.
const (
	shapeExpires    = 1
	shapeSpansShift = 1
)

// appendRowHead encodes all but the value, which follows it.
func appendRowHead(b []byte, row partition.Row) []byte {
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

func parseRow(stored []byte) (row partition.Row, err error) {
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
