package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/extent"
	"strake/internal/wait"
	"strake/test/must"
)

// runDisks runs an extent node, and returns its keeper and a way to call it.
func runDisks(t *testing.T, disks ...string) (*diskKeeper, *rpc.Peer) {
	config := &Config{ID: "a", DataDir: t.TempDir(), Disks: disks, Coordinators: coordinator.Membership{Format: format.Newest}}
	config.path = filepath.Join(t.TempDir(), "node.toml")
	k := &diskKeeper{hasMoved: hasMoved, open: map[string]openDisk{}, process: &process{
		platform: osPlatform{}, identity: identity{config: config, log: slog.New(slog.DiscardHandler)}, outside: surroundings{disk: func(real disk.FS) disk.FS { return real }},
	}}
	must.Succeed(t, k.openDataDir(t.Context()))
	t.Cleanup(k.closeAll)
	k.applied.Store(config)
	network := rpctest.NewNetwork()
	caller, endpoint := network.Endpoint(t, "manager"), network.Endpoint(t, "a")
	extents := extent.Config{Self: rpc.Node{ID: "a"}, Endpoint: endpoint, Leader: endpoint.Peer("manager"), Log: k.log}
	for _, dir := range config.ownDiskDirs() {
		extents.Disks = append(extents.Disks, k.openDisk(dir, config, false))
	}
	k.node = must.Get(extent.Open(extents))
	var running sync.WaitGroup
	running.Go(func() { _ = k.node.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return k, caller.Peer("a")
}

func TestADiskThatIsGivenAnotherPathKeepsItsReplicas(t *testing.T) {
	k, peer := runDisks(t, "old")
	from, to := filepath.Join(k.config.DataDir, "old"), filepath.Join(k.config.DataDir, "new")
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{1}}))

	must.Succeed(t, os.Rename(from, to))
	k.update(&Config{Disks: []string{"new"}}, true)
	held, err := stream.Inventory.Call(t.Context(), peer, 0)
	if disks := k.node.Disks(); len(held) != 1 || held[0].Damaged || len(disks) != 1 || disks[0].Name != to {
		t.Errorf("the node holds %+v on %+v: %v", held, disks, err)
	}
}

func TestADiskIsEmptiedThoughAnOldCopyOfItIsListed(t *testing.T) {
	k, peer := runDisks(t, "old")
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{1}}))
	must.Succeed(t, os.CopyFS(filepath.Join(k.config.DataDir, "copy"), os.DirFS(filepath.Join(k.config.DataDir, "old"))))
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{2}}))

	finished := k.update(&Config{Disks: []string{"copy"}}, true)
	held := must.Get(stream.Inventory.Call(t.Context(), peer, 0))
	if finished || len(held) != 2 || !held[0].Writable || !held[1].Writable || held[0].Damaged || held[1].Damaged {
		t.Errorf("the node holds %+v on %+v; finished: %t", held, k.node.Disks(), finished)
	}
}

func TestADiskThatBeginsToHangAsItLeavesTheListIsNeitherAwaitedNorGivenUp(t *testing.T) {
	t.Parallel()
	k, peer := runDisks(t, "old")
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{1}}))
	k.hasMoved = func(string, []string) bool { <-t.Context().Done(); return true }

	updated := make(chan bool, 1)
	go func() { updated <- k.update(&Config{Disks: []string{"new"}}, true) }()
	finished, returned := wait.Within(t.Context(), updated, dataDirHungAfter+20*time.Second)
	if !returned {
		t.Fatal("the change still waits for the disk")
	}
	if held := must.Get(stream.Inventory.Call(t.Context(), peer, 0)); finished || len(held) != 1 || len(k.node.Disks()) != 2 {
		t.Errorf("the node holds %+v on %+v; finished: %t", held, k.node.Disks(), finished)
	}
}

func TestADiskInServiceTakesTheLogsOnceItIsNamedForThem(t *testing.T) {
	k, peer := runDisks(t, "first", "quick")
	k.update(&Config{Disks: []string{"first"}, LogDisk: "quick"}, true)
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{1}}))
	must.Succeed(t, k.node.Release(filepath.Join(k.config.DataDir, "first")))
	if held := must.Get(stream.Inventory.Call(t.Context(), peer, 0)); len(held) != 1 || held[0].Damaged {
		t.Errorf("without its first disk the node holds %+v", held)
	}
}

