// Package faults harms real clusters while Microsoft's Go SDK drives all three
// services, and holds the record against every promise. See docs/testing.md.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/tools/chaos"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/nemesis"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

const (
	ranges = 10

	// failover is long enough for the rest to have carried on without a node.
	failover = 5 * time.Second
)

// rate leaves room for the cluster beside a load that runs under the race detector.
var rate = min(400, 50*runtime.GOMAXPROCS(0))

// trial is a cluster under recorded load.
type trial struct {
	*cluster.Cluster
	*chaos.Run
	t      *testing.T
	random *rand.Rand
	report func() *chaos.Report
}

func startCluster(t *testing.T, racks int) *cluster.Cluster {
	t.Parallel()
	return cluster.Start(t, cluster.Options{Racks: racks, Flags: []string{"--allow-faults"}})
}

// begin starts the load. It is checked when the test ends, if not before. With
// no kinds of fault, the test is to harm the cluster by itself.
func begin(t *testing.T, c *cluster.Cluster, seed uint64, faults ...nemesis.Kind) *trial {
	t.Helper()
	return beginWith(t, c, chaos.Options{Faults: faults, Seed: seed})
}

func beginWith(t *testing.T, c *cluster.Cluster, o chaos.Options) *trial {
	t.Helper()
	o.Admin, o.Rate, o.Ranges, o.NodeAttributes = c.Admin, rate, ranges, cluster.EndWithParent()
	o.HistoryFile, o.Log = filepath.Join(t.TempDir(), "history.jsonl"), slog.New(slog.NewTextHandler(t.Output(), nil))
	run, err := chaos.Begin(context.Background(), o)
	must.Succeed(t, err)
	tr := &trial{Cluster: c, Run: run, t: t, random: rand.New(rand.NewPCG(o.Seed, 0))}
	tr.report = sync.OnceValue(tr.finish)
	t.Cleanup(func() { tr.report() })
	tr.carryOn(2 * time.Second)
	return tr
}

func (tr *trial) finish() *chaos.Report {
	report, err := tr.Finish(context.Background())
	must.Succeed(tr.t, err)
	var printed strings.Builder
	report.Print(&printed)
	tr.t.Log(printed.String())
	if len(report.Gaps) > 0 {
		margin.Note(tr.t, "the longest gap in seconds", report.Gaps[0].Seconds, check.MaxGap.Seconds())
	}
	if !report.Passed {
		tr.t.Error("not every check passed")
		slowest, err := tr.Cluster.Run("trace", "--slowest", "--slower-than", "7s")
		tr.t.Logf("where the slowest requests spent their time (error: %v):\n%s", err, slowest)
	}
	if kept := filepath.Join(tr.t.ArtifactDir(), "history.jsonl"); tr.t.Failed() && os.Rename(report.History, kept) == nil {
		tr.t.Logf("go test -artifacts keeps the history, as %s", kept)
	}
	return report
}

// carryOn lets the load run. It waits for no condition: the time is part of the workload.
func (tr *trial) carryOn(d time.Duration) { time.Sleep(d) }

// play injects faults at once, and waits for the cluster to mend.
func (tr *trial) play(faults ...nemesis.Fault) {
	tr.t.Helper()
	for i := range faults {
		faults[i].Seed, faults[i].Hold = tr.random.Uint64(), cmp.Or(faults[i].Hold, failover)
	}
	if !tr.Play(tr.t.Context(), nemesis.Round{Faults: faults}) {
		tr.t.Fatalf("the cluster did not mend after %+v", faults)
	}
}

// setFaults is for a cluster that has no nemesis.
func setFaults(t *testing.T, c *cluster.Cluster, state fault.State, ids ...string) {
	t.Helper()
	for _, id := range ids {
		config, err := node.LoadConfig(filepath.Join(c.Dir, id, local.ConfigFile))
		must.Succeed(t, err)
		must.Succeed(t, fault.Set(config.FaultFile, state))
	}
}

// statusOf returns the HTTP status of a call of the SDK: 200 for any success, and 0 for no answer.
func statusOf[Response any](_ Response, err error) int {
	if refusal, ok := errors.AsType[*azcore.ResponseError](err); ok {
		return refusal.StatusCode
	}
	if err != nil {
		return 0
	}
	return 200
}

func expect[T comparable](got, want T) error {
	if got != want {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return nil
}
