package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/traffic"
	"strake/internal/wait"
)

// The front-ends are polled every tracePause, and in a large cluster a little less often.
const (
	tracePause        = 250 * time.Millisecond
	tracePausePerNode = time.Millisecond
)

// traceFlags say which requests to show, and for how long.
type traceFlags struct {
	filter   traffic.Filter
	status   string
	nodes    []string
	duration time.Duration
	count    int
	slowest  bool
}

func traceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "trace", Short: "Show requests as they are answered, and where their time went", Args: cobra.NoArgs,
		Long: "Show requests as they are answered, and where their time went. With --json each is one line.",
	}
	f, flags := new(traceFlags), cmd.Flags()
	flags.StringVar(&f.filter.Name.Account, "account", "", "only the requests to this account")
	flags.StringVar(&f.filter.Name.Service, "service", "", "only those to this service: blob, queue or table")
	flags.StringVar(&f.filter.Name.Resource, "resource", "", "only those to the container, table or queue of this name")
	flags.StringVar(&f.filter.Name.Operation, "operation", "", "only this operation, such as PutBlob")
	flags.StringVar(&f.status, "status", "", "only this status, such as 403 or 5xx")
	flags.DurationVar(&f.filter.SlowerThan, "slower-than", 0, "only those that took at least this long")
	flags.StringSliceVar(&f.nodes, "node", nil, "only those that these front-ends took")
	flags.DurationVar(&f.duration, "for", 0, "stop after this long")
	flags.IntVar(&f.count, "count", 0, "stop after this many requests")
	flags.BoolVar(&f.slowest, "slowest", false, "list the slowest requests of the last ten minutes, and stop")
	cmd.MarkFlagsMutuallyExclusive("slowest", "for")
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		asked, err := f.frontendsIn(client.Cluster)
		if err := cmp.Or(f.completeFilter(), err); err != nil {
			return err
		}
		t := &tracer{cmd: cmd, flags: f, frontends: admin.NewFrontends(client.Endpoint, client.Cluster.Nodes, asked), failing: map[string]bool{}}
		if err := t.checkAccount(client); err != nil {
			return err
		}
		if f.slowest {
			return t.listSlowest()
		}
		return t.follow()
	})
}

var statusPattern = regexp.MustCompile(`^[1-5](\d\d|xx)$`)

func (f *traceFlags) completeFilter() error {
	switch {
	case !slices.Contains([]rest.Kind{"", rest.Blob, rest.Queue, rest.Table}, rest.Kind(f.filter.Name.Service)):
		return errors.New("--service must be blob, queue or table")
	case f.duration < 0 || f.count < 0 || f.filter.SlowerThan < 0:
		return errors.New("--for, --count and --slower-than must not be negative")
	case f.status == "":
		return nil
	case !statusPattern.MatchString(f.status):
		return errors.New("--status must be like 403 or 5xx")
	}
	f.filter.LeastStatus, _ = strconv.Atoi(strings.ReplaceAll(f.status, "x", "0")) // The pattern has only numbers.
	f.filter.MostStatus, _ = strconv.Atoi(strings.ReplaceAll(f.status, "x", "9"))
	return nil
}

func (f *traceFlags) frontendsIn(cluster *admin.Cluster) ([]admin.Node, error) {
	all := cluster.With(admin.Frontend)
	for _, id := range f.nodes {
		if !slices.ContainsFunc(all, func(n admin.Node) bool { return n.ID == id }) {
			return nil, fmt.Errorf("the cluster has no front-end %q", id)
		}
	}
	return slices.DeleteFunc(all, func(n admin.Node) bool { return len(f.nodes) > 0 && !slices.Contains(f.nodes, n.ID) }), nil
}

// tracer is one run of the command.
type tracer struct {
	cmd       *cobra.Command
	flags     *traceFlags
	frontends *admin.Frontends
	failing   map[string]bool // The front-ends whose last call failed.
}

func (t *tracer) warn(format string, args ...any) {
	fmt.Fprintf(t.cmd.ErrOrStderr(), format+"\n", args...)
}

// checkAccount refuses a filter for an account that does not exist. A cluster that cannot list its accounts is traced all the same.
func (t *tracer) checkAccount(client *admin.Client) error {
	const timeout = 2 * time.Second
	name := t.flags.filter.Name.Account
	if name == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.cmd.Context(), timeout)
	defer cancel()
	registry, err := client.Accounts(ctx)
	if err != nil {
		return err
	}
	client.LearnFormat(ctx)
	all, err := registry.List(ctx)
	if err != nil {
		t.warn("It is not known whether the account %s exists: %v", name, err)
		return nil
	}
	if slices.ContainsFunc(all, func(a account.Account) bool { return strings.EqualFold(a.Name, name) }) {
		return nil
	}
	for _, a := range t.frontends.Reports(t.cmd.Context()) { // An account may be only in a node's configuration.
		if slices.ContainsFunc(a.Value.Accounts, func(row traffic.Row) bool { return strings.EqualFold(row.Name.Account, name) }) {
			return nil
		}
	}
	return fmt.Errorf("there is no account %s", name)
}

