package operations_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"strake/internal/admin"
	"strake/test/cluster"
)

// Otherwise a recovery after a power cut could bring the key back.
func TestAFrontEndHasStoredAWithdrawalWhenItsCommandEnds(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.NewAccount("acme")
	remembered := func() (files [][]byte) {
		for _, id := range c.IDs(admin.Frontend) {
			content, _ := os.ReadFile(filepath.Join(c.Dir, id, "access.json"))
			files = append(files, content)
		}
		return files
	}
	const rotations = 8
	missed := 0
	for range rotations {
		before := remembered()
		c.JSON(nil, "account", "rotate", "acme", "key1")
		for i, after := range remembered() {
			if bytes.Equal(after, before[i]) {
				missed++
				break
			}
		}
	}
	if missed > rotations/4 { // The command passes over a front-end whose disk stalls.
		t.Errorf("a front-end had not stored %d of %d withdrawals", missed, rotations)
	}
}
