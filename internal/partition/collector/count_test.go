package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
)

// While a count stands, the warden goes by it.
func TestNoCountOutlastsTheLagOfAQuotaOnceBlobsHaveChanged(t *testing.T) {
	const lag, few, many = 20 * time.Second, 1000, 1_000_000
	stands := func(rows int) (counted bool) {
		synctest.Test(t, func(*testing.T) {
			c := New(Config{})
			found := c.beginScan()
			for range rows {
				found.count([]byte("tenant/blob"), partition.Row{})
			}
			c.keepTotals(found)
			c.changes.Add(1)
			time.Sleep(lag)
			counted = c.Counted()
		})
		return counted
	}
	if stands(few) {
		t.Error("it does in a small range")
	}
	if stands(many) {
		t.Error("it does in a range of a million rows")
	}
}
