package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/tools/bench"
	"strake/test/fleet/reference"
)

const (
	referenceBlobs, referenceBlobBytes = 20_000, 1024
	referenceSuffix                    = ".reference.json" // One measurement serves all runs on these machines.
)

// runReference measures the reference program, with a node on each storage machine and the load from every generator.
// Its nodes serve until the last generator has had its last answer.
func (m *machine) runReference(ctx context.Context) error {
	if err := m.timetable.check(); err != nil {
		return err
	}
	hosts := storageHosts(m.client.Cluster)
	serving, stop := context.WithCancel(ctx)
	var parts errgroup.Group
	parts.Go(func() error { return m.serveReference(serving, hosts) })
	parts.Go(func() error {
		defer stop()
		return errors.Join(m.loadReference(ctx, hosts), m.agreeOnEnd(ctx))
	})
	return parts.Wait()
}

func (m *machine) referenceAddrs(host string) (clients, links string) {
	return net.JoinHostPort(host, strconv.Itoa(m.port)), net.JoinHostPort(host, strconv.Itoa(m.port+1))
}

func (m *machine) serveReference(ctx context.Context, hosts []string) (err error) {
	config := reference.Config{Self: slices.Index(hosts, m.host)}
	if config.Self < 0 {
		return nil
	}
	for _, host := range hosts {
		_, links := m.referenceAddrs(host)
		config.Peers = append(config.Peers, links)
	}
	if config.Journal, err = os.CreateTemp(m.dataDir, "reference"); err != nil {
		return err
	}
	defer os.Remove(config.Journal.Name())
	defer config.Journal.Close()
	clients, links := m.referenceAddrs(m.host)
	if config.Clients, err = net.Listen("tcp", clients); err != nil {
		return err
	}
	if config.Links, err = net.Listen("tcp", links); err != nil {
		return errors.Join(err, config.Clients.Close())
	}
	if err := reference.Serve(ctx, config); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// loadReference offers half gets and half puts. Spare generators take part, so that the sick ones can be left out of the run.
func (m *machine) loadReference(ctx context.Context, hosts []string) error {
	o := m.load(slices.Index(m.hosts.Generators, m.host), len(m.hosts.Generators))
	o.Workload, o.Shape, o.Duration = "blobs", bench.Shape{Objects: referenceBlobs, Bytes: referenceBlobBytes, Reads: 0.5}, m.referenceFor
	for _, host := range hosts {
		clients, _ := m.referenceAddrs(host)
		url := "http://" + clients
		o.Frontends = append(o.Frontends, bench.Frontend{Blob: url, Queue: url, Table: url})
	}
	var generate part
	err := m.agreeOnStart(ctx, 0, func(roll) (err error) {
		if o.Shard >= 0 {
			_, generate, err = m.prepareToOffer(ctx, o)
		}
		return err
	})
	if err != nil {
		return err
	}
	if generate == nil {
		return m.writeStep(stepRecord{Host: m.host, Usage: m.sampleSeconds(ctx, m.time(0), int(m.referenceFor/time.Second)+1)})
	}
	var r record
	if err := generate(ctx, &r); err != nil {
		return err
	}
	stage := r.Load.Stages[0]
	fmt.Printf("%s: p99 %.1f ms, with %v\n", m.host, stage.Summary.All.P99, stage.Vitals(0, len(stage.Seconds)))
	return writeJSON(m.referenceFile(), r.Load)
}

func (m *machine) referenceFile() string { return filepath.Join(m.outDir, m.host+referenceSuffix) }
