package account

import (
	"context"
	"crypto/sha256"
	"time"

	"strake/internal/partition"
	"strake/internal/wire"
)

// Front-ends store when each key was last used, beside the accounts. That changes no version, so no front-end reads the accounts again for it.

const (
	useRows   = "u" // And a KeyDigest.
	useFormat = 1
)

var (
	noteUse = &partition.Command{Op: 0x89, Name: "account.note-use", Effect: partition.Deletes, Run: runNoteUse}
	readUse = &partition.Command{Op: 0x8a, Name: "account.read-use", Effect: partition.Reads, Run: runReadUse}
)

// KeyDigest names one key of one account, and does not reveal it.
type KeyDigest [sha256.Size]byte

// DigestOf returns the digest of an account's key.
func DigestOf(account string, key []byte) KeyDigest {
	return sha256.Sum256(append([]byte(account+"/"), key...))
}

func (d KeyDigest) rowKey() []byte { return rowKey(useRows + string(d[:])) }

// NoteUse stores when keys were used, in Unix seconds, unless a later use is known.
func NoteUse(ctx context.Context, executor partition.Executor, used map[KeyDigest]int64) error {
	var args []byte
	for digest, seconds := range used {
		args = wire.AppendInt(wire.AppendBytes(args, digest.rowKey()), seconds)
	}
	_, err := executor.Execute(ctx, noteUse, partition.Request{Key: rowKey(useRows), Args: args})
	return err
}

func runNoteUse(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock([]byte(partitionKey))
	r := wire.NewReader(request.Args)
	for r.Len() > 0 {
		key, seconds := r.Bytes(), r.Int()
		row, _, err := tx.Get(key)
		if err != nil {
			return nil, err
		}
		if seconds > parseUse(row.Value).Unix() {
			tx.Put(key, partition.Row{Value: wire.AppendInt([]byte{useFormat}, seconds)})
		}
	}
	return nil, r.Err()
}

// LastUse returns when a key is known to have been used last, or the zero time.
func LastUse(ctx context.Context, executor partition.Executor, key KeyDigest) (time.Time, error) {
	value, err := executor.Execute(ctx, readUse, partition.Request{Key: key.rowKey()})
	return parseUse(value), err
}

func runReadUse(tx partition.Tx, request partition.Request) ([]byte, error) {
	row, _, err := tx.Get(request.Key)
	return append([]byte(nil), row.Value...), err
}

func parseUse(value []byte) time.Time {
	r := wire.NewReader(value)
	if r.Byte() != useFormat {
		return time.Time{}
	}
	return time.Unix(r.Int(), 0).UTC()
}
