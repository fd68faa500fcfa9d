// Package entity defines what a table's rows hold, and how they are stored.
//
// A row's key carries the PartitionKey and the RowKey. Its value is a format
// version, the timestamp, and the properties, each a type, a name and a payload.
// Nothing is ever decoded into a tree: readers walk the stored bytes.
//
// Invariants:
//  1. Keys, names and strings are in the encoding that AppendText produces, so
//     comparing their bytes is comparing their UTF-16 code units, as Azure does.
//  2. An entity's properties have distinct, valid names, and none is null.
//  3. A stored key holds no control character, so escaping leaves it unchanged.
package entity

import (
	"encoding/binary"
	"fmt"
)

// The names of the properties that every entity has.
const (
	PartitionKey = "PartitionKey"
	RowKey       = "RowKey"
	Timestamp    = "Timestamp"
)

const (
	formatVersion = 1

	// HeadBytes is what a row's value holds besides its properties.
	HeadBytes = 1 + 8
)

// Entity is one row of a table. Its slices alias whatever it was read from.
type Entity struct {
	PartitionKey []byte
	RowKey       []byte
	Timestamp    Ticks // When it was last written, which is also its ETag.
	Properties   Properties
}

// AppendHead starts a row's value. The properties follow.
func AppendHead(dst []byte, timestamp Ticks) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, formatVersion), uint64(timestamp))
}

// Decode returns the entity that is stored as value under the given keys.
func Decode(partitionKey, rowKey, value []byte) (Entity, error) {
	if len(value) < HeadBytes || value[0] != formatVersion {
		return Entity{}, fmt.Errorf("a stored entity of %d bytes is not in format %d", len(value), formatVersion)
	}
	return Entity{partitionKey, rowKey, Ticks(binary.LittleEndian.Uint64(value[1:])), value[HeadBytes:]}, nil
}

// Lookup returns the value of the named property, which may be a key or the timestamp.
func (e *Entity) Lookup(name []byte) (Value, bool) {
	switch string(name) {
	case PartitionKey:
		return Value{Type: String, Bytes: e.PartitionKey}, true
	case RowKey:
		return Value{Type: String, Bytes: e.RowKey}, true
	case Timestamp:
		return Value{Type: DateTime, Int: int64(e.Timestamp)}, true
	}
	return e.Properties.Lookup(name)
}
