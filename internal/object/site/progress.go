package site

import (
	"context"
	"time"

	"strake/internal/base"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Progress says how far a link has got. The primary keeps it in a row of the account, so it reaches the secondary like any other.
type Progress struct {
	Term uint32 `cbor:"Term"`

	// LastSync is the Last Sync Time. It is zero until the secondary has been seeded.
	LastSync base.Ticks `cbor:"LastSync"`

	// Unseeded are the keys whose rows are yet to be put in the outbox. Once there are none, no such entry is later than SeededAt.
	Unseeded []keys.Interval `cbor:"Unseeded"`
	SeededAt base.Ticks      `cbor:"SeededAt"`
}

var (
	readProgressCommand  = &partition.Command{Op: 0xa9, Name: "site.read-progress", Effect: partition.Reads, Bulk: true, Run: runReadProgress}
	writeProgressCommand = &partition.Command{Op: 0xac, Name: "site.write-progress", Effect: partition.Deletes, Bulk: true, Run: runWriteProgress}
)

func progressKey(account string) []byte { return keys.AppendRow([]byte(account+"/site"), "p") }

func runReadProgress(tx partition.Tx, request partition.Request) ([]byte, error) {
	row, _, err := tx.Get(request.Key)
	return append([]byte(nil), row.Value...), err
}

// runWriteProgress ignores what an earlier leader has worked out, if that is of another term or would take the Last Sync Time back.
func runWriteProgress(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	term := tx.SiteRole(string(keys.Tenant(request.Key))).Term
	row, _, err := tx.Get(request.Key)
	if err != nil {
		return nil, err
	}
	old, err := parseProgress(row.Value, term)
	if err != nil {
		return nil, err
	}
	next, err := parseProgress(request.Body, term)
	if present, _ := tx.Present(); next.Term == term && old.yieldsTo(next.LastSync, present) {
		tx.Put(request.Key, partition.Row{Value: wire.Marshal(next)})
	}
	return nil, err
}

// yieldsTo lets the Last Sync Time go back only from the future, where it lies if both sites' calendars have been set back.
func (p Progress) yieldsTo(lastSync base.Ticks, present time.Time) bool {
	return lastSync >= p.LastSync || p.LastSync.Time().Sub(present) > maxEarly
}

// parseProgress returns the zero Progress for one of another term.
func parseProgress(stored []byte, term uint32) (p Progress, err error) {
	if len(stored) > 0 {
		err = wire.Unmarshal(stored, &p)
	}
	if p.Term != term {
		return Progress{}, err
	}
	return p, err
}

// ReadProgress returns the zero Progress if this site has none of that term yet.
func ReadProgress(ctx context.Context, executor partition.Executor, account string, term uint32) (Progress, error) {
	stored, err := executor.Execute(ctx, readProgressCommand, partition.Request{Key: progressKey(account)})
	if err != nil {
		return Progress{}, err
	}
	return parseProgress(stored, term)
}

func (p Progress) write(ctx context.Context, executor partition.Executor, account string) error {
	_, err := executor.Execute(ctx, writeProgressCommand, partition.Request{Key: progressKey(account), Body: wire.Marshal(p)})
	return err
}

// LastSync returns the Last Sync Time. It is zero at a secondary that may have forgotten writes, since the row need not have gone back with those.
// It is also zero while it lies in the future. It is true then too, but would mislead whoever compares it with a clock.
func LastSync(ctx context.Context, executor partition.Executor, name string, link replication.Link) (base.Ticks, error) {
	progress, err := ReadProgress(ctx, executor, name, link.Site.Term)
	if err != nil {
		return 0, err
	}
	least, latest, err := readFirstRange(ctx, executor, name)
	if err != nil || link.Site.Role == partition.Secondary && link.PredatesLoss(least) || progress.LastSync.Time().Sub(latest) > 2*maxEarly {
		return 0, err
	}
	return progress.LastSync, nil
}
