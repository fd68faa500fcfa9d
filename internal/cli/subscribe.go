package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/queue"
	"strake/internal/partition"
)

const (
	maxWebhookBatch    = 1000
	maxSubscribePrefix = 256 // In bytes. Every write to the container carries it.
	blobEndpointFlag   = "blob-endpoint"
)

func subscribeCommand() *cobra.Command {
	var s account.Subscription
	var from string
	cmd := onAccounts("subscribe NAME RULE", "Announce created and deleted blobs to a queue or a webhook, in Event Grid's schema", func(cmd *cobra.Command, a accounts, args []string) error {
		s.Name = args[1]
		s.Container, s.Prefix, _ = strings.Cut(from, "/")
		if err := checkSubscription(s, "--"); err != nil {
			return err
		}
		endpoint, _, err := a.prepareEvents(cmd, args[0])
		if err == nil {
			err = cmp.Or(a.checkContainer(cmd, args[0], s.Container), a.checkQueue(cmd, queue.Name{Account: args[0], Queue: s.Queue}))
		}
		if err != nil {
			return err
		}
		changed, err := a.Subscribe(cmd.Context(), args[0], endpoint, s)
		return a.showEvents(cmd, changed, err)
	})
	cmd.Long = cmd.Short + `.

The container and the queue must exist. Every change that is acknowledged after the command has succeeded
is delivered at least once, and in order for each blob. A queue's message is one event, in Base64.
The subscription replaces any that is also called RULE, and takes over its undelivered events.`
	flags := cmd.Flags()
	flags.StringVar(&from, "from", "", "the blobs to announce, as `CONTAINER[/PREFIX]`")
	flags.StringVar(&s.Queue, "queue", "", "a `QUEUE` of the same account")
	flags.StringVar(&s.Webhook, "webhook", "", "an http or https `URL` that the storage nodes can reach")
	flags.IntVar(&s.Batch, "batch", account.DefaultBatch, "the most events in one request to the webhook")
	addEndpointFlag(cmd)
	_ = cmd.MarkFlagRequired("from") // The flag exists.
	cmd.MarkFlagsOneRequired("queue", "webhook")
	cmd.MarkFlagsMutuallyExclusive("queue", "webhook")
	cmd.MarkFlagsMutuallyExclusive("queue", "batch")
	return cmd
}

func addEndpointFlag(cmd *cobra.Command) {
	cmd.Flags().String(blobEndpointFlag, "", "the `URL` that starts each blob's in all the account's events; at first, the first front-end's")
}

// checkSubscription takes what precedes the name of a setting in its errors.
func checkSubscription(s account.Subscription, dashes string) error {
	switch {
	case rest.CheckName(s.DeadLetterQueue()) != nil:
		return fmt.Errorf("a subscription's name is up to 52 lower-case letters, digits and single hyphens, and %q is not", s.Name)
	case s.Container == blob.FeedContainer:
		return errors.New("the change feed's own blobs have no events")
	case rest.CheckName(s.Container) != nil && !strings.HasPrefix(s.Container, "$") || s.Container != strings.ToLower(s.Container):
		return fmt.Errorf("%q is not the name of a container", s.Container)
	case len(s.Prefix) > maxSubscribePrefix || !utf8.ValidString(s.Prefix):
		return fmt.Errorf("a prefix is up to %d bytes of UTF-8", maxSubscribePrefix)
	case s.Queue != "" && rest.CheckName(s.Queue) != nil:
		return fmt.Errorf("%q is not the name of a queue", s.Queue)
	case s.Queue == "" && !isWebURL(s.Webhook):
		return fmt.Errorf("give %[1]squeue a name, or %[1]swebhook an http or https URL", dashes)
	case s.Batch < 1 || s.Batch > maxWebhookBatch:
		return fmt.Errorf("%sbatch must be between 1 and %d", dashes, maxWebhookBatch)
	}
	return nil
}

func isWebURL(text string) bool {
	const maxBytes = 2048
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Hostname() != "" && len(text) <= maxBytes && utf8.ValidString(text)
}

func (a accounts) checkQueue(cmd *cobra.Command, name queue.Name) error {
	if name.Queue == "" {
		return nil
	}
	_, _, err := queue.Client{Executor: a.Executor}.Describe(cmd.Context(), name)
	if _, missing := errors.AsType[*partition.Refusal](err); missing {
		return fmt.Errorf("the account %s has no queue %s; create it first", name.Account, name.Queue)
	}
	return err
}

// prepareEvents checks that an account can have events, and returns the endpoint that they are to name and its settings so far.
func (a accounts) prepareEvents(cmd *cobra.Command, name string) (endpoint string, _ account.Events, err error) {
	found, err := a.find(cmd, name)
	if err != nil {
		return "", found.Events, err
	}
	endpoint, err = a.blobEndpoint(found, cmd.Flag(blobEndpointFlag).Value.String(), "--"+blobEndpointFlag)
	return endpoint, found.Events, err
}

