// Package experiment switches a change on and off within one run of a benchmark, in all nodes at once. Separate
// runs differ by more than most changes gain, but neighbouring tenths of a second do not. docs/experiments.md has the method.
//
//	var quickCalls = experiment.New("quick-calls")
//
//	if experiment.Built && quickCalls.On() {
//
// Invariants:
//  1. Without the build tag "experiments", that condition is the constant false. On alone is not: its branch would still move
//     variables to the heap, and keep its function from being inlined. A lint test sees that both are asked.
//  2. A switch may change at any instant, and not at the same one on all nodes. Code that must
//     finish as it began asks once, and remembers the answer.
//  3. Outside a schedule, the switches that are on are those that the variable STRAKE_SWITCHES names.
package experiment

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	// restingVariable lists, with commas between them, the switches that are on while no schedule has them.
	restingVariable = "STRAKE_SWITCHES"

	maxSwitches = 64
)

// Switch chooses between two ways of doing one thing. The zero value is off.
type Switch struct{ bit uint64 }

// New declares a switch, or returns the one that another package has declared by that name.
// It must be called as a package is initialized.
func New(name string) Switch {
	if !Built {
		return Switch{}
	}
	return Process.declare(name)
}

// On reports whether the change is in force.
func (s Switch) On() bool { return Built && Process.isOn(s) }

// Process holds the switches of this process.
var Process Board

// Board is a set of switches. Its zero value has none.
type Board struct {
	_  cpu.CacheLinePad // All processors read on, so nothing near it may be written.
	on atomic.Uint64
	_  cpu.CacheLinePad

	names   []string
	resting uint64
	runs    runs
}

func (b *Board) isOn(s Switch) bool { return b.on.Load()&s.bit != 0 }

func (b *Board) declare(name string) Switch {
	if !slices.Contains(b.names, name) {
		b.names = append(b.names, name)
	}
	if len(b.names) > maxSwitches {
		panic("experiment: there are too many switches")
	}
	s := Switch{1 << slices.Index(b.names, name)}
	if slices.Contains(Resting(), name) {
		b.resting |= s.bit
		b.on.Store(b.resting)
	}
	return s
}

// Resting returns the names in STRAKE_SWITCHES.
func Resting() []string {
	return strings.FieldsFunc(os.Getenv(restingVariable), func(r rune) bool { return r == ',' || r == ' ' })
}

// Check fails unless all the names are those of switches.
func (b *Board) Check(names []string) error {
	for _, name := range names {
		if !slices.Contains(b.names, name) {
			return fmt.Errorf("there is no switch %q, but only %s", name, strings.Join(slices.Sorted(slices.Values(b.names)), ", "))
		}
	}
	return nil
}
