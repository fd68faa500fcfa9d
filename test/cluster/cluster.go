// Package cluster runs the real binary for tests, through the same commands and
// files that an operator uses.
//
// A cluster ends with its test, and prints the end of each node's log if that
// failed. Methods that return no error fail the test, so call those only from
// the test's own goroutine.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
)

// Timeout is how long a wait lasts before it fails the test. It is no promise of
// speed: a test that checks one measures for itself.
const Timeout = 90 * time.Second

const (
	pollInterval = 50 * time.Millisecond
	logTailLines = 40
)

// Options describe a cluster. The zero value is the smallest that survives a fault.
type Options struct {
	Racks        int    // Default 4, which gives three coordinators; 5 or more give five.
	NodesPerRack int    // Default 1.
	Memory       string // For each storage node. Default 256MiB.
	Restart      bool   // Have strake up restart nodes that die.
	Flags        []string
	From         fs.FS // The directory of a cluster that has been stopped, to start from a copy of.
}

// Cluster is a running cluster.
type Cluster struct {
	*admin.Cluster
	Admin *admin.Client

	t      testing.TB
	upArgs []string
	up     *process

	foundsAtStart bool // StartNodes has yet to found it.
}

// Start runs strake up, and returns once it serves and every node is up.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	return StartWith(t, Binary(t), options)
}

// StartWith is Start for another build of strake. Every later command runs this build.
func StartWith(t testing.TB, binary string, options Options) *Cluster {
	t.Helper()
	racks, perRack := cmp.Or(options.Racks, 4), cmp.Or(options.NodesPerRack, 1)
	port := ReservePorts(t, (racks*perRack+5)*5)
	c := newCluster(t)
	if options.From != nil {
		c.must(os.CopyFS(c.Dir, options.From))
	}
	c.upArgs = append([]string{
		"up", "--dir", c.Dir, "--port", strconv.Itoa(port), "--racks", strconv.Itoa(racks), "--nodes-per-rack", strconv.Itoa(perRack),
		"--memory", cmp.Or(options.Memory, "256MiB"), "--no-restart=" + strconv.FormatBool(!options.Restart),
	}, options.Flags...)
	if binary != Binary(t) {
		c.UpWith(binary)
		return c
	}
	c.launch(binary)
	if options.From != nil { // It may have been stopped for longer than the clocks' word is taken for.
		c.Await("the clocks to be accepted", func() error {
			_, err := c.Run("clock", "accept")
			return err
		})
	}
	c.AwaitHealthy()
	return c
}

// Init is InitUnfounded, but the first StartNodes that leaves every coordinator running also founds the cluster.
func Init(t testing.TB, hosts []string, flags ...string) *Cluster {
	t.Helper()
	c := InitUnfounded(t, hosts, flags...)
	c.foundsAtStart = true
	return c
}

// Found runs strake coordinator found, without the nodes that are not running.
func (c *Cluster) Found() {
	c.t.Helper()
	c.foundsAtStart = false
	c.JSON(nil, "coordinator", "found", "--without", strings.Join(c.stopped(""), ","))
}

// stopped lists the nodes that play role and are not running.
func (c *Cluster) stopped(role admin.Role) []string {
	return slices.DeleteFunc(c.IDs(role), func(id string) bool { return c.PID(id) != 0 })
}

// InitUnfounded runs strake init for nodes on this machine, and starts none of them. Each
// line of hosts is "rack [role,role...]".
func InitUnfounded(t testing.TB, hosts []string, flags ...string) *Cluster {
	t.Helper()
	return InitWith(t, Binary(t), hosts, flags...)
}