// blobEndpoint is the one that an account's events are to name. Wanted may be empty.
func (a accounts) blobEndpoint(of account.Account, wanted, setting string) (endpoint string, err error) {
	endpoint = cmp.Or(wanted, of.Events.Endpoint, a.cluster.BlobEndpoint(of.Name))
	if !isWebURL(endpoint) || strings.ContainsAny(endpoint, "?#") {
		err = fmt.Errorf("give %s an http or https URL without a query", setting)
	}
	return strings.TrimSuffix(endpoint, "/"), err
}

func unsubscribe(cmd *cobra.Command, a accounts, args []string) error {
	changed, err := a.Unsubscribe(cmd.Context(), args[0], args[1])
	return a.showEvents(cmd, changed, err)
}

func listSubscriptions(cmd *cobra.Command, a accounts, args []string) error {
	found, err := a.find(cmd, args[0])
	return a.showEvents(cmd, found, err)
}

func changeFeedCommand() *cobra.Command {
	var keep period
	cmd := onAccounts("change-feed NAME on|off", "Record every change of an account's blobs in its "+blob.FeedContainer+" container", func(cmd *cobra.Command, a accounts, args []string) error {
		if args[1] != "on" && args[1] != "off" {
			return fmt.Errorf("a change feed is on or off, and not %q", args[1])
		}
		endpoint, before, err := a.prepareEvents(cmd, args[0])
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("keep") {
			keep = period(before.KeepFeed)
		}
		changed, err := a.SetChangeFeed(cmd.Context(), args[0], endpoint, args[1] == "on", time.Duration(keep))
		return a.showEvents(cmd, changed, err)
	})
	cmd.Long = cmd.Short + `.

Azure's change feed clients can read it. Turning it off leaves its files, and lets a client delete the container.`
	cmd.Flags().Var(&keep, "keep", "delete the feed's files once they are this old, such as 30d; off keeps them for good")
	addEndpointFlag(cmd)
	return cmd
}

type subscriptionReport struct {
	Name        string `json:"name"`
	From        string `json:"from"`
	Queue       string `json:"queue,omitempty"`
	Webhook     string `json:"webhook,omitempty"` // Only its scheme and host, since the rest may hold a secret.
	DeadLetters int64  `json:"dead_letters"`
	admin.Waiting
}

// showEvents prints an account's subscriptions and change feed with their backlogs, unless getting the account failed.
func (a accounts) showEvents(cmd *cobra.Command, of account.Account, err error) error {
	if err != nil {
		return err
	}
	backlogs, err := a.client.EventBacklogs(cmd.Context())
	if err != nil {
		return err
	}
	reports, feed := []subscriptionReport{}, backlogs.Of(of.Name, blob.FeedContainer)
	for _, s := range of.Events.Subscriptions {
		report := subscriptionReport{Name: s.Name, From: s.Container + "/" + s.Prefix, Queue: s.Queue, Waiting: backlogs.Of(of.Name, s.Name)}
		if parsed, err := url.Parse(s.Webhook); err == nil && s.Queue == "" {
			report.Webhook = (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host}).String()
			_, report.DeadLetters, err = queue.Client{Executor: a.Executor}.Describe(cmd.Context(), queue.Name{Account: of.Name, Queue: s.DeadLetterQueue()})
			if _, missing := errors.AsType[*partition.Refusal](err); err != nil && !missing {
				return err
			}
		}
		reports = append(reports, report)
	}
	return show(cmd, map[string]any{
		"account": of.Name, "blob_endpoint": of.Events.Endpoint, "subscriptions": reports,
		"change_feed": of.Events.ChangeFeed, "keep_change_feed": givenPeriod(of.Events.KeepFeed), "change_feed_backlog": feed,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "Change feed:\t%s\n", onOrOff(of.Events.ChangeFeed))
		if of.Events.KeepFeed > 0 {
			fmt.Fprintf(w, "Its files are kept:\t%s\n", describeAge(of.Events.KeepFeed))
		}
		if of.Events.ChangeFeed {
			fmt.Fprintf(w, "Its backlog:\t%s\n", feed)
		}
		if len(reports) > 0 {
			fmt.Fprintln(w, "\nRULE\tFROM\tTO\tDEAD LETTERS\tBACKLOG")
		}
		for _, r := range reports {
			fmt.Fprintf(w, "%s\t%q\t%s\t%d\t%s\n", r.Name, r.From, cmp.Or(r.Queue, r.Webhook, "a webhook without a URL"), r.DeadLetters, r.Waiting)
		}
	})
}
