package coordinator

import (
	"fmt"
	"strings"

	"strake/internal/wire"
)

const recordFormat = 1

// Record is the key of one value in the coordinators' state, which is stored as a byte of format and then in CBOR.
type Record[T any] string

// Set returns the op that stores a value.
func (r Record[T]) Set(value T) Op {
	return Op{Key: string(r), Value: append([]byte{recordFormat}, wire.Marshal(value)...)}
}

// Delete returns the op that removes the value.
func (r Record[T]) Delete() Op { return Op{Key: string(r)} }

// Apply changes value if op is for this record. One that has been deleted is zero.
func (r Record[T]) Apply(op Op, value *T) error {
	if op.Key != string(r) {
		return nil
	}
	*value = *new(T)
	if len(op.Value) > 0 && (op.Value[0] != recordFormat || wire.Unmarshal(op.Value[1:], value) != nil) {
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	}
	return nil
}

// Records is the prefix of the keys of many values of one type.
type Records[T any] string

// Of returns the record with a name.
func (r Records[T]) Of(name string) Record[T] { return Record[T](string(r) + name) }

// Apply changes values if op is for one of these records.
func (r Records[T]) Apply(op Op, values map[string]T) error {
	name, ours := strings.CutPrefix(op.Key, string(r))
	if !ours {
		return nil
	}
	var value T
	err := r.Of(name).Apply(op, &value)
	values[name] = value
	if len(op.Value) == 0 {
		delete(values, name)
	}
	return err
}