// noteOutcome says once that a front-end's requests are missing.
func (t *tracer) noteOutcome(node string, err error) {
	if err == nil {
		delete(t.failing, node)
	} else if !t.failing[node] {
		t.failing[node] = true
		t.warn("The requests of %s are missing: %v", node, err)
	}
}

// anyAnswer fails if no front-end has answered.
func anyAnswer[T any](answers []admin.Answer[T]) error {
	if len(answers) == 0 {
		return errors.New("the cluster has no front-end")
	}
	if slices.ContainsFunc(answers, func(a admin.Answer[T]) bool { return a.Err == nil }) {
		return nil
	}
	return fmt.Errorf("no front-end can be traced (%s: %w)", answers[0].Node, answers[0].Err)
}

func (t *tracer) listSlowest() error {
	answers, records := t.frontends.Reports(t.cmd.Context()), []traffic.Record{}
	if err := anyAnswer(answers); err != nil {
		return err
	}
	for _, a := range answers {
		t.noteOutcome(a.Node, a.Err)
		for _, r := range slices.Concat(a.Value.Slowest, a.Value.SlowestEarlier) {
			if t.flags.filter.Picks(&r.Name, r.Status, time.Duration(r.Millis*float64(time.Millisecond))) {
				records = append(records, r)
			}
		}
	}
	records = traffic.Slowest(records, cmp.Or(t.flags.count, 2*traffic.MaxSlowest))
	return show(t.cmd, map[string]any{"requests": records}, func(w io.Writer) {
		fmt.Fprint(w, traceHeading)
		for _, r := range records {
			fmt.Fprint(w, traceLine(&r))
		}
	})
}

// follow ends without an error when it is interrupted.
func (t *tracer) follow() error {
	ctx, poll, began := t.cmd.Context(), t.frontends.Watch(t.flags.filter), time.Now()
	for shown, first := 0, true; ; first = false {
		records, answers := poll(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if first {
			if err := t.begin(answers); err != nil {
				return err
			}
		}
		for _, r := range records {
			shown++
			if err := t.print(&r); err != nil || shown == t.flags.count {
				return err
			}
		}
		t.noteGaps(answers, first)
		if t.flags.duration > 0 && time.Since(began) >= t.flags.duration || !pauseBetweenPolls(ctx, len(answers)) {
			return nil
		}
	}
}

func pauseBetweenPolls(ctx context.Context, nodes int) bool {
	return wait.Sleep(ctx, tracePause+time.Duration(nodes)*tracePausePerNode) == nil
}

func (t *tracer) begin(answers []admin.Answer[traffic.Polled]) error {
	if err := anyAnswer(answers); err != nil || wantsJSON(t.cmd) {
		return err
	}
	_, err := fmt.Fprint(t.cmd.OutOrStdout(), traceHeading)
	return err
}

// noteGaps tells of all requests that passed the filter, or may have, and are not shown.
func (t *tracer) noteGaps(answers []admin.Answer[traffic.Polled], first bool) {
	var skipped int64
	for _, a := range answers {
		if a.Value.First && !first {
			t.warn("%s is traced again, after a gap.", a.Node)
		}
		t.noteOutcome(a.Node, a.Err)
		skipped += a.Value.Skipped
	}
	if skipped > 0 {
		t.warn("%d more requests came too fast to be shown; narrow the filter.", skipped)
	}
}

func (t *tracer) print(r *traffic.Record) error {
	if wantsJSON(t.cmd) {
		return json.NewEncoder(t.cmd.OutOrStdout()).Encode(r)
	}
	_, err := fmt.Fprint(t.cmd.OutOrStdout(), traceLine(r))
	return err
}

// The columns have fixed widths, since lines are printed as they come.
const traceFormat = "%-12s  %-7s  %-7s  %-6v  %8s  %-42s  %-22s  %s\n"

var traceHeading = fmt.Sprintf(traceFormat, "TIME", "NODE", "OWNER", "STATUS", "MS", "MOSTLY", "OPERATION", "PATH")

func traceLine(r *traffic.Record) string {
	quoted := strconv.Quote(r.Path) // A client's text must not reach a terminal as it is.
	return fmt.Sprintf(traceFormat, r.Time.Time().Local().Format("15:04:05.000"), r.Frontend, cmp.Or(r.Owner, "-"), r.Status, millis(r.Millis),
		longestStages(r), r.Operation, strings.TrimSpace(quoted[1:len(quoted)-1]+"  "+r.Code))
}

// longestStages names up to three that each took a twentieth of the time or more.
func longestStages(r *traffic.Record) string {
	var named []string
	for _, stage := range slices.SortedFunc(maps.Keys(r.StageMillis), func(a, b string) int { return cmp.Compare(r.StageMillis[b], r.StageMillis[a]) }) {
		if len(named) < 3 && r.StageMillis[stage] >= r.Millis/20 {
			named = append(named, stage+" "+millis(r.StageMillis[stage]))
		}
	}
	return strings.Join(named, ", ")
}

func millis(ms float64) string {
	if ms >= 10 {
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2f", ms)
}
