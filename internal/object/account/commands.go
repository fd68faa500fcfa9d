package account

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Commands are those that run at the owner of the accounts' rows.
func Commands() []*partition.Command {
	return append([]*partition.Command{load, store, nextTenant, noteUse, readUse}, withdrawalCommands...)
}

var (
	load = &partition.Command{Op: 0x18, Name: "account.load", Effect: partition.Reads, Run: runLoad}
	// A key must be revocable on a full cluster too.
	store = &partition.Command{Op: 0x19, Name: "account.store", Effect: partition.Deletes, Run: runStore}
)

const (
	partitionKey = "$accounts" // No account's name starts so.
	versionRow   = "v"
	recordRows   = "a" // And the name.
	recordFormat = 1

	// These start the items of a load's reply that are no rows.
	offsetMark = 0    // The calendar's offset.
	formatMark = 0xfe // The cluster's format.
	moreMark   = 0xff // The name at which the next page starts.

	// pageBytes of rows end a page of a load.
	pageBytes = 4 << 20

	// codeChanged refuses a store that was based on an old version.
	codeChanged = "ConditionNotMet"
)

func rowKey(row string) []byte { return keys.AppendRow([]byte(partitionKey), row) }

func readVersion(tx partition.Tx) (uint64, error) {
	row, found, err := tx.Get(rowKey(versionRow))
	if err != nil || !found {
		return tx.LeastVersion(), err
	}
	r := wire.NewReader(row.Value)
	return max(r.Uint(), tx.LeastVersion()), r.Err()
}

// runLoad replies with the version and the times, and the rows unless the caller has that version. A caller that
// says where to start gets them in pages. The releases before format 8 do not say.
func runLoad(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	known, paged := args.Uint(), args.Len() > 0
	version, err := readVersion(tx)
	reply := wire.AppendInt(wire.AppendUint(nil, version), tx.RunTime().UnixNano())
	present, uncertainty := tx.Present()
	reply = wire.AppendInt(wire.AppendInt(reply, present.UnixNano()), int64(uncertainty))
	reply = wire.AppendBytes(reply, wire.AppendInt([]byte{offsetMark}, int64(tx.Now().Sub(tx.RunTime()))))
	rows := keys.Prefixed(rowKey(recordRows))
	if paged {
		reply = wire.AppendBytes(reply, wire.AppendInt(wire.AppendInt([]byte{formatMark}, int64(tx.Format().Version())), int64(partition.Lead(tx))))
		rows.Start = rowKey(recordRows + args.Text())
	}
	if err != nil || known == version {
		return reply, err
	}
	cursor := tx.Scan(rows)
	for cursor.Next() {
		if paged && len(reply) >= pageBytes {
			return wire.AppendBytes(reply, append([]byte{moreMark}, cursor.Key()[len(rowKey(recordRows)):]...)), nil
		}
		reply = wire.AppendBytes(reply, cursor.Row().Value)
	}
	return reply, cursor.Err()
}

func runStore(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock([]byte(partitionKey))
	version, err := readVersion(tx)
	if err != nil {
		return nil, err
	}
	if known := wire.NewReader(request.Args); known.Uint() != version {
		return nil, &partition.Refusal{Code: codeChanged}
	}
	tx.Put(rowKey(versionRow), partition.Row{Value: wire.AppendUint(nil, version+1)})
	if len(request.Body) == 0 {
		return nil, nil
	}
	tx.Put(request.Key, partition.Row{Value: request.Body})
	old, oldErr := readRecord(tx, request.Key)
	stored, err := parseRecord(request.Body)
	if err = cmp.Or(oldErr, err, stored.checkReplaces(old)); err == nil && stored.withdrawsAccessOf(old) {
		catalog.BeginRevocation(tx, KeyScope(stored.Name), version+1)
	}
	return nil, err
}

// readRecord returns the zero record if there is no row.
func readRecord(tx partition.Tx, key []byte) (record, error) {
	row, found, err := tx.Get(key)
	if !found {
		return record{}, err
	}
	return parseRecord(row.Value)
}

func parseRecord(value []byte) (r record, err error) {
	if len(value) == 0 || value[0] != recordFormat {
		return r, rpc.Errorf(rpc.Corrupt, "an account's row has an unknown format")
	}
	err = wire.Unmarshal(value[1:], &r)
	return r, err
}

var errKeepsChanging = errors.New("somebody else keeps changing the accounts; try again")

// Load returns the rows as they are now. It is cheap if they are still as in known.
func Load(ctx context.Context, executor partition.Executor, known Snapshot) (Snapshot, error) {
	var earlier Snapshot // The pages so far.
	for from, attempts := "", 0; attempts < maxAttempts; {
		s, next, err := loadPage(ctx, executor, known.Version, from)
		switch {
		case err != nil:
			return Snapshot{}, err
		case s.Version == known.Version:
			return s.with(known.records), nil
		case from != "" && s.Version != earlier.Version:
			earlier, from, attempts = Snapshot{}, "", attempts+1
			continue
		}
		s.records = append(earlier.records, s.records...)
		if next == "" {
			return s.with(s.records), nil
		}
		earlier, from = s, next
	}
	return Snapshot{}, errKeepsChanging
}

// with gives the snapshot its rows. Their owner may have yet to hear of a format that they already have.
func (s Snapshot) with(records []record) Snapshot {
	s.records = records
	if s.format < format.V9 && slices.ContainsFunc(records, func(r record) bool { return len(r.FormerKeys) > 0 || r.Seeded != [KeyCount]bool{} }) {
		s.format = format.V9
	}
	return s
}

func loadPage(ctx context.Context, executor partition.Executor, known uint64, from string) (s Snapshot, next string, err error) {
	reply, err := executor.Execute(ctx, load, partition.Request{Key: rowKey(versionRow), Args: wire.AppendBytes(wire.AppendUint(nil, known), from)})
	if err != nil {
		return s, "", err
	}
	r := wire.NewReader(reply)
	s = Snapshot{Version: r.Uint(), now: time.Unix(0, r.Int()), present: time.Unix(0, r.Int()), uncertainty: time.Duration(r.Int())}
	for r.Len() > 0 {
		value := r.Bytes()
		switch item := wire.NewReader(value); item.Byte() {
		case offsetMark:
			s.offset = time.Duration(item.Int())
		case formatMark:
			s.format, s.lead = format.Version(item.Int()), time.Duration(item.Int())
		case moreMark:
			next = string(item.Rest())
		default:
			decoded, err := parseRecord(value)
			if err != nil {
				return s, "", err
			}
			s.records = append(s.records, decoded)
		}
	}
	return s, next, r.Err()
}

func (s Snapshot) store(ctx context.Context, executor partition.Executor, r record) error {
	_, err := executor.Execute(ctx, store, partition.Request{
		Key:  rowKey(recordRows + r.Name),
		Args: wire.AppendUint(nil, s.Version),
		Body: append([]byte{recordFormat}, wire.Marshal(r)...),
	})
	return err
}

// raiseVersion changes no row. It is refused unless they are still as in s.
func (s Snapshot) raiseVersion(ctx context.Context, executor partition.Executor) error {
	_, err := executor.Execute(ctx, store, partition.Request{Key: rowKey(versionRow), Args: wire.AppendUint(nil, s.Version)})
	return err
}
