package hostile_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

// refusals is how much of an account's work of one class the nodes say that they have had no processor for.
func refusals(t *testing.T, c *cluster.Cluster, account, class string) (total float64) {
	line := regexp.MustCompile(`strake_admission_refused_total\{account="` + account + `",class="` + class + `",resource="processors"\} (\S+)`)
	for _, n := range c.With(admin.Partition) {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, n.Admin+"metrics", nil))
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response := must.Get(http.DefaultClient.Do(request))
		if match := line.FindSubmatch(must.Get(io.ReadAll(response.Body))); match != nil {
			total += must.Get(strconv.ParseFloat(string(match[1]), 64))
		}
		response.Body.Close()
	}
	return total
}

// press has each of so many connections send request again whenever it hears something, until ctx ends.
func press(ctx context.Context, addr string, connections int, request string) {
	for range connections {
		conn := must.Get(net.Dial("tcp", addr))
		context.AfterFunc(ctx, func() { conn.Close() })
		go func() {
			for answer, err := make([]byte, 4<<10), error(nil); err == nil; {
				if _, err = io.WriteString(conn, request); err == nil {
					_, err = conn.Read(answer)
				}
			}
		}()
	}
}

// The hog asks for so much that it is refused. Were requests served in order of arrival, the victim's
// would wait as long as the hog's and be refused with them, however quick or slow the machine is.
func TestAnOverloadIsBorneByWhoeverCausesIt(t *testing.T) {
	const rows, connections, victimCalls = 100, 1800, 150
	t.Setenv("GOMAXPROCS", "1")
	c := start(t)
	hog, victim := neighbours(t, c)
	var batch []aztables.TransactionAction
	for i := range rows {
		batch = append(batch, aztables.TransactionAction{ActionType: aztables.TransactionTypeAdd, Entity: fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d"}`, i)})
	}
	table := hog.Tables.NewClient("rows")
	must.Get(table.SubmitTransaction(t.Context(), batch, nil))
	signed := must.Get(table.GetTableSASURL(aztables.SASPermissions{Read: true, Add: true}, time.Now().Add(-time.Minute), time.Now().Add(time.Hour)))
	_, signature, _ := strings.Cut(signed, "?")
	const protocol = " HTTP/1.1\r\nHost: localhost\r\nAccept: application/json\r\n\r\n"
	owner := c.Locate("table", "rows", "p").Owner

	for _, tc := range []struct {
		where, class, request string
		through               func(admin.Node) bool
	}{
		{"the victim's front-end", "request", "GET /hog/rows(PartitionKey='p',RowKey='1')?", func(n admin.Node) bool { return n.ID == c.Nodes[0].ID }},
		// Each scan is too short to be sliced, and its filter costs an owner more than it does a front-end.
		{"its range's owner", "command", "GET /hog/rows()?$filter=RowKey%20ge%20'72'%20and%20(" + strings.Repeat("a%20or%20", 100) + "a)&",
			func(n admin.Node) bool { return n.Has(admin.Frontend) && n.ID != c.Nodes[0].ID && n.ID != owner }},
	} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for _, n := range c.Nodes {
			if tc.through(n) {
				press(ctx, hostOf(t, n.Table), connections, tc.request+signature+protocol)
			}
		}
		before := refusals(t, c, "hog", tc.class)
		c.Await("the hog to overload "+tc.where, func() error {
			if refusals(t, c, "hog", tc.class) < before+connections {
				return fmt.Errorf("few of its requests have been refused")
			}
			return nil
		})
		began := time.Now()
		for i := 0; i < victimCalls && time.Since(began) < siegeLength; i++ {
			if _, err := victim.Tables.NewClient("rows").UpsertEntity(t.Context(), []byte(`{"PartitionKey":"p","RowKey":"r"}`), nil); err != nil {
				t.Fatalf("beside an overload of %s, call %d: %v", tc.where, i, err)
			}
		}
		t.Logf("%s: the victim's calls took %v, and the hog was refused %.0f times", tc.where, time.Since(began), refusals(t, c, "hog", tc.class)-before)
		stop()
	}
}
