//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"

	"strake/test/lab/network"
	"strake/test/lab/quota"
)

const (
	nodeMemory     = "200MiB"
	nodeProcessors = 2
	startTimeout   = "90s"
)

// cluster is a running cluster, and one more host for its clients and its operator.
// The clients and the coordinators have the network's delay, but no limits.
type cluster struct {
	binary    string
	shape     shape
	workspace *workspace
	network   *network.Network
	nodes     []*node
	thieves   map[*network.Host]func() error // Each ends the theft of one machine's processors.

	mu        sync.Mutex
	processes []*process // All that were started in the background.
}

// node has the fields of cluster.json that the lab needs.
type node struct {
	ID    string   `json:"id"`
	Rack  string   `json:"rack"`
	Roles []string `json:"roles"`
	Addr  string   `json:"address"`

	host    *network.Host
	group   quota.Group
	process *process
}

func (n *node) isCoordinator() bool { return slices.Contains(n.Roles, "coordinator") }

// process is a command that runs in the background.
type process struct {
	name  string
	cmd   *exec.Cmd
	ended chan struct{}
	err   error // Set before ended is closed.

	mu    sync.Mutex
	holds int // So many faults keep it stopped.
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // It may have ended already.
	<-p.ended
}

// start returns once the cluster is healthy. Its nodes have no limits yet. The caller closes
// the cluster even if there is an error.
func (c *cluster) start(ctx context.Context) (err error) {
	coordinators := 3
	if c.shape.racks() >= 5 {
		coordinators = 5
	}
	c.thieves = map[*network.Host]func() error{}
	c.network, err = network.New(1+c.shape.machines()+coordinators, c.shape.RoundTrip)
	if err != nil {
		return err
	}
	if err := c.configure(ctx); err != nil {
		return err
	}
	for _, n := range c.nodes {
		n.group, err = c.workspace.quotas.NewGroup(c.workspace.groupName(n.ID))
		if err != nil {
			return err
		}
		if !n.isCoordinator() { // Hundreds of nodes would starve the switch and the clients, which may all count as one program.
			if err := n.group.Yield(); err != nil {
				return err
			}
		}
		if err := c.startNode(n); err != nil {
			return err
		}
	}
	// A build that founds the cluster by itself may refuse this, so only the cluster's health decides.
	founding := c.operate(ctx, nil, "coordinator", "found")
	if err := c.operate(ctx, nil, "status", "--wait", startTimeout); err != nil {
		return errors.Join(founding, err)
	}
	return nil
}

// configure runs strake init for the network's hosts.
func (c *cluster) configure(ctx context.Context) error {
	var list bytes.Buffer
	hosts := map[string]*network.Host{}
	for i, h := range c.network.Hosts[1:] {
		hosts[h.Addr.String()] = h
		if i < c.shape.machines() {
			list.WriteString(strings.Repeat(fmt.Sprintf("%s r%d\n", h.Addr, i%c.shape.racks()+1), c.shape.PerMachine))
		} else {
			fmt.Fprintf(&list, "%s r%d coordinator\n", h.Addr, i-c.shape.machines()+1)
		}
	}
	file := c.workspace.path("hosts")
	if err := os.WriteFile(file, list.Bytes(), 0o644); err != nil {
		return err
	}
	var written struct{ Nodes []*node }
	if err := c.run(ctx, &written, "init", "--out", c.dir(), "--hosts", file, "--memory", nodeMemory); err != nil {
		return err
	}
	c.nodes = written.Nodes
	for _, n := range c.nodes {
		addr, _, _ := strings.Cut(n.Addr, ":")
		n.host = hosts[addr]
		if n.host == nil {
			return fmt.Errorf("strake init put %s at %q, which is no host of the lab's", n.ID, n.Addr)
		}
		if err := setProcessors(c.configFile(n)); err != nil {
			return err
		}
	}
	return nil
}

// setProcessors keeps a node from sizing itself for the whole machine.
func setProcessors(configFile string) error {
	text, err := os.ReadFile(configFile)
	if err != nil {
		return err
	}
	var config map[string]any
	if err := toml.Unmarshal(text, &config); err != nil {
		return err
	}
	config["cpus"] = nodeProcessors
	text, err = toml.Marshal(config)
	if err != nil {
		return err
	}
	return os.WriteFile(configFile, text, 0o600)
}

