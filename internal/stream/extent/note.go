package extent

import (
	"strake/internal/stream/extent/journal"
	"strake/internal/wire"
)

// The types of journal record. The numbers are stored.
const (
	recordAppend  = 1 // Blocks of a log, at Offset.
	recordNote    = 2 // A replica's state, with Offset as its length.
	recordForget  = 3 // The replica was deleted, or is a sealed file now.
	recordManager = 4 // Offset is the highest epoch seen of a manager.
)

// note is what the journal remembers of a replica besides its appends. It never
// runs ahead of the disk, so finding less than it says is finding damage.
type note struct {
	isLog, sealed, damaged bool
	fileBytes, goodBytes   int64
}

func noteRecord(r *replica) journal.Record {
	data := wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, r.isLog), r.sealed), r.lost)
	data = wire.AppendInt(wire.AppendInt(data, r.fileBytes), r.keptBytes)
	return journal.Record{Type: recordNote, Extent: uint64(r.id), Offset: r.length, Data: data}
}

func parseNote(data []byte) (note, bool) {
	r := wire.NewReader(data)
	n := note{isLog: r.Bool(), sealed: r.Bool(), damaged: r.Bool(), fileBytes: r.Int(), goodBytes: r.Int()}
	return n, r.Err() == nil && n.fileBytes >= 0 && n.goodBytes >= 0
}
