// Package nemesis does harm to a cluster on this machine, and records what it did.
//
// It stays within what the promises tolerate. It harms the disks of one rack at
// most, and lets repair finish before the next fault. Whenever it stops more than
// one rack and a minority of the coordinators, it records an outage.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/chaos/history"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond

	// patience is how long the cluster has to mend. It is no promise of speed.
	patience = 2 * time.Minute
)

// Config describes a cluster to harm.
type Config struct {
	Admin    *admin.Client
	Recorder *history.Recorder
	Log      *slog.Logger
	BusyKeys []admin.Key // Faults that aim at an owner or a log aim at one of these.

	NodeAttributes *syscall.SysProcAttr // For the processes that it starts.
}

// Nemesis may be used concurrently, on different nodes.
type Nemesis struct {
	Config
	cluster    *admin.Cluster
	faultFiles map[string]string

	mu      sync.Mutex
	upsets  []*upset
	stopped map[string]bool // On purpose.
	crashes []string
}

// upset adds one fault's part to the state of a node.
type upset func(n admin.Node, state *fault.State)

// New fails unless every node of the cluster has been told to allow faults.
func New(config Config) (*Nemesis, error) {
	n := &Nemesis{Config: config, cluster: config.Admin.Cluster, faultFiles: map[string]string{}, stopped: map[string]bool{}}
	for _, described := range n.cluster.Nodes {
		settings, err := node.LoadConfig(filepath.Join(n.cluster.Dir, described.ID, local.ConfigFile))
		if err != nil {
			return nil, err
		}
		if settings.FaultFile == "" {
			return nil, errors.New("faults destroy disks, and so need a cluster from strake up --allow-faults; or say --faults none")
		}
		n.faultFiles[described.ID] = settings.FaultFile
	}
	return n, n.tellNodes()
}

func (n *Nemesis) node(id string) admin.Node {
	described, _ := n.cluster.Node(id)
	return described
}

// upsetting has the nodes misbehave while during runs.
func (n *Nemesis) upsetting(u upset, during func() error) error {
	n.mu.Lock()
	n.upsets = append(n.upsets, &u)
	n.mu.Unlock()
	err := n.tellNodes()
	if err == nil {
		err = during()
	}
	n.mu.Lock()
	n.upsets = slices.DeleteFunc(n.upsets, func(other *upset) bool { return other == &u })
	n.mu.Unlock()
	return errors.Join(err, n.tellNodes())
}

func (n *Nemesis) tellNodes() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, described := range n.cluster.Nodes {
		state := fault.State{Links: map[string]fault.Link{}}
		for _, u := range n.upsets {
			(*u)(described, &state)
		}
		err = errors.Join(err, fault.Set(n.faultFiles[described.ID], state))
	}
	return err
}

func (n *Nemesis) running(id string) bool { return node.RunningPID(n.node(id).PIDFile) != 0 }

func (n *Nemesis) signal(signal syscall.Signal, ids []string) {
	for _, id := range ids {
		if pid := node.RunningPID(n.node(id).PIDFile); pid != 0 {
			_ = syscall.Kill(pid, signal) // It fails only if the process has gone.
		}
	}
}

// mayStop says whether it is our doing if the nodes do not run.
func (n *Nemesis) mayStop(ids []string, may bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range ids {
		n.stopped[id] = may
	}
}

// stopping has the nodes dead while during runs, and starts them again.
func (n *Nemesis) stopping(ids []string, during func() error) error {
	n.noteCrashes()
	n.mayStop(ids, true)
	defer n.mayStop(ids, false)
	n.signal(syscall.SIGKILL, ids)
	err := await(context.Background(), "killed nodes to exit", func() error { return unless(!slices.ContainsFunc(ids, n.running), "one runs") })
	if err == nil {
		err = during()
	}
	return errors.Join(err, n.start(ids))
}

