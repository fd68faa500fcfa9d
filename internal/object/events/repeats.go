package events

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A change is forwarded until its blob's range has deleted the entry, and an owner that was paused may forward it at any time after
// that. A spool knows these repeats by the changes' stamps, which give their order in each range, and never by a clock.
//
// It has a seen row for each change from its horizon on. The horizon rises only to a stamp below which every range has deleted its
// entries. So an earlier change is nearly always a paused owner's. But a restore or a recovery can bring new ones with such stamps,
// and 0.8.0 raised the horizon by age. So the sender asks the blob's present owner, and drops a change only if its entry has gone.

// trimInterval lies between two rises of a horizon. It decides only how many seen rows there are.
const trimInterval = 10 * time.Minute

var (
	isWaitingCommand    = &partition.Command{Op: 0xb4, Name: "events.is-waiting", Effect: partition.Reads, Run: runIsWaiting}
	listSeenCommand     = &partition.Command{Op: 0xb5, Name: "events.list-seen", Effect: partition.Reads, Bulk: true, Run: listingSpools(hasSeenRows)}
	raiseHorizonCommand = &partition.Command{Op: 0xb6, Name: "events.raise-horizon", Effect: partition.Deletes, Replication: partition.Local, Run: runRaiseHorizon}
)

func seenFrom(boundary []byte, stamp base.Ticks) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendRow(slices.Clip(boundary), seenRows), uint64(stamp))
}

// seenKey files a change from below the horizon at the horizon, which cannot rise for as long as that change waits.
func seenKey(boundary []byte, horizon base.Ticks, change *blob.ChangeRecord) []byte {
	stamp, hash := base.Ticks(change.Stamp), xxh3.HashString128(change.Container+"/"+change.Name).Bytes()
	if stamp < horizon {
		return binary.BigEndian.AppendUint64(append(seenFrom(boundary, horizon), hash[:]...), uint64(stamp))
	}
	return append(seenFrom(boundary, stamp), hash[:]...)
}

func hasSeenRows(tx partition.Tx, boundary []byte) bool {
	horizon, _ := readHorizon(tx, boundary)
	return tx.Scan(keys.Interval{Start: seenFrom(boundary, horizon), End: seenFrom(boundary, math.MaxInt64)}).Next()
}

// FeedMemory returns the prefixes, in order, of the rows by which an account's change feed knows repeats. A restore loads them before any change.
func FeedMemory(account string) [][]byte {
	boundary := slices.Clip(Spool{account, blob.FeedContainer}.Boundary())
	return [][]byte{keys.AppendRow(boundary, horizonRow), keys.AppendRow(boundary, seenRows)}
}

func readHorizon(tx partition.Tx, boundary []byte) (base.Ticks, error) {
	row, found, err := tx.Get(keys.AppendRow(boundary, horizonRow))
	if err != nil || !found {
		return 0, err
	}
	r := wire.NewReader(row.Value)
	return base.Ticks(r.Int()), r.Err()
}

func storeHorizon(tx partition.Tx, boundary []byte, horizon base.Ticks) {
	tx.Put(keys.AppendRow(boundary, horizonRow), partition.Row{Value: wire.AppendInt(nil, int64(horizon))})
}

func runRaiseHorizon(tx partition.Tx, request partition.Request) ([]byte, error) {
	boundary, args := keys.Boundary(request.Key), wire.NewReader(request.Args)
	tx.Lock(boundary)
	horizon, err := readHorizon(tx, boundary)
	if wanted := base.Ticks(args.Int()); err == nil && wanted > horizon {
		tx.Discard(keys.Interval{Start: seenFrom(boundary, 0), End: seenFrom(boundary, wanted)})
		storeHorizon(tx, boundary, wanted)
	}
	return nil, err
}

// Expire takes the time of expiry off a horizon that an earlier release has stored.
func Expire(tx partition.Tx, key []byte) error {
	boundary := keys.Boundary(key)
	tx.Lock(boundary)
	horizon, err := readHorizon(tx, boundary)
	if err == nil {
		storeHorizon(tx, boundary, horizon)
	}
	return err
}

func runIsWaiting(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	stamp := base.Ticks(args.Int())
	entries := tx.Entries(keys.Boundary(request.Key), blob.ChangeChannel, stamp)
	return wire.AppendBool(nil, entries.Next() && partition.Entry{Key: entries.Key()}.Stamp() == stamp), entries.Err()
}

// withoutDeleted leaves out those of the changes below a horizon whose entries have gone.
func (s *Service) withoutDeleted(ctx context.Context, changes []forwarded, horizon base.Ticks) (left []forwarded, _ error) {
	for _, c := range changes {
		if stamp := c.entry.Stamp(); stamp < horizon {
			reply, err := s.config.Executor.Execute(ctx, isWaitingCommand, partition.Request{Key: keys.Boundary(c.entry.Key), Args: wire.AppendInt(nil, int64(stamp))})
			if r := wire.NewReader(reply); err != nil {
				return nil, err
			} else if !r.Bool() {
				continue
			}
		}
		left = append(left, c)
	}
	return left, nil
}

// Trimmer raises the spools' horizons. The leading coordinator runs one. It may run beside an earlier one.
type Trimmer struct {
	Executor partition.Executor
	Format   *format.Gate // Nil for the newest.
	Log      *slog.Logger

	// Forwarded returns a stamp up to which all of an account's ranges have deleted their changes, and will emit no more.
	Forwarded func(ctx context.Context, executor partition.Executor, account string) (base.Ticks, error)
}

// Run goes on until ctx ends.
func (t Trimmer) Run(ctx context.Context) {
	for wait.Sleep(ctx, wait.UntilTick(trimInterval)) == nil {
		if !t.Format.AtLeast(format.V9) { // An owner of 0.8.0 lets every change pass that is below the horizon.
			continue
		}
		known, err := account.Load(ctx, t.Executor, account.Snapshot{})
		for _, name := range feedsToTend(known) {
			err = errors.Join(err, t.trim(ctx, name))
		}
		if err != nil && ctx.Err() == nil {
			t.Log.Warn("the spools of blob events cannot forget the changes that they have seen", "error", err)
		}
	}
}

// trim writes nothing for an account that has had no changes. It leaves alone one that is being restored, whose changes may be yet to come.
func (t Trimmer) trim(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	spools, err := listSpools(ctx, t.Executor, listSeenCommand, name)
	if err != nil || len(spools) == 0 {
		return err
	}
	if restoring, err := catalog.New(catalog.Containers, t.Executor).HasStaged(ctx, name); err != nil || restoring {
		return err
	}
	through, err := t.Forwarded(ctx, t.Executor, name)
	for i := 0; i < len(spools) && err == nil; i++ {
		_, err = t.Executor.Execute(ctx, raiseHorizonCommand, partition.Request{Key: spools[i].Boundary(), Args: wire.AppendInt(nil, int64(through+1))})
	}
	return err
}
