package guards

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/server/records"
)

// The model remembers every rise for ever. The range may refuse more than it does, but only once it has had to forget.
func TestARiseForOneResourceSparesOnlyTheOthers(t *testing.T) {
	const scope = "acme/table"
	for _, names := range []int{5, 2 * maxSparedEntries} {
		random, v, model := rand.New(rand.NewPCG(1, 2)), New(1), map[string]uint64{}
		name := func() string { return fmt.Sprint(scope, "/t", random.IntN(names)) }
		var highest uint64
		for step := range uint64(3000) {
			rise := records.Record{MinVersion: partition.Guard{Scope: scope, Version: step + random.Uint64N(9)}}
			if random.IntN(700) > 0 {
				rise.RaisedFor = name()
			}
			v.ApplyLocked(rise.MinVersion, rise.RaisedFor)
			model[rise.RaisedFor], highest = max(model[rise.RaisedFor], rise.MinVersion.Version), max(highest, rise.MinVersion.Version)

			resource, guard := name(), partition.Guard{Scope: scope, Version: highest - min(highest, random.Uint64N(20))}
			for key, least := range map[string]uint64{
				resource + "/7/pk\x00row": max(model[""], model[resource]), resource + "/": max(model[""], model[resource]),
				scope + "\x00e/t/1": highest, resource: highest, "acme/blob/t/1/": highest,
			} {
				for _, request := range []partition.Request{{Key: []byte(key), Guard: guard}, {Key: []byte(key), Credentials: []partition.Guard{guard}}} {
					admitted, allowed := v.Check(&request, false, new(Passed)) == nil, guard.Version >= least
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
