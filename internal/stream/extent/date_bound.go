package extent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"strake/internal/base"
	"strake/internal/rpc"
)

// The file is dateBoundFormat, the bound in eight bytes, and a checksum of both. See stream.KeepDateBound.
const (
	dateBoundFile   = "date-bound"
	dateBoundFormat = 1
	dateBoundBytes  = 1 + 8 + crc32.Size
)

// keepDateBound uses every SSD that works. It fails if it was to raise the bound, and none has it.
func (n *Node) keepDateBound(at base.Ticks) (highest base.Ticks, err error) {
	for _, s := range n.stores() {
		if !s.hard && s.status().Failure == "" {
			stored, storeErr := s.keepDateBound(at)
			highest, err = max(highest, stored), cmp.Or(err, storeErr)
		}
	}
	switch {
	case at == 0:
		return highest, err
	case highest < at:
		return 0, rpc.Errorf(rpc.Unavailable, "no disk of this node could store the date bound: %v", err)
	}
	return highest, nil
}

func (s *store) keepDateBound(at base.Ticks) (base.Ticks, error) {
	if s.keepingDateBound.Acquire(s.life.ctx) != nil {
		return 0, errClosed
	}
	defer s.keepingDateBound.Release()
	stored, err := s.loadDateBound()
	switch {
	case at == 0 || err != nil:
		return stored, err
	case stored >= at: // An earlier attempt may have failed at its last step.
		err = s.fs.SyncDir(".")
	default:
		err = s.replaceFile(dateBoundFile, encodeDateBound(at))
	}
	if err != nil {
		return 0, err
	}
	return max(stored, at), nil
}

func encodeDateBound(at base.Ticks) []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{dateBoundFormat}, uint64(at))
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// loadDateBound returns zero if the file is missing or damaged. Every other node has one too.
func (s *store) loadDateBound() (base.Ticks, error) {
	file, err := s.fs.Open(dateBoundFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	var stored [dateBoundBytes]byte
	_, _ = io.ReadFull(io.NewSectionReader(file, 0, dateBoundBytes), stored[:]) // The checksum says whether that was all.
	if at := base.Ticks(binary.LittleEndian.Uint64(stored[1:])); string(encodeDateBound(at)) == string(stored[:]) {
		return at, nil
	}
	return 0, nil
}
