package etcd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Etcd checksums its log but not its database, so every value is stored as
//
//	format (1) | value | checksum of the key and of all before it (4)
const recordFormat = 2

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the coordinator's disk is damaged")
)

func recordChecksum(key, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, body)
}

func sealRecord(key, value []byte) []byte {
	body := append(append(make([]byte, 0, 1+len(value)+crc32.Size), recordFormat), value...)
	return binary.LittleEndian.AppendUint32(body, recordChecksum(key, body))
}

func openRecord(key, record []byte) ([]byte, error) {
	end := len(record) - crc32.Size
	if end < 1 || binary.LittleEndian.Uint32(record[end:]) != recordChecksum(key, record[:end]) {
		return nil, fmt.Errorf("%w: the record %q fails its checksum", errDamaged, key)
	}
	if record[0] != recordFormat {
		return nil, fmt.Errorf("the record %q has format %d, which this version does not know", key, record[0])
	}
	return record[1:end:end], nil
}

func putOp(key string, value []byte) *pb.RequestOp {
	k := []byte(key)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: k, Value: sealRecord(k, value)}}}
}

// deleteOp deletes the keys from from up to, but not including, end.
func deleteOp(from, end string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(end)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}
