package cli

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/host"
	"strake/internal/tools/bench"
)

// maxBenchRowBytes bounds the size of a row or a message.
const maxBenchRowBytes = 8 << 20

// minBenchSlot is a few of the ticks at which the kernel counts processor time.
const minBenchSlot = 20 * time.Millisecond

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench depots|rows|blobs|queues",
		Short: "Measure a cluster, or any Azure Storage endpoint, checking every answer",
		Long: `Measure a cluster, or any Azure Storage endpoint, checking every answer.

  depots  a freight company's rows, queues and documents in 12,000 depots, Zipf 0.99
  rows    200,000 rows of 1 KiB, half gets and half puts, Zipf 0.99
  blobs   4,000 blobs of 256 KiB
  queues  messages of 512 B, each sent, received and deleted

Each second's line also shows the generator's own state: the share of its
processors' time that a hypervisor stole, how late it began requests at p99, and
the most in flight. The report lists the slowest requests over 1 s with their
attempts, and --out has up to 100 of them for each second. With --explain it also
shows the slowest seconds, with the servers' flushes, compactions, removals and
slowest sync in each, and its slowest request.

With TLS, a generator makes two handshakes at a time to each port, so its figures
leave out the storm of handshakes that many separate clients could cause.

To generate load from several machines, give each the same --seed, --shards and
--start-at, its own --shard, and an --out file; then use strake bench merge.`,
		Args: operands(1),
	}
	var b benchFlags
	b.declareTarget(cmd)
	b.declareLoad(cmd)
	b.declareShape(cmd)
	publish := reportFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b.Workload, b.Progress, b.StartAt = args[0], cmd.ErrOrStderr(), time.Unix(b.startAtUnix, 0)
		if err := b.check(); err != nil {
			return err
		}
		result, err := b.run(cmd.Context())
		if err != nil {
			return err
		}
		return publish(result)
	}
	cmd.AddCommand(benchMergeCommand())
	return cmd
}

// benchFlags is what strake bench was asked to do.
type benchFlags struct {
	bench.Options
	dir         string
	connections []string
	cpus        int
	explain     bool
	startAtUnix int64
}

// declareTarget adds the flags that say where requests go, and who else sends them.
func (b *benchFlags) declareTarget(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&b.dir, "dir", defaultDir, "the cluster's directory")
	f.StringArrayVar(&b.connections, "connection-string", nil, "reach a front-end by this, in place of --dir; may be repeated")
	f.IntVar(&b.cpus, "cpus", 0, "processors for the generator (default all, or a quarter if the servers are on this machine)")
	f.Int64Var(&b.startAtUnix, "start-at", 0, "once the data is written, wait for this Unix time")
	f.Uint64Var(&b.Seed, "seed", 0, "names the run's data (default a fresh one)")
	f.IntVar(&b.Shard, "shard", 0, "this generator's number, from 0")
	f.IntVar(&b.Shards, "shards", 1, "how many generators share the rate")
	f.BoolVar(&b.explain, "explain", false, "read the nodes' metrics each second, and report what they did in the slowest seconds")
	f.IntVar(&b.Ranges, "presplit", 0, "first split the data into this many ranges, across all servers")
}

// declareLoad adds the flags that say when requests are sent.
func (b *benchFlags) declareLoad(cmd *cobra.Command) {
	f := cmd.Flags()
	f.IntSliceVar(&b.Rates, "rate", nil, "requests a second, in an open loop; several make stages (default a closed loop)")
	f.IntVar(&b.Clients, "clients", 0, "the most requests in flight (default 512 in a closed loop; in an open one an eighth of the rate, and at least 4096)")
	f.DurationVar(&b.Ramp, "ramp", 0, "raise the rate gradually for this long, before each warm-up")
	f.DurationVar(&b.Warmup, "warmup", 5*time.Second, "load before each stage is timed")
	f.DurationVar(&b.Duration, "duration", time.Minute, "how long each stage is timed")
	f.DurationVar(&b.AttemptTimeout, "attempt-timeout", 4*time.Second, "when to try another front-end")
	f.StringVar(&b.Surge.Target, "surge", "", "what suddenly draws 40% of requests: depot, key, or one depot's blobs")
	f.DurationVar(&b.Surge.At, "surge-at", 10*time.Second, "when the surge begins")
	f.DurationVar(&b.Surge.JumpAt, "surge-jump-at", 0, "when the surge jumps elsewhere")
	f.DurationVar(&b.Surge.EndAt, "surge-end-at", 0, "when the surge ends")
	f.StringSliceVar(&b.Experiment.Switches, "switch", nil, "turn these changes on and off, and report the effect of each; the nodes must be built with -tags experiments")
	f.DurationVar(&b.Experiment.Slot, "slot", 100*time.Millisecond, "how often the switches change")
}