func (c *cluster) dir() string                { return c.workspace.path("cluster") }
func (c *cluster) configFile(n *node) string  { return filepath.Join(c.dir(), n.ID, "node.toml") }
func (c *cluster) logFile(name string) string { return c.workspace.path(name + ".log") }
func (c *cluster) clientHost() *network.Host  { return c.network.Hosts[0] }

func (c *cluster) startNode(n *node) (err error) {
	n.process, err = c.spawn(n.host, n.ID, "node", "--config", c.configFile(n))
	if err != nil {
		return err
	}
	return n.group.Add(n.process.cmd.Process.Pid)
}

// command has an empty environment, so that no proxy or setting of Go's runtime reaches the program.
func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Env = []string{}
	return cmd
}

// spawn starts a command in the background. Its messages go to the log of that name.
func (c *cluster) spawn(host *network.Host, name string, args ...string) (*process, error) {
	log, err := os.OpenFile(c.logFile(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{name: name, cmd: c.command(context.Background(), args...), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if err := host.Start(p.cmd); err != nil {
		return nil, err
	}
	go func() {
		p.err = p.cmd.Wait()
		close(p.ended)
	}()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processes = append(c.processes, p)
	return p, nil
}

func (c *cluster) running() []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.processes), (*process).hasEnded)
}

// run runs a command on the clients' host, and decodes what it prints into result, unless that is nil.
func (c *cluster) run(ctx context.Context, result any, args ...string) error {
	var output, messages bytes.Buffer
	cmd := c.command(ctx, append(args, "--json")...)
	cmd.Stdout, cmd.Stderr = &output, &messages
	err := c.clientHost().Start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err == nil && result != nil {
		err = json.Unmarshal(output.Bytes(), result)
	}
	if err != nil {
		return fmt.Errorf("strake %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(messages.Bytes()))
	}
	return nil
}

// operate is run, for a command that takes the cluster's directory.
func (c *cluster) operate(ctx context.Context, result any, args ...string) error {
	return c.run(ctx, result, append(args, "--dir", c.dir())...)
}

// location is what strake locate prints.
type location struct {
	Range json.Number `json:"range"`
	Owner string      `json:"owner"`
	Key   string      `json:"key"`
}

func (c *cluster) locate(ctx context.Context, key ...string) (l location, err error) {
	err = c.operate(ctx, &l, append([]string{"locate"}, key...)...)
	return l, err
}

// owners returns the owner of each range.
func (c *cluster) owners(ctx context.Context) (owners []string, err error) {
	var status struct{ Ranges []struct{ Owner string } }
	err = c.operate(ctx, &status, "status", "--all")
	for _, r := range status.Ranges {
		owners = append(owners, r.Owner)
	}
	return owners, err
}

// link is the link that a node has while the limits apply and it has no fault.
func (c *cluster) link(n *node) network.Link {
	if n.isCoordinator() {
		return network.Link{}
	}
	return c.shape.Link
}

// limit gives each storage machine the shape's link, and each of its nodes the quota.
func (c *cluster) limit() (err error) {
	for _, n := range c.nodes {
		if !n.isCoordinator() {
			n.host.SetLink(c.shape.Link)
			err = errors.Join(err, n.group.Limit(c.shape.Cores))
		}
	}
	return err
}

// unlimit lifts every limit, mends every link, and ends every theft.
func (c *cluster) unlimit() (err error) {
	for _, n := range c.nodes {
		n.host.SetLink(network.Link{})
		err = errors.Join(err, n.group.Limit(0), returnProcessors(c, n))
	}
	return err
}

// close ends every process, and copies the logs and the generators' reports to keepIn, unless that is empty.
func (c *cluster) close(keepIn string) (err error) {
	for _, stop := range c.thieves {
		err = errors.Join(err, stop())
	}
	for _, p := range c.processes {
		_ = p.cmd.Process.Kill() // All at once, so that none reacts to the others' end.
	}
	for _, p := range c.processes {
		<-p.ended
	}
	if c.network != nil {
		c.network.Close()
	}
	if keepIn != "" {
		err = errors.Join(err, os.RemoveAll(c.dir()), os.CopyFS(keepIn, os.DirFS(c.workspace.dir)))
	}
	return errors.Join(err, c.workspace.remove())
}