// listDisks writes the keeper's node.toml.
func listDisks(t *testing.T, k *diskKeeper, disks ...string) {
	config := Config{
		Format: ConfigFormat, Cluster: "test", ID: "a", Rack: "r1", Roles: []admin.Role{admin.Extent}, DataDir: k.config.DataDir, PIDFile: "pid", Disks: disks,
		Network: Network{Host: "127.0.0.1", Listen: "127.0.0.1", RPCPort: 1, AdminPort: 2},
	}
	config.Coordinators.Members = make([]coordinator.Member, 3)
	must.Succeed(t, WriteFile(k.config.path, config.Encode()))
}

func wantUnfinished(t *testing.T, k *diskKeeper, when, want string) {
	t.Helper()
	if got := k.unfinished(); got != want {
		t.Errorf("%s the node says %q, want %q", when, got, want)
	}
}

func TestASwapThatIsUndoneHalfwayIsUnfinished(t *testing.T) {
	k, _ := runDisks(t, "old")
	listDisks(t, k, "new")
	k.outside.disk = func(opened disk.FS) disk.FS {
		listDisks(t, k, "old")
		return opened
	}

	must.Succeed(t, k.apply(true))
	wantUnfinished(t, k, "with the new disk", admin.DisksAreChanging)
	must.Succeed(t, k.apply(true))
	wantUnfinished(t, k, "with the old disk back", "")
}

func TestAnUndoneSwapIsUnfinishedWhileTheNewDiskHasReplicas(t *testing.T) {
	k, peer := runDisks(t, "old")
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{1}}))
	listDisks(t, k, "new")
	must.Succeed(t, k.apply(true))
	k.node.Keep(filepath.Join(k.config.DataDir, "new"), true) // So that it takes the next log, though no manager lets the old one be emptied.
	must.Get(stream.Create.Call(t.Context(), peer, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{2}}))

	listDisks(t, k, "old")
	wantUnfinished(t, k, "straight after the edit", admin.DisksAreChanging)
	must.Succeed(t, k.apply(true))
	wantUnfinished(t, k, "while it empties the new disk", admin.DisksAreChanging)
	must.Succeed(t, os.Remove(k.config.path))
	wantUnfinished(t, k, "without its file", admin.DisksAreChanging)
	listDisks(t, k, "old", "new")
	must.Succeed(t, k.apply(true))
	wantUnfinished(t, k, "with both disks listed", "")
}

func TestADataDirectoryThatTakesNoWritesCanBeTakenOffTheList(t *testing.T) {
	k, _ := runDisks(t)
	other := t.TempDir()
	must.Succeed(t, os.Remove(filepath.Join(k.config.DataDir, labelFile))) // The node writes nothing where its label has gone.
	for _, disks := range [][]string{{".", other}, {other}} {
		listDisks(t, k, disks...)
		must.Succeed(t, k.apply(false))
	}
	if disks := k.node.Disks(); len(disks) != 1 || disks[0].Name != other {
		t.Errorf("the node has the disks %+v", disks)
	}
}

// A directory that is out of reach stands for one that hangs, which a look would never come back from.
func TestARunningNodeListsItsDisksWithoutLookingIntoItsDataDirectory(t *testing.T) {
	k, _ := runDisks(t)
	dataDir, added := k.config.DataDir, t.TempDir()
	must.Succeed(t, os.Rename(dataDir, dataDir+".away"))
	if dirs := k.diskDirs(&Config{Disks: []string{added}}); len(dirs) != 2 || dirs[0] != dataDir {
		t.Errorf("the node wants the disks %v", dirs)
	}
}

func TestOnlyTheFolderThatUsedADiskGoesOnToEmptyIt(t *testing.T) {
	k, _ := runDisks(t, t.TempDir())
	k.noteDisksInUse()
	k.known, k.config.Disks = must.Get(openKnown(k.config, k.log)), []string{"new"}
	if disks := k.disksAtStart(); len(disks) != 2 || !disks[0].Added || !disks[1].Unlisted {
		t.Errorf("the node would open %+v", disks)
	}
	k.config.path = filepath.Join(t.TempDir(), "node.toml")
	if disks := k.disksAtStart(); len(disks) != 1 {
		t.Errorf("a copy of its folder would open %+v", disks)
	}
}