// start returns once each node has claimed its pid file, or has failed.
func (n *Nemesis) start(ids []string) error {
	exits := map[string]context.Context{}
	for _, id := range ids {
		output, err := os.OpenFile(n.logFile(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		command := exec.Command(n.node(id).Command[0], n.node(id).Command[1:]...)
		command.Stdout, command.Stderr, command.SysProcAttr = output, output, n.NodeAttributes
		if err := command.Start(); err != nil {
			return errors.Join(err, output.Close())
		}
		exit, exited := context.WithCancel(context.Background())
		exits[id] = exit
		go func() {
			defer exited()
			defer output.Close()
			fmt.Fprintln(output, "the process has ended:", command.Wait())
		}()
	}
	return await(context.Background(), "nodes to start", func() error {
		return unless(!slices.ContainsFunc(ids, func(id string) bool { return !n.running(id) && exits[id].Err() == nil }), "one has not")
	})
}

func (n *Nemesis) logFile(id string) string { return filepath.Join(n.cluster.Dir, id, local.LogFile) }

// noteCrashes finds the nodes that have stopped by themselves since it last looked.
func (n *Nemesis) noteCrashes() (crashed []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, described := range n.cluster.Nodes {
		if id := described.ID; !n.stopped[id] && !n.running(id) {
			n.stopped[id], crashed = true, append(crashed, id)
			n.crashes = append(n.crashes, fmt.Sprintf("by %.3fs, %s had stopped by itself; see %s", n.Recorder.Now().Seconds(), id, n.logFile(id)))
		}
	}
	return crashed
}

// Crashes describes each time that a node stopped by itself.
func (n *Nemesis) Crashes() []string {
	n.noteCrashes()
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.crashes)
}

// AwaitMended waits until every node is up, every range is served, and every
// extent has three copies.
func (n *Nemesis) AwaitMended(ctx context.Context) error {
	return await(ctx, "the cluster to mend", func() error {
		if crashes := n.Crashes(); len(crashes) > 0 {
			return permanent{errors.New(crashes[0])}
		}
		return n.mendedWithout(ctx, nil)
	})
}

func (n *Nemesis) mendedWithout(ctx context.Context, absent []string) error {
	status, err := n.Admin.Status(ctx)
	if err != nil {
		return err
	}
	for _, described := range status.Nodes {
		if gone := slices.Contains(absent, described.ID); gone != (described.State == admin.Down) {
			return fmt.Errorf("%s is %s: %s", described.ID, described.State, described.Note)
		}
	}
	for _, disk := range status.Streams.Nodes {
		if disk.Up == slices.Contains(absent, disk.Node.ID) || disk.Up && (disk.Failed || disk.Full) {
			return fmt.Errorf("the disk of %s is not as it should be: %+v", disk.Node.ID, disk)
		}
	}
	if short := status.Extents.UnderReplicated; short > 0 {
		return fmt.Errorf("%d extents are short of copies, and %d have none", short, status.Extents.Lost)
	}
	return unless(status.Serving(), "some ranges are not served")
}

// AwaitVerified reads every replica, until what that finds has been repaired.
func AwaitVerified(ctx context.Context, client *admin.Client) (last stream.Verification, err error) {
	err = await(ctx, "strake verify to pass", func() error {
		if last, err = stream.Verify.Call(ctx, client.Leader, rpc.None{}); err != nil {
			return err
		}
		return unless(last.Clean(), fmt.Sprintf("%+v", last))
	})
	return last, err
}

// permanent is a reason to wait no longer.
type permanent struct{ error }

func await(ctx context.Context, what string, check func() error) error {
	for began := time.Now(); ; {
		err := check()
		if _, hopeless := errors.AsType[permanent](err); err == nil || hopeless {
			return err
		}
		if time.Since(began) > patience || wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("waited %s for %s: %w", time.Since(began).Round(time.Second), what, err)
		}
	}
}

func unless(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
