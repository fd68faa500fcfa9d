package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/format"
)

// machine has a node's folder, its data directory, and two more disks.
type machine struct {
	*testing.T
	config *Config
}

func newMachine(t *testing.T) machine {
	top := t.TempDir()
	return machine{t, &Config{
		Coordinators: coordinator.Membership{Format: format.Newest},
		Cluster:      "c", ID: "n", Roles: []admin.Role{admin.Extent}, path: filepath.Join(top, "node.toml"),
		DataDir: filepath.Join(top, "data"), Disks: []string{filepath.Join(top, "a"), filepath.Join(top, "b")},
	}}
}

func (m machine) ok(errs ...error) {
	m.Helper()
	if err := errors.Join(errs...); err != nil {
		m.Fatal(err)
	}
}

// start checks the labels as a node does, and returns what is wrong with each listed disk.
func (m machine) start(ctx context.Context) (k *diskKeeper, disks []error, err error) {
	k = &diskKeeper{process: &process{identity: identity{config: m.config, log: slog.New(slog.DiscardHandler)}}}
	if err := k.openDataDir(ctx); err != nil {
		return k, nil, err
	}
	for _, dir := range m.config.ownDiskDirs() {
		disks = append(disks, k.checkLabel(dir, false))
	}
	return k, disks, nil
}

func (m machine) join(incarnation uint64) *diskKeeper {
	m.Helper()
	k, disks, err := m.start(m.Context())
	m.ok(append(disks, err)...)
	m.ok(k.keepIncarnation(incarnation))
	return k
}

func (m machine) loseSystemDisk() {
	m.ok(os.RemoveAll(m.config.DataDir), os.Remove(filepath.Join(filepath.Dir(m.config.path), KnownFile)))
}

func (m machine) wantIncarnation(dir string, want uint64) {
	m.Helper()
	if l, err := readLabel(dir, m.config, 0); err != nil || l.Incarnation != want {
		m.Errorf("%s has the founding %d, want %d: %v", dir, l.Incarnation, want, err)
	}
}

func (m machine) wantRefusal(err error, reason string) {
	m.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		m.Errorf("got %v, want a refusal that says %q", err, reason)
	}
}

// replace puts another machine's directory in the place of one of this one's.
func (m machine) replace(dir, with string) { m.ok(os.RemoveAll(dir), os.Rename(with, dir)) }

// mountable makes dir a link. Pointing that elsewhere changes its place, as unmounting a volume does.
func (m machine) mountable(dir string) (unmount, mount func()) {
	if disk.Place(dir) == "" {
		m.Skip("this system does not say what is mounted")
	}
	volume, bare := m.TempDir(), m.TempDir()
	link := func(to string) func() {
		return func() { m.ok(os.Symlink(to, dir+".new"), os.Rename(dir+".new", dir)) }
	}
	link(volume)()
	return link(bare), link(volume)
}

func TestANodeTakesItsFoundingFromWhateverItStillHas(t *testing.T) {
	for name, lose := range map[string]func(machine){
		"only the listed disks": machine.loseSystemDisk,
		"only its folder": func(m machine) {
			m.ok(os.RemoveAll(m.config.DataDir))
			m.config.Disks = []string{"fresh"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.join(7)
			lose(m)
			m.wantRefusal(m.join(0).keepIncarnation(9), "belongs to the founding 7")
			m.join(7)
			for _, dir := range append(m.config.ownDiskDirs(), m.config.DataDir) {
				m.wantIncarnation(dir, 7)
			}
		})
	}
}

func TestAListedDiskOfAnotherFoundingIsRefused(t *testing.T) {
	m, earlier := newMachine(t), newMachine(t)
	m.join(9)
	earlier.join(7)
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	_, disks, err := m.start(t.Context())
	m.ok(err, disks[1])
	m.wantRefusal(disks[0], "of the founding 7")

	m.loseSystemDisk()
	_, _, err = m.start(t.Context())
	m.wantRefusal(err, "different foundings")
	m.wantIncarnation(m.config.Disks[0], 7)
	m.wantIncarnation(m.config.Disks[1], 9)
}

