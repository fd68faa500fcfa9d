package bench

import "fmt"

// history is a partition key of older tracking rows. It lies beside one that the depot writes to, and
// never changes, so that later runs can use it too.
type history struct {
	key  partitionKey
	rows int
}

// dealHistory spreads this generator's share of the older rows evenly over its partition keys.
func (w *depots) dealHistory() {
	partitions := w.partitions()
	each := (w.share(w.options.Shape.History) + len(partitions) - 1) / len(partitions)
	for _, p := range partitions {
		p.past.rows = max(each, scanRows)
	}
}

// writeHistory adds a batch to each partition key in turn, as the passing days would.
func (w *depots) writeHistory() phase {
	partitions := w.partitions()
	each := partitions[0].past.rows
	return phase{fmt.Sprint(each*len(partitions), " older rows"), (each + rowsPerBatch - 1) / rowsPerBatch * len(partitions), func(c *caller, i int) error {
		first := i / len(partitions) * rowsPerBatch
		return w.table.insertBatch(c, partitions[mixedPlace(i, len(partitions))].past.key, first, min(rowsPerBatch, each-first), nil)
	}}
}

// mixedPlace maps any n consecutive numbers to all those below n, with neighbours far apart.
func mixedPlace(i, n int) int {
	const prime = 1<<31 - 1
	return i % n * prime % n
}

func (h *history) judge(row int, version uint64, found bool) error {
	if !found || version != 0 || row >= h.rows {
		return wrong("row %d of %s: found %t at version %d", row, h.key.name, found, version)
	}
	return nil
}

func (h *history) get(c *caller, t *table) error {
	row := c.random.IntN(h.rows)
	version, found, err := t.get(c, h.key, row)
	if err != nil {
		return err
	}
	return h.judge(row, version, found)
}

func (h *history) scan(c *caller, t *table) error {
	first := c.random.IntN(h.rows - scanRows + 1)
	got, complete, err := t.scan(c, h.key, first, make([]rowVersion, 0, scanRows+1))
	if err != nil {
		return err
	}
	return checkScan(got, complete, first, h.rows, h.judge)
}
