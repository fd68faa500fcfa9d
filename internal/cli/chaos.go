package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/local"
	"strake/internal/tools/chaos"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/load"
	"strake/internal/tools/chaos/nemesis"
)

const (
	chaosPort       = 11000
	chaosNodeMemory = 256 << 20
)

// chaosFlags is what strake chaos was asked to do.
type chaosFlags struct {
	chaos.Options
	shape       local.Shape
	dir, out    string
	connections []string
	caFile      string
	faults      []string
	duration    time.Duration
	softDelete  bool
	sites       int
}

func chaosCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Harm a cluster under load, and check every answer against the promises",
		Long: fmt.Sprintf(`Harm a cluster under load, and check every answer against the promises.

By itself it starts a cluster of its own, and removes that if all goes well. With --dir it
uses one from strake up --allow-faults. The faults follow from --seed, and are:

%s

With seven racks or more, blobs are erasure coded all the while, and are read back at the end
without the fragments of as many racks as the code has parities.

In a cluster of its own, it also replaces the master key again and again, and searches the disks for plaintext.

With --faults none it only records and checks, and so suits any cluster, whoever harms it.
The first interrupt ends the load, and what has been recorded is checked.`, listFaults()),
		Args: cobra.NoArgs,
	}
	var c chaosFlags
	c.declare(cmd)
	maxGap := cmd.PersistentFlags().Duration("max-gap", check.MaxGap, "the longest time for which a range may refuse requests; raise it if you stop more than the promises allow")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c.MaxGap, c.Log = *maxGap, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		if err := c.resolve(); err != nil {
			return err
		}
		report, err := c.run(cmd.Context())
		if err != nil {
			return err
		}
		return showVerdicts(cmd, report)
	}

	cmd.AddCommand(chaosCheckCommand(maxGap))
	return cmd
}

func (c *chaosFlags) declare(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&c.dir, "dir", "", "the directory of a cluster to use (default a new cluster)")
	f.StringArrayVar(&c.connections, "connection-string", nil, "reach a front-end by this; may be repeated")
	f.StringVar(&c.caFile, "ca-file", "", "the authority to trust, for --connection-string")
	f.StringVar(&c.out, "out", "", "a directory for the history, and for a new cluster (default a temporary one)")
	f.StringSliceVar(&c.faults, "faults", []string{"all"}, "the kinds of fault to inject, or all, or none")
	f.Uint64Var(&c.Seed, "seed", 0, "fixes the schedule of faults (default a fresh one)")
	f.DurationVar(&c.duration, "duration", 3*time.Minute, "when to start no more faults")
	f.IntVar(&c.Rate, "rate", 1000, "about how many requests a second")
	f.IntVar(&c.Ranges, "ranges", 20, "first spread the keys over this many ranges; 0 leaves that to the balancer")
	f.BoolVar(&c.WriteOnce, "write-once", true, "check legal holds and retention too; some of the run's blobs then cannot be deleted for an hour")
	f.BoolVar(&c.Expiry, "expiry", true, "check the expiry of rows too, by a rule for one of the run's own tables")
	f.BoolVar(&c.Events, "events", true, "check blob events too, with the account's change feed on during the run; its files stay")
	f.BoolVar(&c.Protection.Versioning, "versioning", false, "turn versioning on for the account, for good, and check its versions too")
	f.BoolVar(&c.softDelete, "soft-delete", false, "likewise soft delete, which keeps blobs and containers for an hour unless they are deleted permanently")
	f.IntVar(&c.sites, "sites", 1, "with 2, link a second new cluster 80 ms away, harm both and the link, and fail over")
	f.IntVar(&c.shape.Racks, "racks", local.DefaultRacks, "how many racks a new cluster has")
	f.IntVar(&c.shape.NodesPerRack, "nodes-per-rack", local.DefaultNodesPerRack, "how many storage nodes each of them has")
	f.IntVar(&c.shape.Disks, "disks", 1, "how many disks each of those has")
	f.IntVar(&c.shape.HardDisks, "hard-disks-per-node", 0, "and how many hard disks besides, to which blobs then move within seconds")
	f.IntVar(&c.shape.Port, "port", chaosPort, "the first port of a new cluster")
}

func chaosCheckCommand(maxGap *time.Duration) *cobra.Command {
	cmd := &cobra.Command{Use: "check HISTORY", Short: "Check a recorded history again", Args: operands(1)}
	unseen := cmd.Flags().Bool("unseen-faults", false, "it was recorded with --faults none")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		report, err := chaos.Judge(args[0], *maxGap, *unseen)
		if err != nil {
			return err
		}
		return showVerdicts(cmd, report)
	}
	return cmd
}

