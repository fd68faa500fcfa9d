package etcd

import (
	"strake/internal/coordinator"
	"strake/internal/wire"
)

// opEncoder builds a change or a chunk from ops in order of key. Each op is
//
//	bytes shared with the last key | rest of the key | value's length + 1, or 0 to delete | value
type opEncoder struct {
	encoded []byte
	lastKey string
}

func (e *opEncoder) add(op coordinator.Op) {
	shared := 0
	for shared < min(len(op.Key), len(e.lastKey)) && op.Key[shared] == e.lastKey[shared] {
		shared++
	}
	e.encoded = wire.AppendBytes(wire.AppendUint(e.encoded, uint64(shared)), op.Key[shared:])
	if op.Value == nil {
		e.encoded = wire.AppendUint(e.encoded, 0)
	} else {
		e.encoded = append(wire.AppendUint(e.encoded, uint64(len(op.Value))+1), op.Value...)
	}
	e.lastKey = op.Key
}

func encodeOps(ops []coordinator.Op) []byte {
	var e opEncoder
	for _, op := range ops {
		e.add(op)
	}
	return e.encoded
}

// decodeOps visits what an opEncoder was given. The values are parts of encoded.
func decodeOps(encoded []byte, visit func(coordinator.Op) error) error {
	var key []byte
	for r := wire.NewReader(encoded); r.Len() > 0; {
		shared, rest, length := r.Uint(), r.Bytes(), r.Uint()
		if r.Err() != nil || shared > uint64(len(key)) || length > uint64(r.Len())+1 {
			return wire.ErrMalformed
		}
		key = append(key[:shared], rest...)
		op := coordinator.Op{Key: string(key)}
		if length > 0 {
			op.Value = r.Fixed(int(length - 1))
		}
		if err := visit(op); err != nil {
			return err
		}
	}
	return nil
}
