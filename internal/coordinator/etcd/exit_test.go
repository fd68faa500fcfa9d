package etcd

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"strake/test/known"
)

var failedSnapshot = regexp.MustCompile(`etcd: failed to save.*snapshot.*no such file`)

// The coordinators run in a child, which may not survive.
func TestAMemberWhoseFilesVanishJustBeforeASnapshotGoesOn(t *testing.T) {
	const childVariable = "STRAKE_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		vanishBeforeASnapshot(t)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	var symptom error
	if err != nil && failedSnapshot.Match(output) {
		symptom = errors.New("etcd ended the process")
	} else if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	known.Bug(t, "etcd-exit", symptom)
}

func vanishBeforeASnapshot(t *testing.T) {
	const writers = 32
	g := startGroup(t, 3)
	fillTo := func(index uint64) {
		g.await("entries", func() bool {
			leader := g.term().member.server
			var writing sync.WaitGroup
			for range writers {
				writing.Go(func() { _, _ = leader.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("absent")}) }) // It takes an entry, and changes nothing.
			}
			writing.Wait()
			return leader.AppliedIndex() >= index
		})
	}
	fillTo(entriesBetweenSnapshots - 2*writers)
	victim := (g.leader() + 1) % 3
	m := g.runs[victim].member.Load()
	g.await("its files to go", func() bool { return os.RemoveAll(g.dirs[victim]) == nil })
	fillTo(entriesBetweenSnapshots + 2*writers)
	g.await("a new member", func() bool { return g.runs[victim].member.Load() != m && g.runs[victim].Condition().FitToLead() })
}
