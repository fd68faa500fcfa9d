package ingest

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

func TestNoEarlierReleaseCanOwnHalfABlobThatExpires(t *testing.T) {
	for name, tc := range map[string]struct {
		rows             int
		expires, earlier bool
		version          format.Version
		want             error
	}{
		"an earlier owner":        {maxBatchRows + 1, true, true, format.V7, errEarlierOwner},
		"nothing expires":         {maxBatchRows + 1, false, true, format.V7, nil},
		"one batch has it all":    {2, true, true, format.V7, nil},
		"another owner":           {maxBatchRows + 1, true, false, format.V7, errOtherOwner},
		"another owner after it":  {maxBatchRows, true, false, format.V7, nil},
		"every owner heeds marks": {maxBatchRows + 1, true, false, format.V8, nil},
	} {
		target := objecttest.NewStore()
		target.Format = format.NewGate(tc.version)
		target.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			target.Epoch.Add(1)
			if tc.earlier && command == writeDivided {
				return nil, rpc.Errorf(rpc.Invalid, "malformed or unknown command %#02x", command.Op)
			}
			return run()
		}
		var err error
		w := NewWriter(target, "restore", nil)
		for i := range tc.rows + 1 { // The last is another blob's.
			var row partition.Row
			if i == 0 && tc.expires {
				row.ExpiresAt = target.Now().Add(time.Hour)
			}
			err = cmp.Or(err, w.Add(t.Context(), keys.AppendRow(fmt.Append(nil, "acme/blob/scans/1/", i/tc.rows), fmt.Sprint("p", i)), row))
		}
		if err := cmp.Or(err, w.Close(t.Context())); err != tc.want {
			t.Errorf("%s: got %v, want %v", name, err, tc.want)
		}
	}
}
