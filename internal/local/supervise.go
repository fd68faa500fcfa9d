package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/retry"
	"strake/internal/wait"
)

// The pause before a restart doubles while a node keeps dying within healthyLifetime.
var restartBackoff = retry.Backoff{First: 200 * time.Millisecond, Limit: 5 * time.Second}

const (
	healthyLifetime = 5 * time.Second

	otherRunnerPollInterval = 250 * time.Millisecond
	stopPollInterval        = 20 * time.Millisecond
	stopTimeout             = 5 * time.Second
)

// supervisor keeps a local cluster's processes running.
type supervisor struct {
	dir     string
	nodes   []admin.Node
	restart bool
	log     *slog.Logger
	ctx     context.Context // Ends when it is time to stop.
	cancel  context.CancelFunc
	keepers sync.WaitGroup
}

func supervise(cluster *admin.Cluster, restart bool, log *slog.Logger) *supervisor {
	s := &supervisor{dir: cluster.Dir, nodes: cluster.Nodes, restart: restart, log: log}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, n := range s.nodes {
		s.keepers.Go(func() { s.keep(n) })
	}
	return s
}

// keep runs one node, and restarts it. While somebody else is running that node, it only watches.
func (s *supervisor) keep(n admin.Node) {
	for failures := 0; s.ctx.Err() == nil; {
		if node.RunningPID(n.PIDFile) != 0 {
			if !s.restart {
				return
			}
			_ = wait.Sleep(s.ctx, otherRunnerPollInterval)
			continue
		}
		began := time.Now()
		err := s.runOnce(n)
		if time.Since(began) > healthyLifetime {
			failures = 0
		}
		// An interrupt from the terminal may reach the node before it reaches us.
		if wait.Sleep(s.ctx, restartBackoff.Pause(failures)) != nil {
			return
		}
		if cluster, err := admin.Load(s.dir); err == nil && cluster.Coordinators.Removes(n.ID) {
			return
		}
		s.log.Warn("a node has stopped", "node", n.ID, "how", err, "restarting", s.restart)
		if !s.restart {
			return
		}
		failures++
	}
}

// runOnce returns how the node's process ended.
func (s *supervisor) runOnce(n admin.Node) error {
	path := filepath.Join(filepath.Dir(n.PIDFile), LogFile)
	output, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	child := exec.CommandContext(s.ctx, n.Command[0], n.Command[1:]...)
	child.Stdout, child.Stderr, child.WaitDelay = output, output, stopTimeout
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child.SysProcAttr = endWithParent()
	child.Cancel = func() error { terminate(child.Process.Pid); return nil }
	if err := child.Run(); child.ProcessState == nil || child.ProcessState.ExitCode() < 0 {
		return err
	}
	return fmt.Errorf("%s; %s ends: %s", child.ProcessState, path, lastLine(output))
}

func lastLine(file *os.File) []byte {
	const longest = 400
	size, _ := file.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(0, size-longest), longest))
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}

// terminate sends SIGINT, since there will be nobody to hand ranges over to. It
// also wakes the process, since one that is paused handles no signal.
func terminate(pid int) {
	_ = syscall.Kill(pid, syscall.SIGINT) // It fails only if the process has gone.
	_ = syscall.Kill(pid, syscall.SIGCONT)
}

// stop ends our own children, and any nodes that were started by hand.
func (s *supervisor) stop() {
	s.cancel()
	defer s.keepers.Wait()
	running := slices.Clone(s.nodes)
	told := map[int]bool{}
	for began := time.Now(); len(running) > 0 && time.Since(began) < 2*stopTimeout; time.Sleep(stopPollInterval) {
		running = slices.DeleteFunc(running, func(n admin.Node) bool {
			pid := node.RunningPID(n.PIDFile)
			if pid != 0 && time.Since(began) > stopTimeout {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			} else if pid != 0 && !told[pid] {
				told[pid] = true
				terminate(pid)
			}
			return pid == 0
		})
	}
}

// checkPorts turns a clash into one clear line, before anything starts.
func checkPorts(cluster *admin.Cluster) error {
	for _, n := range cluster.Nodes {
		if node.RunningPID(n.PIDFile) != 0 {
			continue
		}
		config, err := node.ReadConfig(filepath.Join(cluster.Dir, n.ID, ConfigFile))
		if err != nil {
			return err
		}
		node.AwaitPorts(config)
		for _, port := range config.Ports() {
			listener, err := net.Listen("tcp", config.Network.Addr(port.Number))
			if err != nil {
				return fmt.Errorf("%s cannot have port %d (%w); choose another --port", n.ID, port.Number, err)
			}
			listener.Close()
		}
	}
	return nil
}
