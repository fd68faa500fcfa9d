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
	"strake/test/margin"
	"strake/test/must"
)

// waits is how much of an account's work of one class the nodes say has waited for a processor, and for how long in all.
type waits struct{ count, seconds float64 }

func waitsOf(t *testing.T, c *cluster.Cluster, account, class string) (total waits) {
	line := regexp.MustCompile(`strake_admission_(\w+)_total\{account="` + account + `",class="` + class + `",resource="processors"\} (\S+)`)
	for _, n := range c.With(admin.Partition) {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, n.Admin+"metrics", nil))
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response := must.Get(http.DefaultClient.Do(request))
		for _, match := range line.FindAllStringSubmatch(string(must.Get(io.ReadAll(response.Body))), -1) {
			if value := must.Get(strconv.ParseFloat(match[2], 64)); match[1] == "wait_seconds" {
				total.seconds += value
			} else {
				total.count += value
			}
		}
		response.Body.Close()
	}
	return total
}

func (w waits) since(before waits) waits {
	return waits{w.count - before.count, w.seconds - before.seconds}
}

func (w waits) mean() time.Duration {
	return time.Duration(w.seconds / max(1, w.count) * float64(time.Second))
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

// The hog keeps a long backlog. Were requests served in order of arrival, the victim's
// would wait as long as the hog's, however quick or slow the machine is.
func TestAnOverloadIsBorneByWhoeverCausesIt(t *testing.T) {
	const rows, connections, victimCalls = 100, 1800, 150
	const leastHogWait, leastVictims = 10 * time.Minute, 30 // In all. On a slow machine credit keeps most of the backlog from an owner, so it may take many rounds.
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
		var hogs, victims waits
		hogBefore, victimBefore := waitsOf(t, c, "hog", tc.class), waitsOf(t, c, c.Account, tc.class)
		c.Await("the hog to overload "+tc.where, func() error {
			for i, first := 0, time.Now(); i < victimCalls && time.Since(first) < siegeLength; i++ {
				if _, err := victim.Tables.NewClient("rows").UpsertEntity(t.Context(), []byte(`{"PartitionKey":"p","RowKey":"r"}`), nil); err != nil {
					t.Fatalf("beside an overload of %s, call %d: %v", tc.where, i, err)
				}
			}
			hogs, victims = waitsOf(t, c, "hog", tc.class).since(hogBefore), waitsOf(t, c, c.Account, tc.class).since(victimBefore)
			t.Logf("%s: %.0f of the victim's have waited for %v on average, and %.0f of the hog's for %v", tc.where, victims.count, victims.mean(), hogs.count, hogs.mean())
			if hogs.seconds < leastHogWait.Seconds() || victims.count < leastVictims {
				return fmt.Errorf("%.0f of its requests have waited, and %.0f of the victim's", hogs.count, victims.count)
			}
			return nil
		})
		if margin.Note(t, "the victim's mean wait at "+tc.where, victims.mean(), hogs.mean()/2); victims.mean() > hogs.mean()/2 {
			t.Errorf("the victim has borne the overload of %s", tc.where)
		}
		stop()
	}
}
