package server

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// The model remembers every rise for ever. The range may refuse more than it does, but only once it has had to forget.
func TestARiseForOneResourceSparesOnlyTheOthers(t *testing.T) {
	const scope = "acme/table"
	for _, names := range []int{5, 2 * maxSparedEntries} {
		random, v, model := rand.New(rand.NewPCG(1, 2)), newMinVersions(1), map[string]uint64{}
		name := func() string { return fmt.Sprint(scope, "/t", random.IntN(names)) }
		var highest uint64
		for step := range uint64(3000) {
			rise := record{minVersion: partition.Guard{Scope: scope, Version: step + random.Uint64N(9)}}
			if random.IntN(700) > 0 {
				rise.raisedFor = name()
			}
			v.applyLocked(rise.minVersion, rise.raisedFor)
			model[rise.raisedFor], highest = max(model[rise.raisedFor], rise.minVersion.Version), max(highest, rise.minVersion.Version)

			resource, guard := name(), partition.Guard{Scope: scope, Version: highest - min(highest, random.Uint64N(20))}
			for key, least := range map[string]uint64{
				resource + "/7/pk\x00row": max(model[""], model[resource]), resource + "/": max(model[""], model[resource]),
				scope + "\x00e/t/1": highest, resource: highest, "acme/blob/t/1/": highest,
			} {
				for _, request := range []partition.Request{{Key: []byte(key), Guard: guard}, {Key: []byte(key), Credentials: []partition.Guard{guard}}} {
					admitted, allowed := v.check(&request) == nil, guard.Version >= least
					if admitted != allowed && (admitted || names < maxSparedEntries) {
						t.Fatalf("step %d: %+v at %q, whose minimum is %d, was admitted: %t", step, guard, key, least, admitted)
					}
				}
			}
		}
		if held := len(*v.spared.Load()); held > maxSparedEntries+1 {
			t.Errorf("%d rises are remembered", held)
		}
	}
}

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
				if err := awaitDurable(b.Context(), outcome); rpc.CodeOf(err) != tc.want {
					t.Errorf("%s, with %+v: got %v", name, request.Credentials, err)
				}
			}
		}
	})
}
