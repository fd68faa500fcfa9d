package local

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/migrate"
	"strake/internal/node"
)

// checkFormats fails if dir holds a cluster that this build cannot open. It changes nothing.
func checkFormats(dir string) error {
	cluster, err := admin.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := formatOf(cluster).Check(); err != nil {
		return fmt.Errorf("the cluster in %s %w; it was left untouched: run the version that wrote it, or give another --dir", dir, err)
	}
	for _, n := range cluster.Nodes {
		madeIn := filepath.Dir(n.DataDir) // The node's folder, which may have been moved since.
		for _, disk := range n.Dirs() {
			if within, ok := strings.CutPrefix(disk, madeIn+string(filepath.Separator)); ok {
				disk = filepath.Join(dir, n.ID, within)
			}
			if err := node.CheckFormat(disk); err != nil {
				return err
			}
		}
	}
	return nil
}

func suggestFinalize(cluster *admin.Cluster, log *slog.Logger) {
	if formatOf(cluster) < format.Newest {
		log.Warn("the cluster keeps the previous release's format, and its limits, until you run strake upgrade finalize", "format", formatOf(cluster))
	}
}

func formatOf(cluster *admin.Cluster) format.Version {
	return migrate.Format(cluster.Coordinators.Format)
}