// declareShape adds the flags that say what the requests are.
func (b *benchFlags) declareShape(cmd *cobra.Command) {
	f := cmd.Flags()
	f.IntVar(&b.Shape.Depots, "depots", 12_000, "how many depots")
	f.IntVar(&b.Shape.DocumentBytes, "document-bytes", 0, "the size of the depots' documents (default 32 to 256 KiB)")
	f.DurationVar(&b.Shape.Retention, "retention", 0, "delete the depots' new rows and documents after this long (default never)")
	f.IntVar(&b.Shape.History, "history", 0, "first give the depots this many older rows, which half of the gets and all scans read")
	f.IntVar(&b.Shape.Repeat, "repeat", 0, "use the --history that an earlier run wrote, with the same --seed, --depots and --shards; each such run needs another number")
	f.IntVar(&b.Shape.Objects, "objects", 0, "how many rows, blobs or queues (default as above)")
	f.IntVar(&b.Shape.Bytes, "bytes", 0, "the size of each row, blob or message (default as above)")
	f.IntVar(&b.Shape.Partitions, "partition-keys", 0, "how many partition keys the rows are spread over")
	f.IntVar(&b.Shape.Backlog, "backlog", 0, "messages waiting in queues at the start (default 10000)")
	f.Float64Var(&b.Shape.Reads, "reads", 0.5, "the share of gets, of rows or blobs")
	f.Float64Var(&b.Shape.Misses, "misses", 0, "the share of row gets that find nothing")
	f.Float64Var(&b.Shape.Scans, "scans", 0, "the share of scans of twenty rows")
	f.Float64Var(&b.Shape.Deletes, "deletes", 0, "the share of row deletes")
	f.Float64Var(&b.Shape.Inserts, "inserts", 0, "the share of row inserts, in time order")
	f.Float64Var(&b.Shape.Zipf, "zipf", 0.99, "the skew of rows; 0 is uniform")
}

func (b *benchFlags) check() error {
	counts := append([]int{b.Clients, b.Shape.Objects, b.Shape.Bytes, b.Shape.Partitions, b.Shape.Backlog, b.Shape.DocumentBytes, b.Shape.History, b.Shape.Repeat}, b.Rates...)
	switch {
	case !slices.Contains([]string{"", "depot", "key", "blobs"}, b.Surge.Target):
		return fmt.Errorf("--surge %s: want depot, key or blobs", b.Surge.Target)
	case b.Shards < 1:
		return errors.New("--shards must be positive")
	case b.Shard < 0 || b.Shard >= b.Shards:
		return fmt.Errorf("--shard %d: want 0 to %d", b.Shard, b.Shards-1)
	case b.Shards > 1 && b.Seed == 0:
		return errors.New("generators that work together need the same --seed")
	case b.Shape.Repeat > 0 && (b.Seed == 0 || b.Shape.History == 0):
		return errors.New("--repeat needs the --seed and --history of the first run")
	case slices.Min(counts) < 0:
		return errors.New("rates, counts and sizes cannot be negative")
	case b.Duration <= 0:
		return errors.New("--duration must be positive")
	case b.Workload == "blobs" && b.Shape.Bytes > bench.MaxBlobBytes:
		return fmt.Errorf("--bytes can be at most %s", size(bench.MaxBlobBytes))
	case b.Workload != "blobs" && b.Shape.Bytes > maxBenchRowBytes:
		return fmt.Errorf("--bytes can be over %s only for blobs", size(maxBenchRowBytes))
	case b.Ranges > 0 && len(b.connections) > 0:
		return errors.New("--presplit needs --dir")
	case b.explain && len(b.connections) > 0:
		return errors.New("--explain needs --dir")
	}
	return b.checkExperiment()
}