// listFaults names the kinds of fault, in indented lines.
func listFaults() string {
	const kindsPerLine = 9
	var lines []string
	for kinds := range slices.Chunk(slices.Concat(nemesis.Kinds, nemesis.CodingKinds), kindsPerLine) {
		line := " "
		for _, kind := range kinds {
			line += " " + string(kind)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func showVerdicts(cmd *cobra.Command, report *chaos.Report) error {
	if err := show(cmd, report, report.Print); err != nil || report.Passed {
		return err
	}
	return fmt.Errorf("not every check passed; the history is %s", report.History)
}

// resolve checks the flags, and completes the options from them.
func (c *chaosFlags) resolve() (err error) {
	if c.softDelete {
		c.Protection.KeepBlobs, c.Protection.KeepContainers, c.Protection.PermanentDelete = time.Hour, time.Hour, true
	}
	for _, name := range c.faults {
		if name == "all" {
			c.Faults = nemesis.Kinds
		} else if slices.Contains(slices.Concat(nemesis.Kinds, nemesis.CodingKinds), nemesis.Kind(name)) {
			c.Faults = append(slices.Clip(c.Faults), nemesis.Kind(name))
		} else if name != "none" {
			return fmt.Errorf("there is no fault %q; strake chaos --help lists them", name)
		}
	}
	if c.sites == 2 { // One site's calendar would leave the other's behind, and the secondary waits for its own.
		c.Faults = slices.DeleteFunc(slices.Clone(c.Faults), func(kind nemesis.Kind) bool { return kind == nemesis.AllClocks })
	}
	switch {
	case c.sites != 1 && c.sites != 2:
		return errSites
	case c.sites == 2 && (c.dir != "" || len(c.connections) > 0):
		return errors.New("--sites 2 starts clusters of its own, so it takes no --dir or --connection-string")
	case c.Rate < 1 || c.Ranges < 0:
		return errors.New("--rate must be positive, and --ranges not negative")
	case len(c.connections) > 0 && len(c.Faults) > 0:
		return errors.New("--connection-string needs --faults none")
	case c.shape.Racks < 4 && len(c.Faults) > 0:
		return errors.New("--racks must be at least 4, so that writes can do without one")
	}
	for i, connection := range c.connections {
		c.Frontends = append(c.Frontends, load.Frontend{Name: fmt.Sprint("front-end ", i+1), ConnectionString: connection})
	}
	if c.caFile != "" {
		c.TLS = new(tls.Config)
		if c.TLS.RootCAs, err = certs.Pool(c.caFile); err != nil {
			return err
		}
	}
	if c.out == "" {
		c.out, err = os.MkdirTemp("", "strake-chaos-")
	}
	c.Seed = cmp.Or(c.Seed, 1+rand.Uint64N(1e9))
	c.HistoryFile = filepath.Join(c.out, "history.jsonl")
	return cmp.Or(err, os.MkdirAll(c.out, 0o755))
}

func (c *chaosFlags) run(ctx context.Context) (report *chaos.Report, err error) {
	starts := c.dir == "" && len(c.connections) == 0
	if starts {
		c.dir, c.Encryption = filepath.Join(c.out, "cluster"), true
	}
	dir, shape := c.dir, c.shape
	for _, client := range []**admin.Client{&c.Admin, &c.Second}[:c.sites] {
		if starts {
			stop, err := startClusterToHarm(ctx, dir, shape)
			if err != nil {
				return nil, err
			}
			defer func(dir string) {
				stop()
				if report != nil && report.Passed {
					_ = os.RemoveAll(dir) // It is only clutter.
				}
			}(dir)
		}
		if dir != "" {
			var done func()
			if *client, done, err = openCluster(ctx, dir); err != nil {
				return nil, err
			}
			defer done()
		}
		dir, shape.Port = secondSiteDir(dir), shape.Port+secondSitePorts
	}
	run, err := chaos.Begin(ctx, c.Options)
	if err != nil {
		return nil, err
	}
	c.Log.Info("the load has begun", "seed", c.Seed, "history", c.HistoryFile)
	run.PlaySchedule(ctx, c.duration)
	ctx, cancel := signal.NotifyContext(context.WithoutCancel(ctx), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	return run.Finish(ctx)
}

// startClusterToHarm returns once a new cluster, which allows faults, serves.
func startClusterToHarm(ctx context.Context, dir string, shape local.Shape) (stop func(), err error) {
	if _, err := os.Stat(dir); err == nil {
		return nil, fmt.Errorf("%s is left from an earlier run; remove it, or choose another --out", dir)
	}
	log, err := os.OpenFile(filepath.Join(filepath.Dir(dir), "up.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644) // It says how each node's first process ended.
	if err != nil {
		return nil, err
	}
	up, cancel := context.WithCancel(context.WithoutCancel(ctx))
	serving, ended := make(chan struct{}), make(chan error, 1)
	options := local.Options{Shape: shape, Dir: dir, Memory: chaosNodeMemory, AllowFaults: true}
	go func() {
		defer log.Close()
		ended <- local.Up(up, options, slog.New(slog.NewTextHandler(log, nil)), func(*admin.Cluster) { close(serving) })
	}()
	stop = func() { cancel(); <-ended }
	select {
	case <-serving:
		return stop, nil
	case err := <-ended:
		cancel()
		return nil, err
	case <-ctx.Done():
		stop()
		return nil, ctx.Err()
	}
}
