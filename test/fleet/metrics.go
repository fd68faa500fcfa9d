package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
)

const (
	scrapeInterval = 2 * time.Second
	profileFor     = 10 * time.Second
	maxProfiles    = 64
)

// series has the values of a node's metrics at each scrapeInterval of the timed part. They say what a slow second's requests waited for.
type series map[string][]float64

// add takes the scrape with that number. A metric that it lacks keeps its value. Those of single operations and accounts would be too many.
func (s series) add(number int, text string) {
	for line := range strings.Lines(text) {
		cut := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(strings.TrimSpace(line[cut+1:]), 64)
		leftOut := func(part string) bool { return strings.Contains(line, part) }
		if err == nil && cut > 0 && !slices.ContainsFunc([]string{"#", "_bucket{", "strake_operation_", "strake_account_", "_memstats_"}, leftOut) {
			name := strings.Clone(line[:cut])
			s[name] = append(append(s[name], make([]float64, number-len(s[name]))...), value)
		}
	}
	for name, values := range s {
		if len(values) == number {
			s[name] = append(values, values[number-1])
		}
	}
}

// rate is by how much a counter grew in each second of the phase.
func (s series) rate(name string, p phase) float64 {
	values := s[name]
	from, to := int(p.from/scrapeInterval), min(int(p.to/scrapeInterval), len(values)-1)
	if to <= from {
		return 0
	}
	return (values[to] - values[from]) / (time.Duration(to-from) * scrapeInterval).Seconds()
}

// onAdminPorts acts for each of the nodes at once. Its get returns nothing for a node that does not answer in time, as a stopped one does not.
func (m *machine) onAdminPorts(nodes []admin.Node, act func(n admin.Node, get func(path string, timeout time.Duration) []byte) error) error {
	config, err := m.client.Cluster.ClientTLS()
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: config, DisableCompression: true}
	var all errgroup.Group
	for _, n := range nodes {
		all.Go(func() error {
			return act(n, func(path string, timeout time.Duration) (body []byte) {
				request, _ := http.NewRequest(http.MethodGet, strings.TrimSuffix(n.Admin, "/")+path, nil) // strake init wrote the address.
				request.SetBasicAuth("", m.client.Cluster.AdminToken)
				response, err := (&http.Client{Transport: transport, Timeout: timeout}).Do(request)
				if err != nil {
					return nil
				}
				defer response.Body.Close()
				if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
					return nil
				}
				return body
			})
		})
	}
	return all.Wait()
}

// scrape adds one reading of each running node's metrics.
func (m *machine) scrape(number int, into map[string]series) {
	nodes := m.started()
	for _, n := range nodes {
		if into[n.ID] == nil {
			into[n.ID] = series{}
		}
	}
	_ = m.onAdminPorts(nodes, func(n admin.Node, get func(string, time.Duration) []byte) error { // Without certificates the step itself fails.
		into[n.ID].add(number, string(get("/metrics", scrapeInterval)))
		return nil
	})
}

func (m *machine) sampleMetrics(ctx context.Context, r *record) error {
	r.Metrics = map[string]series{}
	for _, n := range m.nodes {
		r.Metrics[n.ID] = series{}
	}
	return m.onAdminPorts(m.nodes, func(n admin.Node, get func(string, time.Duration) []byte) error {
		for i := range int(m.duration/scrapeInterval) + 1 {
			if err := m.sleepUntil(ctx, time.Duration(i)*scrapeInterval); err != nil {
				return err
			}
			r.Metrics[n.ID].add(i, string(get("/metrics", scrapeInterval*3/4)))
		}
		return nil
	})
}

func (m *machine) profile(ctx context.Context, _ *record) error {
	all := m.client.Cluster.Nodes
	chosen := where(m.nodes, func(n admin.Node) bool {
		return n.Has(admin.Coordinator) || slices.IndexFunc(all, func(other admin.Node) bool { return other.ID == n.ID })%(1+len(all)/maxProfiles) == 0
	})
	if m.profileAt == 0 || m.profileAt+profileFor > m.duration {
		return nil
	}
	if err := m.sleepUntil(ctx, m.profileAt); err != nil {
		return err
	}
	return m.onAdminPorts(chosen, func(n admin.Node, get func(string, time.Duration) []byte) error {
		profile := get(fmt.Sprint("/debug/pprof/profile?seconds=", profileFor.Seconds()), 2*profileFor)
		return os.WriteFile(filepath.Join(m.outDir, fmt.Sprintf("%s-%d.pprof", n.ID, m.seed)), profile, 0o644)
	})
}
