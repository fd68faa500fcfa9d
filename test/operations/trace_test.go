package operations_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"strake/internal/traffic"
	"strake/test/cluster"
	"strake/test/must"
)

// collector takes spans, as an OpenTelemetry collector does.
type collector struct {
	mu    sync.Mutex
	spans []*otlp.Span
}

func (c *collector) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var sent otlp.TracesData
	body, _ := io.ReadAll(r.Body) // The node may be killed meanwhile.
	_ = proto.Unmarshal(body, &sent)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, resource := range sent.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			c.spans = append(c.spans, scope.Spans...)
		}
	}
}

func (c *collector) childrenOf(id string) (children []*otlp.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, span := range c.spans {
		if hex.EncodeToString(span.ParentSpanId) == id {
			children = append(children, span)
		}
	}
	return children
}

func TestRequestsAreTracedLiveAndExported(t *testing.T) {
	t.Parallel()
	spans := new(collector)
	server := httptest.NewServer(spans)
	t.Cleanup(server.Close)
	c := cluster.Init(t, []string{"a", "b", "c"})
	n, _ := c.Node("an1")
	config := n.Command[len(n.Command)-1]
	must.Succeed(t, os.WriteFile(config, fmt.Appendf(nil, "%s\n[tracing]\nendpoint = %q\n", readFile(t, config), server.URL), 0o600))
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	clients := c.Clients()
	must.Get(clients.Blobs.CreateContainer(t.Context(), "papers", nil))
	signed := must.Get(clients.Blobs.ServiceClient().NewContainerClient("papers").NewBlobClient("deed").GetSASURL(sas.BlobPermissions{Write: true}, time.Now().Add(time.Hour), nil))

	const trace, sampled, unsampled, unsigned = "0af7651916cd43dd8448eb211c80319c", "1111111111111111", "2222222222222222", "3333333333333333"
	put := func(url, parent string) {
		clients.Send(t.Context(), "PUT", url, "deed", "x-ms-blob-type", "BlockBlob", "traceparent", "00-"+trace+"-"+parent)
	}
	put(signed, unsampled+"-00")
	put(n.Blob+"/papers/deed", unsigned+"-01")
	put(signed, sampled+"-01")
	c.Await("the request's span", func() error { return unless(len(spans.childrenOf(sampled)) == 1) })
	span := spans.childrenOf(sampled)[0]
	if span.Name != "PutBlob" || hex.EncodeToString(span.TraceId) != trace || strings.Contains(span.String(), "sig=") || len(spans.childrenOf(hex.EncodeToString(span.SpanId))) == 0 {
		t.Errorf("got the span %v", span)
	}
	if extra := append(spans.childrenOf(unsampled), spans.childrenOf(unsigned)...); len(extra) > 0 {
		t.Errorf("these should not have been exported: %v", extra)
	}

	whileSending := func(args ...string) string {
		output := make(chan string, 1)
		go func() {
			text, err := c.Run(args...)
			if err != nil {
				t.Error(err)
			}
			output <- text
		}()
		c.Await("strake trace to end", func() error {
			put(signed, unsampled+"-00")
			clients.Send(t.Context(), "GET", signed, "")
			return unless(len(output) > 0)
		})
		return <-output
	}
	if text := whileSending("trace", "--status", "4xx", "--count", "2"); strings.Count(text, "GetBlob") != 2 || strings.Contains(text, "PutBlob") || strings.Contains(text, "sig=") {
		t.Errorf("strake trace printed:\n%s", text)
	}
	var record traffic.Record
	must.Succeed(t, json.Unmarshal([]byte(whileSending("trace", "--json", "--account", c.Account, "--operation", "PutBlob", "--status", "201", "--resource", "papers", "--count", "1")), &record))
	if record.Frontend != "an1" || record.Account != c.Account || record.StageMillis["log"]+record.StageMillis["disk"] == 0 {
		t.Errorf("strake trace --json printed %+v", record)
	}
	var slowest struct{ Requests []traffic.Record }
	c.JSON(&slowest, "trace", "--slowest", "--count", "2")
	if r := slowest.Requests; len(r) != 2 || r[0].Millis < r[1].Millis {
		t.Errorf("strake trace --slowest printed %+v", r)
	}
	wantRefusal(t, c, "like 403 or 5xx", "trace", "--status", "bad")
	wantRefusal(t, c, "no front-end", "trace", "--node", "c1")
	wantRefusal(t, c, "no account nosuch", "trace", "--account", "nosuch", "--for", "1ms")
}