// InitWith is Init for another build of strake, which the nodes then run too.
func InitWith(t testing.TB, binary string, hosts []string, flags ...string) *Cluster {
	t.Helper()
	port := ReservePorts(t, (len(hosts)+10)*5)
	c := newCluster(t)
	file := filepath.Join(t.TempDir(), "hosts")
	c.must(os.WriteFile(file, []byte("127.0.0.1 "+strings.Join(hosts, "\n127.0.0.1 ")), 0o600))
	_, err := RunWith(binary, append([]string{"init", "--out", c.Dir, "--hosts", file, "--port", strconv.Itoa(port), "--memory", "256MiB"}, flags...)...)
	c.must(err)
	c.Reload()
	return c
}

func newCluster(t testing.TB) *Cluster {
	c := &Cluster{t: t, Cluster: &admin.Cluster{Dir: t.TempDir()}}
	t.Cleanup(c.end)
	return c
}

// Up runs strake up again, after Stop or KillAll, and waits as Start does.
func (c *Cluster) Up() {
	c.t.Helper()
	c.Launch()
	c.AwaitHealthy()
}

// Launch is Up for a cluster that may serve without being healthy.
func (c *Cluster) Launch() {
	c.t.Helper()
	c.launch(Binary(c.t))
}

// UpWith is Up for another build of strake. That build does the waiting too, since this one may not be able to ask it.
// The flags apply to this start only.
func (c *Cluster) UpWith(binary string, flags ...string) {
	c.t.Helper()
	for _, id := range c.stopped("") { // Up to 0.8.0, strake up does not wait for the ports of nodes that were just killed.
		if config, err := node.ReadConfig(filepath.Join(c.Dir, id, local.ConfigFile)); err == nil {
			node.AwaitPorts(config)
		}
	}
	c.launch(binary, flags...)
	_, err := RunWith(binary, "status", "--wait", "60s", "--dir", c.Dir)
	c.must(err)
}

func (c *Cluster) launch(binary string, flags ...string) {
	c.t.Helper()
	announcement := filepath.Join(c.Dir, admin.ClusterFile)
	c.must(os.RemoveAll(announcement))
	c.up = c.spawn(filepath.Join(c.Dir, "up.log"), binary, slices.Concat(c.upArgs, flags)...)
	c.Await("strake up to serve", func() error {
		if c.up.exited() {
			c.t.Fatalf("strake up has exited: %s", c.up.command.ProcessState)
		}
		_, err := os.Stat(announcement)
		return err
	})
	c.Reload()
}

// Stop sends strake up a SIGTERM and waits for it to exit cleanly.
func (c *Cluster) Stop() {
	c.t.Helper()
	c.must(c.up.command.Process.Signal(syscall.SIGTERM))
	c.Await("strake up to exit", func() error { return unless(c.up.exited(), "it is running") })
	if state := c.up.command.ProcessState; !state.Success() {
		c.t.Fatalf("strake up ended with %s", state)
	}
}

// Reload reads cluster.json again.
func (c *Cluster) Reload() {
	c.t.Helper()
	if c.Admin != nil {
		c.Admin.Close()
	}
	client, err := admin.Open(c.Dir)
	c.must(err)
	c.Admin, c.Cluster = client, client.Cluster
}

func (c *Cluster) end() {
	if c.t.Failed() && c.Admin != nil {
		status, err := c.Run("status")
		c.t.Logf("strake status:\n%s%v", status, cmp.Or(err, errors.New("")))
	}
	if c.Admin != nil {
		c.Admin.Close()
	}
	if described, err := admin.Load(c.Dir); err == nil {
		c.Cluster = described
	}
	c.KillAll()
	if c.t.Failed() {
		c.t.Logf("strake up:\n%s", tail(filepath.Join(c.Dir, "up.log")))
		for _, n := range c.Nodes {
			c.t.Logf("%s:\n%s", n.ID, tail(c.LogFile(n.ID)))
		}
	}
}

func tail(path string) []byte {
	text, _ := os.ReadFile(path)
	if crash := bytes.Index(text, []byte("\npanic: ")); crash >= 0 {
		lines := bytes.SplitAfter(text[crash:], []byte("\n"))
		return bytes.Join(lines[:min(len(lines), logTailLines)], nil)
	}
	lines := bytes.SplitAfter(text, []byte("\n"))
	return bytes.Join(lines[max(0, len(lines)-logTailLines):], nil)
}