func TestADiskWithADamagedLabelStillNamesItsFounding(t *testing.T) {
	m, earlier := newMachine(t), newMachine(t)
	m.join(9)
	earlier.join(7)
	for _, dir := range earlier.config.Disks {
		m.ok(os.WriteFile(filepath.Join(dir, labelFile), []byte("damaged"), 0o600))
	}
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	_, disks, err := m.start(t.Context())
	m.ok(err)
	m.wantRefusal(disks[0], "of the founding 7")

	earlier.loseSystemDisk()
	earlier.config.Disks = earlier.config.Disks[1:] // The other has been taken away.
	m.wantRefusal(earlier.join(0).keepIncarnation(9), "belongs to the founding 7")
}

func TestADataDirectoryOfAnotherFoundingKeepsItsLabel(t *testing.T) {
	m, earlier := newMachine(t), newMachine(t)
	running := m.join(9)
	earlier.join(7)
	m.replace(m.config.DataDir, earlier.config.DataDir)
	running.label.Load().update(func(l *label) { l.Membership.Version++ })
	m.wantRefusal(running.reopenDataDir(), "of the founding 7")
	_, _, err := m.start(t.Context())
	m.wantRefusal(err, "of the founding 7")
	m.wantIncarnation(m.config.DataDir, 7)
}

func TestADiskThatHasLostItsLabelWaitsToBeCalledNew(t *testing.T) {
	m := newMachine(t)
	m.join(7)
	m.ok(os.RemoveAll(m.config.Disks[0]), os.RemoveAll(m.config.Disks[1]))
	m.start(t.Context()) // A restart says nothing.
	k, disks, err := m.start(t.Context())
	m.ok(err)
	m.wantRefusal(disks[0], "lost its label")
	m.wantRefusal(disks[1], "lost its label")

	m.ok(k.checkLabel(m.config.Disks[0], true))
	m.ok(os.Mkdir(m.config.Disks[1], 0o700), os.WriteFile(filepath.Join(m.config.Disks[1], labelFile), nil, 0o600))
	m.join(7)
	m.wantIncarnation(m.config.Disks[1], 7)
}

func TestDisksInsideAnEmptiedDataDirectoryAreLostWithIt(t *testing.T) {
	m := newMachine(t)
	m.config.Disks = []string{"disk1", "disk2"}
	m.join(7)
	m.ok(os.RemoveAll(m.config.DataDir))
	m.join(7)
}

func TestABareMountPointIsNotTakenForItsDisk(t *testing.T) {
	m := newMachine(t)
	dir := m.config.Disks[0]
	unmount, mount := m.mountable(dir)
	k := m.join(7)
	unmount()
	m.wantRefusal(k.checkLabel(dir, true), "mount that") // Touching node.toml may be meant for another disk.
	mount()
	m.ok(k.checkLabel(dir, true))
}

func TestANodeWaitsForItsDataDirectoryToBeMounted(t *testing.T) {
	m := newMachine(t)
	unmount, mount := m.mountable(m.config.DataDir)
	running := m.join(7)
	unmount()
	running.label.Load().update(func(l *label) { l.Membership.Version++ })
	m.wantRefusal(running.reopenDataDir(), "mount that")
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, _, err := m.start(ctx); !errors.Is(err, context.DeadlineExceeded) || !lacksLabel(m.config.DataDir) {
		t.Errorf("it started on the mount point: %v", err)
	}
	mount()
	m.join(7)
}

