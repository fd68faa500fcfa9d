package nemesis

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/fault"
	"strake/internal/tools/chaos/history"
)

const (
	tornFiles      = 3
	maxTornBytes   = 6 << 10
	flippedBits    = 12
	misplacedPages = 12
)

// spoilDisks stops some nodes, and starts them again with harm done to the victims' disks.
func (i *injection) spoilDisks(kind Kind, victims, stopped []string) error {
	i.record.Detail = string(kind)
	disks := i.someDisks(victims)
	spoil, away := map[Kind]func(string, *rand.Rand) error{
		EmptyDisk: emptyDisk, OldDisk: restoreDisk, TornTail: tearTails, FlippedBits: flipBits, MisplacedPages: misplacePages,
	}[kind], i.wait
	if kind == OldDisk {
		// The copy ages while the nodes run, and they come back at once, as if nothing had happened.
		if err := errors.Join(i.pausing(victims, func() error { return eachOf(disks, saveDisk, i.random) }), i.wait()); err != nil {
			return err
		}
		away = nothing
	}
	if (kind == FlippedBits || kind == MisplacedPages) && i.random.IntN(2) == 0 {
		i.record.Detail += ", while it runs"
		return errors.Join(i.eachDisk(i.withRole(admin.Extent, victims), spoil), i.tamper(i.withRole(admin.Coordinator, victims), spoil))
	}
	outage := history.Fault{Kind: "outage", Outage: true, Begin: i.Recorder.Now()}
	err := i.stopping(stopped, func() error { return errors.Join(eachOf(disks, spoil, i.random), i.declareNew(disks), away()) })
	outage.End = i.Recorder.Now()
	if len(stopped) == len(i.cluster.Nodes) {
		i.Recorder.Fault(outage)
	}
	return err
}

// harmRunningDisks harms the victims' disks under them. It ends with a restart where that is the remedy.
func (i *injection) harmRunningDisks(kind Kind, victims []string) error {
	coordinators := i.withRole(admin.Coordinator, victims)
	switch kind {
	case LyingDisk:
		odds := pick(i.random, []int{1, 10, 100})
		i.record.Detail = fmt.Sprintf("about one write in %d", odds)
		return i.upsetting(only(victims, func(s *fault.State) { s.LiesOneIn = odds }), func() error { return i.loseWrites(coordinators, odds) })
	case HungDisk:
		return i.upsetting(only(victims, func(s *fault.State) { s.DiskHangs = true }), i.wait)
	case ReadOnlyDisk:
		return errors.Join(i.upsetting(only(victims, func(s *fault.State) { s.ReadOnly = true }), i.wait), i.stopping(victims, nothing))
	}
	i.noteBadDisks(coordinators)
	// The node may make a file in a directory that is being removed.
	disks := i.someDisks(victims)
	err := await(i.ctx, "the files to go", func() error { return eachOf(disks, emptyDisk, i.random) })
	return errors.Join(err, i.wait(), i.stopping(victims, func() error { return i.declareNew(disks) }))
}

// declareNew says, as an operator must, that those of a node's further disks that have been emptied are new.
func (i *injection) declareNew(dirs []string) (err error) {
	for _, dir := range dirs {
		label := filepath.Join(dir, "label.json")
		isData := slices.ContainsFunc(i.cluster.Nodes, func(n admin.Node) bool { return n.DataDir == dir })
		if _, missing := os.Stat(label); !isData && errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(label, nil, 0o600))
		}
	}
	return err
}

func (i *injection) eachDisk(ids []string, act func(dir string, random *rand.Rand) error) error {
	for _, id := range ids {
		if err := act(i.node(id).DataDir, i.random); err != nil {
			return fmt.Errorf("the disk of %s: %w", id, err)
		}
	}
	return nil
}

