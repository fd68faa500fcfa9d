package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"strake/internal/admin"
)

const scrapeTimeout = 10 * time.Second

// Counters are the nodes' metrics, each summed over nodes, without prefix or suffix. A bare name
// is summed over its labels too.
type Counters map[string]float64

// ReadCounters adds up the metrics of those of the nodes that answer, and says why the others did not.
func ReadCounters(ctx context.Context, cluster *admin.Cluster, nodes []admin.Node) (Counters, error) {
	trust, err := cluster.ClientTLS()
	sums, client := Counters{}, http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: trust, DisableCompression: true, DisableKeepAlives: true}}
	for _, n := range nodes {
		err = errors.Join(err, sums.scrape(ctx, &client, strings.TrimSuffix(n.Admin, "/")+"/metrics", cluster.AdminToken))
	}
	return sums, err
}

func (c Counters) scrape(ctx context.Context, client *http.Client, url, token string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return c.add(response.Body)
}

// add reads Prometheus's text format.
func (c Counters) add(text io.Reader) error {
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		line, ours := strings.CutPrefix(lines.Text(), "strake_")
		space, end := strings.LastIndexByte(line, ' '), strings.IndexAny(line, "{ ")
		if space < 0 || !ours && !strings.HasPrefix(line, "go_gc_") {
			continue
		}
		value, _ := strconv.ParseFloat(line[space+1:], 64)
		name := strings.TrimSuffix(line[:end], "_total")
		c[name] += value
		if end < space {
			c[name+line[end:space]] += value
		}
	}
	return lines.Err()
}

// Since is how much each has grown.
func (c Counters) Since(before Counters) Counters {
	change := Counters{}
	for name := range c {
		change[name] = c[name] - before[name]
	}
	return change
}