// The label that cannot be read may be the only one that names the node's incarnation.
func TestANodeTakesNoFoundingWhileOneOfItsLabelsCannotBeRead(t *testing.T) {
	m, earlier := newMachine(t), newMachine(t)
	m.join(9)
	earlier.join(7)
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	label := filepath.Join(m.config.Disks[1], labelFile)
	m.ok(os.Rename(label, label+".aside"), os.Mkdir(label, 0o700)) // Reading it fails, even for root.
	_, _, err := m.start(t.Context())
	m.ok(err) // It still knows its incarnation.

	m.loseSystemDisk()
	_, _, err = m.start(t.Context())
	m.wantRefusal(err, "cannot be read")
	m.ok(os.Remove(label), os.Rename(label+".aside", label))
	_, _, err = m.start(t.Context())
	m.wantRefusal(err, "different foundings")
	m.config.Disks = m.config.Disks[1:]
	m.join(9)
}

// besideAStaleDisk makes a node of the incarnation 9 that has lost its system disk, and whose first disk is of the incarnation 7.
func besideAStaleDisk(t *testing.T) (m machine, unmountOwn, mountOwn func()) {
	m, earlier := newMachine(t), newMachine(t)
	unmountOwn, mountOwn = m.mountable(m.config.Disks[1])
	m.join(9)
	earlier.join(7)
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	m.loseSystemDisk()
	return m, unmountOwn, mountOwn
}

func TestANodeTakesNoFoundingFromAStaleDiskWhileItsOwnIsNotMounted(t *testing.T) {
	for name, use := range map[string]func(machine){
		"a bare mount point": func(machine) {},
		"one that an earlier start has labelled": func(m machine) {
			all := m.config.Disks
			m.config.Disks = all[1:]
			k := m.join(0)
			m.config.Disks = all
			m.wantRefusal(k.checkLabel(all[0], true), "restart it") // It is listed while the node runs.
		},
		"another node's disk": func(m machine) {
			_, err := openLabel(m.config.Disks[1], &Config{Cluster: m.config.Cluster, ID: "other"}, 9, slog.New(slog.DiscardHandler))
			m.ok(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, unmount, mount := besideAStaleDisk(t)
			unmount()
			use(m)
			for range 2 {
				_, _, err := m.start(t.Context())
				m.wantRefusal(err, "mount that disk")
			}
			mount()
			_, _, err := m.start(t.Context())
			m.wantRefusal(err, "different foundings")
			m.wantIncarnation(m.config.Disks[1], 9)
			m.config.Disks = m.config.Disks[1:]
			m.join(9)
		})
	}
}

func TestAReinstalledNodeTakesItsFoundingBesideADiskThatIsSaidToBeNew(t *testing.T) {
	m := newMachine(t)
	m.join(7)
	m.loseSystemDisk()
	fresh := m.config.Disks[1]
	m.ok(os.RemoveAll(fresh), os.Mkdir(fresh, 0o700), os.WriteFile(filepath.Join(fresh, labelFile), nil, 0o600))
	m.join(0)
	m.wantIncarnation(fresh, 7)
}

func TestANodeTakesNoFoundingFromAStaleDataDirectory(t *testing.T) {
	m, earlier := newMachine(t), newMachine(t)
	m.join(9)
	earlier.join(7)
	m.loseSystemDisk()
	m.replace(m.config.DataDir, earlier.config.DataDir)
	_, _, err := m.start(t.Context())
	m.wantRefusal(err, "different foundings")
	m.ok(os.RemoveAll(m.config.DataDir))
	m.join(9)
}

func TestANodeKeepsNothingOfAStaleDiskThatNoLeaderHasConfirmed(t *testing.T) {
	m := newMachine(t)
	m.join(7)
	m.loseSystemDisk()
	m.wantRefusal(m.join(0).keepIncarnation(9), "belongs to the founding 7")
	m.config.Disks = []string{"fresh"}
	m.join(9)
}

func TestASetUpTimeIsStillRead(t *testing.T) {
	var c Config
	if err := toml.NewDecoder(strings.NewReader("set_up_at = 2027-01-08T12:00:00Z")).DisallowUnknownFields().Decode(&c); err != nil {
		t.Error(err)
	}
}
