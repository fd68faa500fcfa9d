package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/wait"
)

const startTimeout = 3 * time.Minute

// machine is one host's part in the run.
type machine struct {
	*settings
	client *admin.Client
	hosts  clientHosts
	nodes  []admin.Node // Those that run here.
}

func onMachine(act func(*machine, context.Context) error) func(context.Context, *settings) error {
	return func(ctx context.Context, s *settings) error {
		client, err := admin.Open(s.dir)
		if err != nil {
			return err
		}
		defer client.Close()
		m := &machine{settings: s, client: client, nodes: where(client.Cluster.Nodes, func(n admin.Node) bool { return hostOf(n) == s.host })}
		if err := errors.Join(readJSON(filepath.Join(s.dir, clientsFile), &m.hosts), os.MkdirAll(s.outDir, 0o755), os.MkdirAll(s.dataDir, 0o755)); err != nil {
			return err
		}
		if !slices.Contains(allHosts(client.Cluster, m.hosts), s.host) {
			return fmt.Errorf("the file of hosts does not name %q; set -host", s.host)
		}
		if s.spares < 0 || m.generators() < 1 {
			return fmt.Errorf("-spares must leave some of the %d generators", len(m.hosts.Generators))
		}
		return act(m, ctx)
	}
}

func hostOf(n admin.Node) string {
	host, _, _ := net.SplitHostPort(n.Addr) // strake init wrote it.
	return host
}

func allHosts(cluster *admin.Cluster, clients clientHosts) []string {
	hosts := append([]string{clients.Checker}, clients.Generators...)
	for _, n := range cluster.Nodes {
		hosts = append(hosts, hostOf(n))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func where(nodes []admin.Node, keep func(admin.Node) bool) []admin.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n admin.Node) bool { return !keep(n) })
}

func (m *machine) generators() int             { return len(m.hosts.Generators) - m.spares }
func (m *machine) isChecker() bool             { return m.host == m.hosts.Checker }
func (m *machine) logFile(n admin.Node) string { return filepath.Join(m.outDir, n.ID+".log") }
func (m *machine) disk(n admin.Node) string    { return filepath.Join(m.dataDir, n.ID) }
func (m *machine) pidFile(n admin.Node) string { return filepath.Join(m.dir, n.ID, "pid") }

func (m *machine) startNodes(ctx context.Context) error {
	for _, n := range m.nodes {
		if err := m.startNode(n); err != nil {
			return err
		}
	}
	if !m.isChecker() {
		return nil
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if _, err := m.client.Found(ctx, admin.FoundOptions{Wait: startTimeout}); err != nil {
		return err
	}
	for range wait.Beats(ctx, time.Second) {
		status, err := m.client.Status(ctx)
		if err == nil && status.AllUp() && status.Serving() {
			slog.Info("every node is up", "nodes", len(status.Nodes), "after", time.Since(began))
			return nil
		}
	}
	return errors.New("not every node came up; strake status says which")
}

// startNode leaves a process that outlives this one.
func (m *machine) startNode(n admin.Node) error {
	log, err := os.OpenFile(m.logFile(n), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(m.binary, "node", "--config", filepath.Join(m.dir, n.ID, "node.toml"), "--data-dir", m.disk(n))
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	return command.Start()
}

func (m *machine) signal(nodes []admin.Node, signal syscall.Signal) (err error) {
	for _, n := range nodes {
		if failure := m.signalNode(n, signal); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s is not running: %w", n.ID, failure))
		}
	}
	return err
}

func (m *machine) signalNode(n admin.Node, signal syscall.Signal) error {
	text, err := os.ReadFile(m.pidFile(n))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return err
	}
	if signal == syscall.SIGKILL { // The number may go to another process.
		defer os.Remove(m.pidFile(n))
	}
	return syscall.Kill(pid, signal)
}

// started returns the nodes here that have not been killed.
func (m *machine) started() []admin.Node {
	return where(m.nodes, func(n admin.Node) bool {
		_, err := os.Stat(m.pidFile(n))
		return err == nil
	})
}

func (m *machine) stop(context.Context) error { return m.signal(m.started(), syscall.SIGKILL) }
