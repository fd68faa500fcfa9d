package cli

import (
	"bytes"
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

	"strake/bench"
	"strake/internal/admin"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench depots|rows|blobs|queues",
		Short: "Measure a cluster, or any Azure Storage endpoint, checking every answer",
		Long: `Measure a cluster, or any Azure Storage endpoint, checking every answer.

  depots  the main job: rows, queues and documents of 12,000 depots, Zipf 0.99
  rows    200,000 rows of 1 KiB, half gets and half puts, Zipf 0.99
  blobs   4,000 blobs of 256 KiB
  queues  messages of 512 B, each sent, received and deleted

To generate load from several machines, give each the same --seed, --shards and
--start-at, its own --shard, and an --out file; then use strake bench merge.`,
		Args: operands(1),
	}
	var o bench.Options
	f := cmd.Flags()
	dir := f.String("dir", defaultDir, "the cluster's directory")
	connections := f.StringArray("connection-string", nil, "reach a front-end by this, in place of --dir; may be repeated")
	cpus := f.Int("cpus", 0, "processors for the generator (default all, or a quarter if the servers are on this machine)")
	startAt := f.Int64("start-at", 0, "once the data is written, wait for this Unix time")
	f.IntSliceVar(&o.Rates, "rate", nil, "requests a second, in an open loop; several make stages (default a closed loop)")
	f.IntVar(&o.Clients, "clients", 0, "the most requests in flight (default 512 in a closed loop, 4096 in an open one)")
	f.DurationVar(&o.Ramp, "ramp", 0, "raise the rate gradually for this long, before each warm-up")
	f.DurationVar(&o.Warmup, "warmup", 5*time.Second, "load before each stage is timed")
	f.DurationVar(&o.Duration, "duration", time.Minute, "how long each stage is timed")
	f.DurationVar(&o.AttemptTimeout, "attempt-timeout", 4*time.Second, "when to try another front-end")
	f.Uint64Var(&o.Seed, "seed", 0, "names the run's data (default a fresh one)")
	f.IntVar(&o.Shard, "shard", 0, "this generator's number, from 0")
	f.IntVar(&o.Shards, "shards", 1, "how many generators share the rate")
	f.IntVar(&o.Ranges, "presplit", 0, "first split the data into this many ranges, across all servers")
	f.StringVar(&o.Surge.Target, "surge", "", "what suddenly draws 40% of requests: depot, key, or one depot's blobs")
	f.DurationVar(&o.Surge.At, "surge-at", 10*time.Second, "when the surge begins")
	f.DurationVar(&o.Surge.JumpAt, "surge-jump-at", 0, "when it jumps elsewhere")
	f.DurationVar(&o.Surge.EndAt, "surge-end-at", 0, "when it ends")
	f.IntVar(&o.Shape.Depots, "depots", 12_000, "depots")
	f.IntVar(&o.Shape.Objects, "objects", 0, "rows, blobs or queues")
	f.IntVar(&o.Shape.Bytes, "bytes", 0, "of each row, blob or message")
	f.IntVar(&o.Shape.Partitions, "partition-keys", 0, "that the rows are spread over")
	f.IntVar(&o.Shape.Backlog, "backlog", 0, "messages waiting at the start (default 10000)")
	f.Float64Var(&o.Shape.Reads, "reads", 0.5, "the share of gets, of rows or blobs")
	f.Float64Var(&o.Shape.Scans, "scans", 0, "the share of scans of twenty rows")
	f.Float64Var(&o.Shape.Deletes, "deletes", 0, "the share of row deletes")
	f.Float64Var(&o.Shape.Inserts, "inserts", 0, "the share of row inserts, in time order")
	f.Float64Var(&o.Shape.Zipf, "zipf", 0.99, "the skew of rows; 0 is uniform")
	publish := reportFlags(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o.Workload, o.Progress, o.StartAt = args[0], cmd.ErrOrStderr(), time.Unix(*startAt, 0)
		if err := checkBenchOptions(o); err != nil {
			return err
		}
		if len(*connections) == 0 {
			client, err := admin.Open(*dir)
			if err != nil {
				return err
			}
			defer client.Close()
			if err := o.AimAt(client); err != nil {
				return err
			}
		} else if o.Ranges > 0 {
			return errors.New("--presplit needs --dir")
		}
		for _, connection := range *connections {
			if err := addFrontend(&o, connection); err != nil {
				return err
			}
		}
		o.TuneProcess(*cpus)
		result, err := bench.Run(cmd.Context(), o)
		if err != nil {
			return err
		}
		return publish(result)
	}
	cmd.AddCommand(benchMergeCommand())
	return cmd
}

func checkBenchOptions(o bench.Options) error {
	switch shape := o.Shape; {
	case !slices.Contains([]string{"", "depot", "key", "blobs"}, o.Surge.Target):
		return fmt.Errorf("--surge %s: want depot, key or blobs", o.Surge.Target)
	case o.Shard < 0 || o.Shard >= o.Shards:
		return fmt.Errorf("--shard %d: want 0 to %d", o.Shard, o.Shards-1)
	case o.Shards > 1 && o.Seed == 0:
		return errors.New("generators that work together need the same --seed")
	case slices.Min(append([]int{o.Clients, shape.Objects, shape.Bytes, shape.Partitions, shape.Backlog}, o.Rates...)) < 0 || o.Duration <= 0:
		return errors.New("rates, counts, sizes and durations cannot be negative")
	case o.Workload != "blobs" && shape.Bytes > 8<<20:
		return errors.New("--bytes is too large")
	}
	return nil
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
	cmd := &cobra.Command{Use: "merge REPORT.json...", Short: "Combine the reports of generators that ran together", Args: cobra.MinimumNArgs(1)}
	publish := reportFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, files []string) error {
		reports := make([]*bench.Report, len(files))
		for i, file := range files {
			encoded, err := os.ReadFile(file)
			if err == nil {
				err = json.Unmarshal(encoded, &reports[i])
			}
			if err != nil || reports[i] == nil || len(reports[i].Stages) == 0 {
				return fmt.Errorf("%s is not a report: %v", file, err)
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
	var content bytes.Buffer
	if file == "" {
		return nil
	}
	if err := write(&content); err != nil {
		return err
	}
	return os.WriteFile(file, content.Bytes(), 0o644)
}
