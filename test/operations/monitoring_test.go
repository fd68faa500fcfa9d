package operations_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/test/cluster"
	"strake/test/must"
)

func get(t *testing.T, c *cluster.Cluster, url string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequest(http.MethodGet, url, nil)
	must.Succeed(t, err)
	request.SetBasicAuth("admin", c.AdminToken)
	response, err := c.Clients().HTTP.Do(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	must.Succeed(t, err)
	return response.StatusCode, string(content)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	must.Succeed(t, err)
	return string(content)
}

func TestEveryViewGivesTheSameVerdict(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "d", "d frontend")
	startLoad(t, c, "an1").finish(c)
	overview := func() (o dashboard.Overview) {
		_, body := get(t, c, c.Dashboard+"api/overview")
		must.Succeed(t, json.Unmarshal([]byte(body), &o))
		return o
	}
	c.Await("the dashboard to know of every node", func() error { return unless(len(overview().Nodes) == len(c.Nodes)) })

	const verdict = "Node dn2 is down."
	c.Kill("dn2")
	c.Await("the dashboard to say so", func() error { return unless(overview().Verdict.Summary == verdict) })
	wantRefusal(t, c, verdict, "status", "--wait", "1ms")
	if output, err := c.Run("status"); err != nil || !strings.Contains(output, "DEGRADED. "+verdict) {
		t.Errorf("strake status: %v\n%s", err, output)
	}
	var scraped string
	for _, id := range append(c.IDs(admin.Coordinator), "an1") {
		n, _ := c.Node(id)
		_, metrics := get(t, c, n.Admin+"metrics")
		scraped += metrics
	}
	wanted := regexp.MustCompile(`\bstrake_\w+`).FindAllString(readFile(t, "../../deploy/alerts.yml"), -1)
	for _, metric := range append(wanted, `strake_cluster_problem{cause="nodes-down"} 1`) {
		if !strings.Contains(scraped, "\n"+metric) {
			t.Errorf("no node exports %s", metric)
		}
	}
	checkGrafanaQueries(t, scraped)
}

// checkGrafanaQueries wants each query's metric to exist, with the labels that the query names.
func checkGrafanaQueries(t *testing.T, scraped string) {
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Succeed(t, json.Unmarshal([]byte(readFile(t, "../../deploy/grafana.json")), &board))
	for _, panel := range board.Panels {
		for _, query := range panel.Targets {
			metric := regexp.MustCompile(`strake_\w+`).FindString(query.Expr)
			series := regexp.MustCompile(`\n` + metric + `[{ ].*`).FindString(scraped)
			if metric == "" || series == "" {
				t.Errorf("no node exports what %s needs", query.Expr)
			}
			for _, named := range regexp.MustCompile(`by \(([^)]+)\)|{(\w+)`).FindAllStringSubmatch(query.Expr, -1) {
				for label := range strings.SplitSeq(named[1]+named[2], ", ") {
					if !strings.Contains(series, label+`="`) {
						t.Errorf("%s has no label %s", metric, label)
					}
				}
			}
		}
	}
}

func unless(ok bool) error {
	if ok {
		return nil
	}
	return errors.New("it is not so")
}

func TestEveryCauseAndAlertHasItsSection(t *testing.T) {
	alerts, manual := readFile(t, "../../deploy/alerts.yml"), readFile(t, "../../docs/reference/runbook.md")
	sections := admin.CauseCodes()
	for _, code := range sections {
		if !strings.Contains(alerts, `cause="`+code+`"`) {
			t.Errorf("no alert is raised for %s", code)
		}
	}
	for _, link := range regexp.MustCompile(`runbook\.md#([\w-]+)`).FindAllStringSubmatch(alerts, -1) {
		sections = append(sections, link[1])
	}
	for _, section := range sections {
		if !strings.Contains(manual, "\n## "+section+"\n") {
			t.Errorf("docs/reference/runbook.md does not say what to do about %s", section)
		}
	}
}

func TestFailuresAreLoggedWithTheRequestIDAndNoSecret(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	for _, n := range c.Nodes {
		config := n.Command[len(n.Command)-1]
		must.Succeed(t, os.WriteFile(config, []byte(regexp.MustCompile(`log_level = .*`).ReplaceAllString(readFile(t, config), "log_level = 'debug'")), 0o600))
	}
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	var rotated struct{ Keys []struct{ Value string } }
	c.JSON(&rotated, "account", "rotate", c.Account, "key2")
	clients := c.Clients()
	_, err := clients.Blobs.CreateContainer(t.Context(), "papers", nil)
	must.Succeed(t, err)
	signed, err := clients.Blobs.ServiceClient().NewContainerClient("papers").NewBlobClient("deed").GetSASURL(sas.BlobPermissions{Write: true}, time.Now().Add(time.Hour), nil)
	must.Succeed(t, err)
	get(t, c, c.Dashboard)

	c.Kill("bn1", "cn1")
	request, err := http.NewRequest(http.MethodPut, signed, strings.NewReader("deed"))
	must.Succeed(t, err)
	request.Header.Set("x-ms-blob-type", "BlockBlob")
	response, err := clients.HTTP.Do(request)
	must.Succeed(t, err)
	response.Body.Close()
	if id := response.Header.Get("x-ms-request-id"); !strings.Contains(readFile(t, c.LogFile("an1")), "request_id="+id) {
		t.Errorf("the log lacks the request %s, which got %s", id, response.Status)
	}
	signature := request.URL.Query().Get("sig")
	for _, id := range c.IDs("") {
		log := readFile(t, c.LogFile(id))
		for _, secret := range []string{c.Key, c.SecondKey, rotated.Keys[1].Value, c.AdminToken, signature, url.QueryEscape(signature), "PRIVATE KEY"} {
			if strings.Contains(log, secret) {
				t.Errorf("the log of %s has the secret %s", id, secret)
			}
		}
	}
}
