package server

import (
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/maintenance"
	"strake/internal/rpc"
)

// A restore's batch is sent under its first key, and may have the rows of later names too.
func TestAWriteIsNotSparedBeyondItsOwnKey(t *testing.T) {
	const scope = "acme/table"
	live, deleted := keys.AppendRow([]byte(scope+"/a/1/p"), "row"), keys.AppendRow([]byte(scope+"/b/2/p"), "row")
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			tx.RaiseMinVersionFor(partition.Guard{Scope: scope, Version: 3}, []byte(scope+"/b/2/"))
		}))
		for name, tc := range map[string]struct {
			version uint64
			rows    [][]byte
			want    rpc.Code
		}{
			"its own key":      {2, [][]byte{live}, rpc.OK},
			"the deleted name": {2, [][]byte{live, deleted}, rpc.Stale},
			"looked up since":  {3, [][]byte{live, deleted}, rpc.OK},
		} {
			command := &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
				tx.Lock(tc.rows...)
				for _, key := range tc.rows {
					tx.Put(key, partition.Row{})
				}
				return nil, nil
			}}
			guard := partition.Guard{Scope: scope, Version: tc.version}
			for _, request := range []partition.Request{{Key: live, Guard: guard}, {Key: live, Credentials: []partition.Guard{guard}}} {
				outcome := make(chan error, 1)
				(&job{r: r, command: command, request: request, finished: func(err error) { outcome <- err }}).Run()
				if err := maintenance.AwaitDurable(b.Context(), outcome); rpc.CodeOf(err) != tc.want {
					t.Errorf("%s, with %+v: got %v", name, request.Credentials, err)
				}
			}
		}
	})
}
