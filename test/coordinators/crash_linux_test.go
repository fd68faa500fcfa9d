package coordinators

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"strake/internal/backup"
	"strake/internal/coordinator"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

// awaitFreshStart keeps the coordinators writing until one's etcd has crashed, and then leaves no majority without it.
func awaitFreshStart(t *testing.T, c *cluster.Cluster, ledger *cluster.Ledger, victim string, pid, entryBytes int) {
	note := backup.BackupNote{Place: "nowhere", Begun: strings.Repeat("x", entryBytes)}
	c.Await("etcd to crash", func() error {
		if c.PID(victim) != pid {
			t.Fatal("the process has ended")
		}
		for range 50 {
			_, _ = backup.NoteBackup.CallWithin(t.Context(), time.Second, c.Admin.Leader, note) // It only takes an entry in the log.
		}
		if !hasLogged(c, victim, node.RestartNotice) {
			return errors.New("it has not")
		}
		return nil
	})
	c.AwaitHealthy()
	c.Kill(slices.DeleteFunc(slices.Clone(all), func(id string) bool { return id == victim })[:2]...)
	ledger.Record()
	ledger.Check(t)
	if c.PID(victim) != pid {
		t.Error("the process has ended")
	}
}

func TestACoordinatorOutlivesDamageToItsRunningDatabase(t *testing.T) {
	t.Parallel()
	pageBytes := os.Getpagesize()
	for name, harm := range map[string]func(database *os.File, size int) error{
		"zeroed pages make it panic": func(database *os.File, size int) error {
			_, err := database.WriteAt(make([]byte, size-2*pageBytes), int64(2*pageBytes))
			return err
		},
		"pages that lead to themselves make it loop": func(database *os.File, size int) (err error) {
			for id := 2; id < size/pageBytes && err == nil; id++ {
				const branch, elements, keyAt, keyBytes = 1, 1, 16, 1
				page, _ := binary.Append(nil, binary.NativeEndian, struct {
					id               uint64
					kind, count      uint16
					_, keyAt, keyLen uint32
					child            uint64
				}{id: uint64(id), kind: branch, count: elements, keyAt: keyAt, keyLen: keyBytes, child: uint64(id)})
				_, err = database.WriteAt(page, int64(id*pageBytes))
			}
			return err
		},
		"unreadable pages make it fault": func(database *os.File, _ int) error { return database.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c, ledger := startFive(t)
			victim, _ := c.Node(c.Status().Leaders.StreamManager)
			pid := c.PID(victim.ID)
			c.Pause(victim.ID)
			database := must.Get(os.OpenFile(filepath.Join(victim.DataDir, "coordinator", "current", "member", "snap", "db"), os.O_WRONLY, 0))
			must.Succeed(t, errors.Join(harm(database, int(must.Get(database.Stat()).Size())), database.Close()))
			c.Resume(victim.ID)
			awaitFreshStart(t, c, ledger, victim.ID, pid, 1)
		})
	}
}

func TestACoordinatorWithAPlainRuntimeOutlivesDamageToo(t *testing.T) {
	c, ledger := startFive(t)
	victim, _ := c.Node("c1")
	settings := filepath.Join(filepath.Dir(victim.PIDFile), local.ConfigFile)
	plain := strings.Replace(string(must.Get(os.ReadFile(settings))), "plain_runtime = false", "plain_runtime = true", 1)
	must.Succeed(t, os.WriteFile(settings, []byte(plain), 0o600))
	c.Restart(victim.ID)
	c.AwaitHealthy()
	pid := c.PID(victim.ID)
	must.Succeed(t, os.Truncate(filepath.Join(victim.DataDir, "coordinator", "current", "member", "snap", "db"), 0))
	awaitFreshStart(t, c, ledger, victim.ID, pid, 1)
}

// A Go program raises its own limit when it starts.
func TestACoordinatorOutlivesALackOfDescriptors(t *testing.T) {
	t.Parallel()
	for name, entryBytes := range map[string]int{"etcd panics at a snapshot": 1, "etcd exits at a new log segment": 32 << 10} {
		t.Run(name, func(t *testing.T) {
			c, ledger := startFive(t)
			leader := c.Status().Leaders.StreamManager
			victim := all[(slices.Index(all, leader)+1)%len(all)]
			pid, limit := c.PID(victim), new(unix.Rlimit)
			must.Succeed(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, limit))
			must.Succeed(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
			awaitFreshStart(t, c, ledger, victim, pid, entryBytes)
		})
	}
}

// At first it can write nothing, and then a copy of the state, but no segment of a log.
func TestACoordinatorOutlivesAFullDisk(t *testing.T) {
	c, ledger := startFive(t)
	victim := c.Status().Leaders.StreamManager
	pid := c.PID(victim)
	limitFiles := func(bytes uint64) {
		must.Succeed(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	awaitComplaint := func(about string) {
		c.Await("it to fail at "+about, func() error {
			if c.PID(victim) != pid {
				t.Fatal("the process has ended")
			}
			member, _ := c.Node(victim)
			condition, err := coordinator.Hello.CallWithin(t.Context(), time.Second, c.Admin.Endpoint.Peer(member.Addr), coordinator.Membership{})
			if err == nil && !(strings.Contains(condition.Waiting, about) && strings.Contains(condition.Waiting, unix.EFBIG.Error())) {
				err = errors.New(condition.Waiting)
			}
			return err
		})
	}
	limitFiles(0)
	awaitComplaint("scratch")
	limitFiles(512 << 10)
	awaitComplaint("its new files")
	limitFiles(unix.RLIM_INFINITY)
	c.AwaitHealthy()
	c.Kill(slices.DeleteFunc(slices.Clone(all), func(id string) bool { return id == victim })[:2]...)
	ledger.Record()
	ledger.Check(t)
}
