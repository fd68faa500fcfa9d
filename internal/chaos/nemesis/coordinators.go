package nemesis

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/wait"
)

// Etcd opens its files by itself, so a coordinator's disk is made to lie by editing them while it is frozen.

// timeToCopy is ample for a restarted coordinator to copy another's state.
const timeToCopy = time.Second

func (i *injection) withRole(role admin.Role, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !i.node(id).Has(role) })
}

// tamper harms the files of running coordinators. If a majority can spare another, that one is then
// restarted, and may be offered the damage. Etcd may crash on what it finds, so the victims are restarted last.
func (i *injection) tamper(victims []string, spoil func(dir string, random *rand.Rand) error) error {
	i.mayStop(victims, true)
	err := i.pausing(victims, func() error { return i.eachDisk(victims, spoil) })
	others := i.withRole(admin.Coordinator, i.allBut(victims))
	if len(victims) > 0 && len(others) > i.cluster.Coordinators.Quorum() {
		err = errors.Join(err, i.stopping([]string{pick(i.random, others)}, nothing))
		_ = wait.Sleep(i.ctx, timeToCopy) // If the run ends, so does the fault.
	}
	return errors.Join(err, i.wait(), i.stopping(victims, nothing))
}

// loseWrites undoes about one in odds of the writes that the coordinators make during the fault's first half.
func (i *injection) loseWrites(victims []string, odds int) error {
	half := *i
	half.hold /= 2
	err := errors.Join(half.pausing(victims, func() error { return half.eachDisk(victims, saveDisk) }), half.wait())
	return errors.Join(err, half.tamper(victims, func(dir string, random *rand.Rand) error { return revertPages(dir, random, odds) }))
}

// revertPages gives some of the pages that have changed since saveDisk their old bytes, or else zeros.
func revertPages(dir string, random *rand.Rand, odds int) error {
	files, err := filesIn(dir)
	for _, f := range files {
		old, _ := os.ReadFile(savedDisk(dir) + f.path[len(dir):]) // A file that is new was all zeros.
		err = errors.Join(err, edit(f.path, func(file *os.File, used []byte) error {
			old = append(old, make([]byte, max(0, len(used)-len(old)))...)
			for at := 0; at < len(used); at += disk.PageBytes {
				end := min(at+disk.PageBytes, len(used))
				if bytes.Equal(old[at:end], used[at:end]) || random.IntN(odds) > 0 {
					continue
				}
				if _, err := file.WriteAt(old[at:end], int64(at)); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return errors.Join(err, os.RemoveAll(savedDisk(dir)))
}