// someDisks picks, for each node, all that it stores or else one of its several disks.
func (i *injection) someDisks(ids []string) (dirs []string) {
	for _, id := range ids {
		if n := i.node(id); len(n.HardDisks) > 0 && i.random.IntN(2) == 0 {
			dirs = append(dirs, pick(i.random, n.HardDisks))
		} else if len(n.Disks) > 1 && i.random.IntN(3) > 0 {
			dirs = append(dirs, pick(i.random, n.Disks))
		} else {
			dirs = append(dirs, n.DataDir)
		}
	}
	return dirs
}

func eachOf(dirs []string, act func(dir string, random *rand.Rand) error, random *rand.Rand) (err error) {
	for _, dir := range dirs {
		err = errors.Join(err, act(dir, random))
	}
	return err
}

func emptyDisk(dir string, _ *rand.Rand) error { return os.RemoveAll(dir) }

func savedDisk(dir string) string { return dir + ".saved" }

// saveDisk copies file by file, as the node may finish a rename or two before it freezes.
func saveDisk(dir string, _ *rand.Rand) error {
	files, err := filesIn(dir)
	for _, f := range files {
		copied := savedDisk(dir) + f.path[len(dir):]
		if content, readErr := os.ReadFile(f.path); readErr == nil {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(copied), 0o700), os.WriteFile(copied, content, 0o600))
		}
	}
	return err
}

func restoreDisk(dir string, _ *rand.Rand) error {
	return errors.Join(os.RemoveAll(dir), os.Rename(savedDisk(dir), dir))
}

type diskFile struct {
	path string
	fs.FileInfo
}

// filesIn lists the files under dir, the most recently written first.
func filesIn(dir string) (files []diskFile, err error) {
	err = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			files = append(files, diskFile{path, info})
		}
		return ignoreMissing(err)
	})
	slices.SortFunc(files, func(a, b diskFile) int { return b.ModTime().Compare(a.ModTime()) })
	return files, err
}

// ignoreMissing allows for a node that is running, and deleting files.
func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// edit passes change the bytes of a file, but for the zeros that were written ahead of need.
func edit(path string, change func(file *os.File, used []byte) error) error {
	content, err := os.ReadFile(path)
	used := bytes.TrimRight(content, "\x00")
	if err != nil || len(used) == 0 {
		return ignoreMissing(err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return ignoreMissing(err)
	}
	return errors.Join(change(file, used), file.Close())
}

// tearTails cuts off, or zeroes, the end of what was written last, synced or not.
func tearTails(dir string, random *rand.Rand) error {
	files, err := filesIn(dir)
	for _, f := range files[:min(len(files), tornFiles)] {
		err = errors.Join(err, edit(f.path, func(file *os.File, used []byte) error {
			torn := 1 + random.IntN(min(len(used), maxTornBytes))
			if random.IntN(2) == 0 {
				return file.Truncate(int64(len(used) - torn))
			}
			_, err := file.WriteAt(make([]byte, torn), int64(len(used)-torn))
			return err
		}))
	}
	return err
}

func flipBits(dir string, random *rand.Rand) error {
	files, err := filesIn(dir)
	for range min(len(files), flippedBits) {
		err = errors.Join(err, edit(pick(random, files).path, func(file *os.File, used []byte) error {
			at := random.IntN(len(used))
			_, err := file.WriteAt([]byte{used[at] ^ 1<<random.IntN(8)}, int64(at))
			return err
		}))
	}
	return err
}

// misplacePages puts copies of pages over others, in the same file or in another.
func misplacePages(dir string, random *rand.Rand) error {
	files, err := filesIn(dir)
	somePage := func(used []byte) int { return random.IntN(len(used)) / disk.PageBytes * disk.PageBytes }
	for range min(len(files), misplacedPages) {
		from, stray := pick(random, files), []byte(nil)
		err = errors.Join(err, edit(from.path, func(_ *os.File, used []byte) error {
			stray = used[somePage(used):]
			return nil
		}), edit(pick(random, []diskFile{from, pick(random, files)}).path, func(file *os.File, used []byte) error {
			at := somePage(used)
			_, err := file.WriteAt(stray[:min(len(stray), len(used)-at, disk.PageBytes)], int64(at))
			return err
		}))
	}
	return err
}
