//go:build linux

// Package quota limits the CPU time of processes, with the cpu controller of cgroups v1 or v2.
package quota

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	// Mount is where Linux usually has its control groups.
	Mount = "/sys/fs/cgroup"

	// MinCores is the least quota that the kernel accepts, a millisecond in each period.
	MinCores = 0.1

	// The period is short, so that a process at its quota is slow rather than stalled.
	periodMicros = 10_000
)

// Controller is the top of the hierarchy that has the cpu controller. The zero value stands for none, and its groups do nothing.
type Controller struct {
	dir string
	v2  bool
}

// Find looks for the cpu controller under mount.
func Find(mount string) (Controller, error) {
	v1 := filepath.Join(mount, "cpu")
	if _, err := os.Stat(filepath.Join(v1, "cpu.cfs_quota_us")); err == nil {
		return Controller{dir: v1}, nil
	}
	file := filepath.Join(mount, "cgroup.subtree_control")
	enabled, err := os.ReadFile(file)
	if err != nil {
		return Controller{}, fmt.Errorf("%s has the cpu controller of neither cgroups v1 nor v2: %w", mount, err)
	}
	if !slices.Contains(strings.Fields(string(enabled)), "cpu") {
		return Controller{}, fmt.Errorf("the cpu controller is off; turn it on with: echo +cpu >%s", file)
	}
	return Controller{dir: mount, v2: true}, nil
}

// Group is a control group.
type Group Controller

// NewGroup makes a group with no limit. Groups are not nested, so that each weighs as much with the scheduler
// as any other program on the machine.
func (c Controller) NewGroup(name string) (Group, error) {
	if c.dir == "" {
		return Group{}, nil
	}
	g := Group{filepath.Join(c.dir, name), c.v2}
	if err := os.Mkdir(g.dir, 0o755); err != nil {
		return Group{}, fmt.Errorf("making a control group: %w", err)
	}
	return g, nil
}

// RemoveGroups removes the groups whose names begin with prefix. Their processes must have ended.
func (c Controller) RemoveGroups(prefix string) error {
	if c.dir == "" {
		return nil
	}
	entries, err := os.ReadDir(c.dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			err = errors.Join(err, os.Remove(filepath.Join(c.dir, entry.Name())))
		}
	}
	return err
}

// Add moves a process, with all its threads, into the group.
func (g Group) Add(pid int) error { return g.write("cgroup.procs", strconv.Itoa(pid)) }

// Yield has the group give way to other programs whenever they want the same processor.
func (g Group) Yield() error {
	if g.v2 {
		return g.write("cpu.weight", "1")
	}
	return g.write("cpu.shares", "10")
}

// Limit gives the group that many cores' time. Zero lifts the limit.
func (g Group) Limit(cores float64) error {
	micros, period := strconv.Itoa(int(cores*periodMicros)), strconv.Itoa(periodMicros)
	switch {
	case g.v2 && cores == 0:
		return g.write("cpu.max", "max "+period)
	case g.v2:
		return g.write("cpu.max", micros+" "+period)
	case cores == 0:
		return g.write("cpu.cfs_quota_us", "-1")
	}
	return errors.Join(g.write("cpu.cfs_period_us", period), g.write("cpu.cfs_quota_us", micros))
}

func (g Group) write(file, value string) error {
	if g.dir == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(g.dir, file), []byte(value), 0o644)
}