// Run runs a strake command and returns its standard output. If it fails, the
// error is what it printed on standard error.
func Run(t testing.TB, args ...string) (string, error) { return RunWith(Binary(t), args...) }

// RunWith is Run for another build of strake.
func RunWith(binary string, args ...string) (string, error) { return run(binary, "", args) }

// RunInStages is Run for a command that has Timeout to print a text, and Timeout again from then on.
func RunInStages(t testing.TB, text string, args ...string) (string, error) {
	return run(Binary(t), text, args)
}

func run(binary, secondStage string, args []string) (string, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	output := stagedOutput{awaited: secondStage, timeout: time.AfterFunc(Timeout, cancel)}
	defer output.timeout.Stop()
	var complaints strings.Builder
	command := exec.CommandContext(ctx, binary, args...)
	command.Stdout, command.Stderr = &output, &complaints
	// A command that is out of time is interrupted first, so that it stops any nodes of its own.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, Timeout
	err := command.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); exited && complaints.Len() > 0 {
		err = errors.New(strings.TrimSuffix(complaints.String(), "\n"))
	}
	return output.text.String(), err
}

// stagedOutput starts a timeout again when a text has been written.
type stagedOutput struct {
	text    strings.Builder
	awaited string
	timeout *time.Timer
}

func (o *stagedOutput) Write(p []byte) (int, error) {
	o.text.Write(p)
	if o.awaited != "" && strings.Contains(o.text.String(), o.awaited) {
		o.awaited = ""
		o.timeout.Reset(Timeout)
	}
	return len(p), nil
}

// Run runs a strake command with this cluster's --dir.
func (c *Cluster) Run(args ...string) (string, error) {
	return Run(c.t, append(args[:len(args):len(args)], "--dir", c.Dir)...)
}

// JSON runs a command that must succeed, and decodes its --json output into result, unless that is nil.
func (c *Cluster) JSON(result any, args ...string) {
	c.t.Helper()
	output, err := c.Run(append(args[:len(args):len(args)], "--json")...)
	if err == nil && result != nil {
		err = json.Unmarshal([]byte(output), result)
	}
	if err != nil {
		c.t.Fatalf("strake %s: %v\n%s", strings.Join(args, " "), err, output)
	}
}

// Status waits for a leader and returns what strake status would say.
func (c *Cluster) Status() *admin.Status {
	c.t.Helper()
	return c.AwaitStatus("a status", func(*admin.Status) bool { return true })
}

// Locate runs strake locate, as in Locate("table", "Parcels", "depot7").
func (c *Cluster) Locate(args ...string) (location admin.Location) {
	c.t.Helper()
	c.JSON(&location, append([]string{"locate"}, args...)...)
	return location
}

// Await polls check until it returns nil.
func (c *Cluster) Await(what string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("waited %s for %s: %v", Timeout, what, err)
		}
	}
}

// AwaitStatus returns the first status that satisfies wanted.
func (c *Cluster) AwaitStatus(what string, wanted func(*admin.Status) bool) (status *admin.Status) {
	c.t.Helper()
	c.Await(what, func() (err error) {
		if status, err = c.Admin.Status(c.t.Context()); err != nil {
			return err
		}
		return unless(wanted(status), "it is not so")
	})
	return status
}

// AwaitHealthy waits until every node is up and every range is served.
func (c *Cluster) AwaitHealthy() *admin.Status {
	c.t.Helper()
	return c.AwaitStatus("every node to be up and every range served", func(s *admin.Status) bool { return s.AllUp() && s.Serving() })
}

// AwaitVerified waits until strake verify passes.
func (c *Cluster) AwaitVerified() {
	c.t.Helper()
	c.Await("strake verify to pass", func() error {
		output, err := c.Run("verify")
		return unless(err == nil, fmt.Sprint(err, "\n", output))
	})
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func unless(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}
