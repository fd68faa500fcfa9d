package coordinator

import "strake/internal/wire"

// OpEncoder builds a change, or a chunk of a snapshot, from ops in order of key. Each op is
//
//	bytes shared with the last key | rest of the key | value's length + 1, or 0 to delete | value
type OpEncoder struct {
	Encoded []byte
	lastKey string
}

// Add appends op to Encoded.
func (e *OpEncoder) Add(op Op) {
	shared := 0
	for shared < min(len(op.Key), len(e.lastKey)) && op.Key[shared] == e.lastKey[shared] {
		shared++
	}
	e.Encoded = wire.AppendBytes(wire.AppendUint(e.Encoded, uint64(shared)), op.Key[shared:])
	if op.Value == nil {
		e.Encoded = wire.AppendUint(e.Encoded, 0)
	} else {
		e.Encoded = append(wire.AppendUint(e.Encoded, uint64(len(op.Value))+1), op.Value...)
	}
	e.lastKey = op.Key
}

// EncodeOps gives all of ops to an OpEncoder.
func EncodeOps(ops []Op) []byte {
	var e OpEncoder
	for _, op := range ops {
		e.Add(op)
	}
	return e.Encoded
}

// DecodeOps visits what an OpEncoder was given. The values are parts of encoded.
func DecodeOps(encoded []byte, visit func(Op) error) error {
	var key []byte
	for r := wire.NewReader(encoded); r.Len() > 0; {
		shared, rest, length := r.Uint(), r.Bytes(), r.Uint()
		if r.Err() != nil || shared > uint64(len(key)) || length > uint64(r.Len())+1 {
			return wire.ErrMalformed
		}
		key = append(key[:shared], rest...)
		op := Op{Key: string(key)}
		if length > 0 {
			op.Value = r.Fixed(int(length - 1))
		}
		if err := visit(op); err != nil {
			return err
		}
	}
	return nil
}