func (b *benchFlags) checkExperiment() error {
	switch e := b.Experiment; {
	case len(e.Switches) == 0:
	case len(b.connections) > 0 || b.Shards > 1:
		return errors.New("--switch needs --dir, and one generator")
	case len(e.Switches) > bench.MaxSwitches:
		return fmt.Errorf("--switch takes at most %d names", bench.MaxSwitches)
	case e.Slot < minBenchSlot || e.Slot > b.Duration:
		return fmt.Errorf("--slot must be from %v to the --duration", minBenchSlot)
	case b.Duration < e.LeastDuration():
		return fmt.Errorf("so many switches need a --duration of at least %v", e.LeastDuration())
	case b.Ramp+b.Warmup+b.Duration > bench.MaxExperimentTime:
		return fmt.Errorf("with --switch, a stage can last at most %v with its ramp and warm-up", bench.MaxExperimentTime)
	}
	return nil
}

func (b *benchFlags) run(ctx context.Context) (*bench.Report, error) {
	if len(b.connections) == 0 {
		client, done, err := openCluster(ctx, b.dir)
		if err != nil {
			return nil, err
		}
		defer done()
		if err := b.AimAt(client); err != nil {
			return nil, err
		}
		if b.explain {
			if err := b.Watch(ctx, client.Cluster); err != nil {
				return nil, fmt.Errorf("--explain: %w", err)
			}
		}
		if len(b.Experiment.Switches) > 0 {
			if err := b.Experiment.AimAt(ctx, client); err != nil {
				return nil, err
			}
		}
	}
	for _, connection := range b.connections {
		if err := addFrontend(&b.Options, connection); err != nil {
			return nil, err
		}
	}
	b.TuneProcess(b.cpus)
	host.ForgoPreemptionWhileBusy()
	return bench.Run(ctx, b.Options)
}

func addFrontend(o *bench.Options, connection string) (err error) {
	settings := map[string]string{}
	for setting := range strings.SplitSeq(connection, ";") {
		name, value, _ := strings.Cut(setting, "=")
		settings[name] = value
	}
	o.Account = settings["AccountName"]
	if o.Key, err = base64.StdEncoding.DecodeString(settings["AccountKey"]); err != nil || o.Account == "" {
		return errors.New("a connection string needs an AccountName and a base64 AccountKey")
	}
	o.Frontends = append(o.Frontends, bench.Frontend{Blob: settings["BlobEndpoint"], Queue: settings["QueueEndpoint"], Table: settings["TableEndpoint"]})
	return nil
}

func benchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "merge REPORT.json...", Short: "Combine the reports of generators that ran together", Args: cobra.ArbitraryArgs}
	publish := reportFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		if len(files) == 0 {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		reports := make([]*bench.Report, len(files))
		for i, file := range files {
			encoded, err := os.ReadFile(file)
			if err == nil {
				err = json.Unmarshal(encoded, &reports[i])
			}
			if err != nil {
				return fmt.Errorf("%s is not a report: %w", file, err)
			}
			if reports[i] == nil || len(reports[i].Stages) == 0 {
				return fmt.Errorf("%s is not a report: it has no stages", file)
			}
		}
		merged, err := bench.Merge(reports)
		if err != nil {
			return err
		}
		return publish(merged)
	}
	return cmd
}

// reportFlags lets cmd's user say where a report goes, and returns what sends it there.
func reportFlags(cmd *cobra.Command) func(*bench.Report) error {
	jsonFile := cmd.Flags().String("out", "", "write the full report to this file, as JSON")
	htmlFile := cmd.Flags().String("html", "", "write a page with charts to this file")
	svgFile := cmd.Flags().String("svg", "", "write a chart of the first stage to this file")
	return func(result *bench.Report) error {
		return errors.Join(
			show(cmd, result, result.WriteText),
			save(*jsonFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(result) }),
			save(*htmlFile, result.WriteHTML), save(*svgFile, result.WriteSVG), result.Err(),
		)
	}
}

func save(file string, write func(io.Writer) error) error {
	if file == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return os.WriteFile(file, content.Bytes(), 0o644)
}
