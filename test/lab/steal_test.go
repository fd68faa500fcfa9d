//go:build linux

package main

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"strake/internal/wait"
	"strake/test/lab/network"
	"strake/test/must"
)

func TestATheftPausesAWholeMachineAndUndoesNoStall(t *testing.T) {
	c, machine := &cluster{thieves: map[*network.Host]func() error{}}, &network.Host{Addr: netip.MustParseAddr("127.0.0.1")}
	for _, script := range []string{"while :; do :; done", "exec sleep 600", "exec sleep 600"} {
		cmd := exec.Command("sh", "-c", script)
		must.Succeed(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // Wait reports the kill.
		c.nodes = append(c.nodes, &node{host: machine, process: &process{cmd: cmd}})
	}
	busy, idle, stalled := c.nodes[0], c.nodes[1], c.nodes[2]
	isStopped := func(n *node) bool {
		return strings.Contains(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.cmd.Process.Pid)))), "State:\tT")
	}
	await := func(n *node, stopped bool) {
		for isStopped(n) != stopped {
			must.Succeed(t, wait.Sleep(t.Context(), time.Millisecond))
		}
	}
	must.Succeed(t, harms["stall"].do(c, stalled))
	await(stalled, true)
	must.Succeed(t, harms["steal"].do(c, busy))
	await(idle, true)
	must.Succeed(t, harms["steal"].undo(c, busy))
	await(busy, false)
	await(idle, false)
	if !isStopped(stalled) {
		t.Error("the end of the theft ended a stall")
	}
	must.Succeed(t, harms["stall"].undo(c, stalled))
	await(stalled, false)
}
