package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

const account, tableName = "depot", "parcels"

var tablePartitions = []string{"first", "middle", "zenith"}

// drawTableKey returns a key that one of the table's early generations may have.
func drawTableKey(random *rand.Rand) []byte {
	const likelyGenerations = 12
	return keys.AppendEscaped(catalog.Tables.Prefix(account, tableName, 1+2*random.Uint64N(likelyGenerations)), oneOf(random, tablePartitions...))
}

// tableNames creates, uses and deletes one table through the front-ends' own
// caches, and checks that it is gone once a delete has returned.
type tableNames struct {
	mu             sync.Mutex
	seen, buriedTo uint64 // Generations.
}

func (t *tableNames) step(ctx context.Context, f *front, random *rand.Rand) {
	switch random.IntN(8) {
	case 0:
		_ = t.delete(ctx, f)
	case 1, 2:
		_, _ = f.tables.Create(ctx, account, catalog.Entry{Name: tableName})
	default:
		_ = t.use(ctx, f, oneOf(random, readLedger, writeLedger), oneOf(random, tablePartitions...))
	}
}

func (t *tableNames) generations() (seen, buriedTo uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seen, t.buriedTo
}

func (t *tableNames) delete(ctx context.Context, f *front) error {
	seen, _ := t.generations()
	err := f.tables.Delete(ctx, account, tableName)
	if _, missing := errors.AsType[*partition.Refusal](err); err != nil && !missing {
		return err
	} else if !missing {
		f.c.count("tables deleted", 1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buriedTo = max(t.buriedTo, seen)
	return nil
}

func (t *tableNames) use(ctx context.Context, f *front, command *partition.Command, partitionKey string) error {
	_, buriedTo := t.generations()
	return f.tables.With(ctx, account, tableName, func(place *catalog.Place) error {
		request := partition.Request{Key: keys.AppendEscaped(place.Prefix, partitionKey), Args: wire.Marshal(order{BlobBytes: 100})}
		if _, err := place.Execute(ctx, command, request); err != nil {
			return err
		}
		if place.Generation <= buriedTo {
			f.c.violation("deleted is gone", "%s succeeded in generation %d of a table, after its delete returned", command.Name, place.Generation)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.seen = max(t.seen, place.Generation)
		return nil
	})
}
