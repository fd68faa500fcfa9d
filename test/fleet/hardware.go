package main

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
)

const (
	probeFor, probeBytes = 3 * time.Second, 1 << 20
	probePeers           = 8
	probeSyncsEvery      = 8
)

func storageHosts(cluster *admin.Cluster) (hosts []string) {
	for _, n := range cluster.With(admin.Extent) {
		hosts = append(hosts, hostOf(n))
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// measureHardware has all storage machines send to each other at once, with no TLS, and then write and sync a file.
func (m *machine) measureHardware(ctx context.Context) error {
	hosts := storageHosts(m.client.Cluster)
	self := slices.Index(hosts, m.host)
	if self < 0 {
		return m.measureTogether(ctx, func(*stepRecord) error { return nil })
	}
	_, addr := m.referenceAddrs(m.host)
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	go discardAll(listener)
	noise := make([]byte, probeBytes)
	rand.Read(noise)
	return m.measureTogether(ctx, func(r *stepRecord) (err error) {
		if r.SentMBps, err = m.probeLinks(slices.Concat(hosts[self+1:], hosts[:self]), noise); err == nil {
			r.WrittenMBps, err = m.probeDisk(noise)
		}
		return err
	})
}

func discardAll(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			for buffer := make([]byte, probeBytes); ; {
				if _, err := conn.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
}

// probeLinks counts until each peer has read all that it was sent.
func (m *machine) probeLinks(others []string, noise []byte) (mbps float64, err error) {
	var senders errgroup.Group
	var sent atomic.Int64
	began := time.Now()
	for _, peer := range others[:min(len(others), probePeers)] {
		senders.Go(func() error {
			_, addr := m.referenceAddrs(peer)
			conn, err := net.DialTimeout("tcp", addr, 3*probeFor)
			if err != nil {
				return err
			}
			defer conn.Close()
			for err = conn.SetDeadline(began.Add(5 * probeFor)); err == nil && time.Since(began) < probeFor; sent.Add(probeBytes) {
				_, err = conn.Write(noise)
			}
			if err == nil && conn.(*net.TCPConn).CloseWrite() == nil {
				_, err = io.Copy(io.Discard, conn)
			}
			return err
		})
	}
	err = senders.Wait()
	return float64(sent.Load()) / 1e6 / time.Since(began).Seconds(), err
}

func (m *machine) probeDisk(noise []byte) (mbps float64, err error) {
	file, err := os.CreateTemp(m.dataDir, "probe")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	began, writes := time.Now(), 0
	for ; err == nil && (writes%probeSyncsEvery != 0 || time.Since(began) < probeFor && writes < m.fillMiB); writes++ {
		if _, err = file.Write(noise); err == nil && (writes+1)%probeSyncsEvery == 0 {
			err = file.Sync()
		}
	}
	return float64(writes*probeBytes) / 1e6 / time.Since(began).Seconds(), err
}
