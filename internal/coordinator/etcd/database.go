package etcd

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"strake/internal/coordinator"
)

// databaseReader reads an etcd database that nothing is writing.
type databaseReader struct{ tx *bolt.Tx }

// readDatabase turns the panics and faults that a damaged file causes into errors.
func readDatabase(path string, read func(*databaseReader) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer panicAsDamage(&err)
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("%w: %v", errDamaged, err)
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error { return read(&databaseReader{tx}) })
}

// applied is the last log entry that the database reflects.
func (d *databaseReader) applied() position {
	meta := d.tx.Bucket(schema.Meta.Name())
	return position{
		Term:  binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName)),
		Index: binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName)),
	}
}

// walk checks and visits every key of every bucket.
func (d *databaseReader) walk(visit func(bucket, key, value []byte) error) error {
	return d.tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		var previous []byte
		holdsRevisions := bytes.Equal(name, schema.Key.Name())
		return bucket.ForEach(func(key, value []byte) error {
			if bytes.Compare(previous, key) >= 0 {
				return fmt.Errorf("%w: keys are out of order", errDamaged)
			}
			if previous = key; holdsRevisions {
				if err := checkRevision(key, value); err != nil {
					return err
				}
			}
			return visit(name, key, value)
		})
	})
}

func checkRevision(revision, stored []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(stored, &kv); err != nil {
		return fmt.Errorf("%w: %v", errDamaged, err)
	}
	if mvcc.IsTombstone(revision) {
		return nil
	}
	if mvcc.BytesToRev(revision).Main != kv.ModRevision {
		return fmt.Errorf("%w: the record %q is under the wrong revision", errDamaged, kv.Key)
	}
	_, err := openRecord(kv.Key, kv.Value)
	return err
}

// databaseWriter fills a new etcd database. Its first error sticks.
type databaseWriter struct {
	db       *bolt.DB
	tx       *bolt.Tx
	txWrites int
	err      error
}

const writesPerTransaction = 50_000

func createDatabase(path string) *databaseWriter {
	const mappedBytes = 1 << 30 // Spares remapping as the file grows.
	w := new(databaseWriter)
	w.db, w.err = bolt.Open(path, 0o600, &bolt.Options{NoSync: true, NoGrowSync: true, InitialMmapSize: mappedBytes})
	if w.err == nil {
		w.tx, w.err = w.db.Begin(true)
	}
	return w
}

func (w *databaseWriter) put(bucket, key, value []byte) error {
	var b *bolt.Bucket
	if w.err == nil {
		b, w.err = w.tx.CreateBucketIfNotExists(bucket)
	}
	if w.err == nil {
		b.FillPercent = 1 // Keys come in order.
		w.err = b.Put(key, bytes.Clone(value))
	}
	if w.txWrites++; w.err == nil && w.txWrites%writesPerTransaction == 0 {
		if w.err = w.tx.Commit(); w.err == nil {
			w.tx, w.err = w.db.Begin(true)
		}
	}
	return w.err
}

// finish records how much the database has applied and who the members are, and syncs it.
func (w *databaseWriter) finish(applied position, roster coordinator.Roster, scheme string) error {
	w.put(schema.Meta.Name(), schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, applied.Index))
	w.put(schema.Meta.Name(), schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, applied.Term))
	for index, seat := range roster.Seats {
		m := membership.Member{ID: memberID(index)}
		m.Name, m.PeerURLs = seat.ID, []string{raftURL(scheme, seat)}
		encoded, err := json.Marshal(m)
		w.err = errors.Join(w.err, err)
		w.put(schema.Members.Name(), schema.BackendMemberKey(m.ID), encoded)
	}
	if w.err == nil {
		w.err = errors.Join(w.tx.Commit(), w.db.Sync())
	}
	return w.err
}

func (w *databaseWriter) close() {
	if w.tx != nil {
		_ = w.tx.Rollback() // Fails harmlessly after a commit.
	}
	if w.db != nil {
		w.db.Close()
	}
}
