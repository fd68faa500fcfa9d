package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	upPIDFile = "up.pid"

	readinessInterval = 100 * time.Millisecond

	// Once requests can be served, the last nodes have this long to come up before
	// the cluster is announced without them.
	stragglerTimeout = 5 * time.Second
	explainEvery     = 10 * time.Second
)

// Up runs a cluster on this machine until ctx ends, and calls ready once it serves.
func Up(ctx context.Context, options Options, log *slog.Logger, ready func(*admin.Cluster)) error {
	if err := options.check(); err != nil {
		return err
	}
	if err := checkFormats(options.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(options.Dir, 0o755); err != nil {
		return err
	}
	pidFile, err := node.LockPIDFile(filepath.Join(options.Dir, upPIDFile))
	if err != nil {
		return err
	}
	defer pidFile.Close()
	cluster, err := layOutUnannounced(options)
	if err != nil {
		return err
	}
	if err := checkPorts(cluster); err != nil {
		return err
	}
	if err := checkDataDirs(cluster); err != nil {
		return err
	}
	nodes := supervise(cluster, !options.NoRestart && !options.AllowFaults, log)
	defer nodes.stop()
	err = foundIfNew(ctx, cluster, log)
	if err == nil {
		err = awaitServing(ctx, cluster, log)
	}
	var key, secondKey string
	if err == nil {
		key, secondKey, err = options.settleKey(ctx, cluster)
	}
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := catchUpCalendar(ctx, cluster, log); err != nil && ctx.Err() == nil {
		log.Warn("the cluster's calendar may be behind: see strake status", "error", err)
	}
	announced := *cluster
	if err := Update(&announced, func() error { announced.SetKeys(key, secondKey); return nil }); err != nil {
		return err
	}
	suggestFinalize(&announced, log)
	ready(&announced)
	<-ctx.Done()
	return nil
}

// CheckAnnounced fails while another process runs Up in the directory, and has yet to write admin.ClusterFile.
func CheckAnnounced(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, admin.ClusterFile)); err != nil && node.RunningPID(filepath.Join(dir, upPIDFile)) != 0 {
		return fmt.Errorf("strake up has yet to write %s", admin.ClusterFile)
	}
	return nil
}

// layOutUnannounced leaves only the layout, since admin.ClusterFile says that the cluster serves.
func layOutUnannounced(options Options) (*admin.Cluster, error) {
	lock, err := lockDescription(options.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	cluster, err := layOut(options)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(cluster.Dir, admin.ClusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return cluster, nil
}

// checkDataDirs refuses a cluster that has been founded if no node has a data directory: they may only have been moved.
func checkDataDirs(cluster *admin.Cluster) error {
	for _, n := range cluster.Nodes {
		if _, err := os.Lstat(n.DataDir); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	for _, n := range cluster.Nodes {
		if node.RemembersIncarnation(filepath.Join(cluster.Dir, n.ID), cluster.ID, n.ID) {
			return fmt.Errorf("this cluster has run before, and no node has its data directory, such as %s: put them back, or give another --dir for a new cluster", n.DataDir)
		}
	}
	return nil
}

func awaitServing(ctx context.Context, cluster *admin.Cluster, log *slog.Logger) error {
	client, err := admin.Connect(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	explained := time.Now()
	var servingSince time.Time
	for {
		status, err := client.Status(ctx)
		if err == nil {
			err = checkServing(status, cluster.With(admin.Frontend)[0].ID)
		}
		if err == nil && servingSince.IsZero() {
			servingSince = time.Now()
		}
		if err == nil && (status.AllUp() || time.Since(servingSince) > stragglerTimeout) {
			return nil
		}
		if err != nil && ctx.Err() == nil && time.Since(explained) > explainEvery {
			log.Warn("not serving yet", "reason", err)
			explained = time.Now()
		}
		if err := wait.Sleep(ctx, readinessInterval); err != nil {
			return err
		}
	}
}

func checkServing(status *admin.Status, firstFrontend string) error {
	racks := map[string]bool{}
	for _, disk := range status.Streams.Nodes {
		if disk.Up {
			racks[disk.Node.Rack] = true
		}
	}
	switch first := status.Node(firstFrontend); {
	case first.State != admin.Up:
		return fmt.Errorf("%s is %s: %s", first.ID, first.State, first.Note)
	case len(racks) < stream.Replicas:
		return fmt.Errorf("only %d racks are up", len(racks))
	case !status.Serving():
		return errors.New("some ranges are not served")
	}
	return nil
}
