package cli

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/harness"
	"strake/test/must"
)

// operator has the description of a cluster that runs in virtual time.
type operator struct {
	*testing.T
	cluster *harness.Cluster
	client  *admin.Client
	cmd     *cobra.Command
}

const operatorAddr = "192.0.2.250:1"

func withOperator(t *testing.T, test func(operator)) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		client := admin.ConnectOver(c.Network.Host(operatorAddr), c.Cluster)
		defer client.Close()
		must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, admin.ClusterFile), c.Encode(), 0o600))
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetErr(io.Discard)
		test(operator{t, c, client, cmd})
	})
}

func (o operator) accounts() account.Registry { return must.Get(o.cluster.Admin.Accounts(o.Context())) }

// reopenRange accepts a loss that takes nothing, which only a range that is not served can have.
func (o operator) reopenRange() error {
	servers := o.cluster.IDs(admin.Partition)
	o.cluster.Kill(servers...)
	time.Sleep(10 * time.Second)
	ranges := must.Get(partition.Status.Call(o.Context(), o.client.Leader, rpc.None{})).Ranges
	reopened := make(chan error)
	go func() { _, err := partition.Reopen.Call(o.Context(), o.client.Leader, ranges[0].ID); reopened <- err }()
	time.Sleep(time.Second)
	for _, id := range servers {
		o.cluster.Start(id)
	}
	return <-reopened
}

// expectKeys checks whether the cluster's own account has been renewed, and that the description has its key.
func (o operator) expectKeys(renewed bool) {
	o.Helper()
	own, _ := must.Get(account.Load(o.Context(), o.accounts().Executor, account.Snapshot{})).Find(o.cluster.Account, nil)
	if first := must.Get(base64.StdEncoding.DecodeString(o.cluster.Key)); bytes.Equal(own.Keys[0], first) == renewed {
		o.Errorf("the first key has been replaced: %t", !renewed)
	}
	if must.Get(admin.Load(o.cluster.Dir)).Key != base64.StdEncoding.EncodeToString(own.Keys[0]) {
		o.Error("the description lacks the account's key")
	}
}

func TestAnUnansweredQuestionIsNotTakenForALoss(t *testing.T) {
	for _, afterTheOrder := range []bool{false, true} {
		withOperator(t, func(o operator) {
			silence := func() error {
				o.cluster.Network.Isolate(operatorAddr)
				time.AfterFunc(14*time.Second, o.cluster.Heal)
				return nil
			}
			order := silence
			if !afterTheOrder {
				must.Succeed(o, silence())
				order = func() error { o.Error("the order was given blindly"); return nil }
			}
			if outcome, err := mindingLoss(o.cmd, o.client, account.Renew, order); err == nil || strings.Contains(err.Error(), "renewed") {
				o.Errorf("access is called %q: %v", outcome.word, err)
			}
			time.Sleep(5 * time.Second)
			o.expectKeys(false)
		})
	}
}

func TestTheOutcomeIsWhatWasDoneToTheAccounts(t *testing.T) {
	for name, tc := range map[string]struct {
		keptMeanwhile []string
		want          accessOutcome
	}{
		"nobody interferes":         {nil, accessOutcome{word: accessRenewed}},
		"another keeps one":         {[]string{"other"}, accessOutcome{accessPartlyRenewed, []string{"other"}}},
		"another keeps all of them": {[]string{"other", ""}, accessOutcome{word: accessKept}},
	} {
		withOperator(t, func(o operator) {
			accounts := o.accounts()
			must.Get(accounts.Create(o.Context(), "other"))
			got, err := mindingLoss(o.cmd, o.client, account.Renew, func() error {
				err := o.reopenRange()
				for _, kept := range tc.keptMeanwhile {
					must.Succeed(o, accounts.Reopen(o.Context(), cmp.Or(kept, o.cluster.Account), account.Keep))
				}
				return err
			})
			if err != nil || got.word != tc.want.word || !slices.Equal(got.kept, tc.want.kept) {
				o.Errorf("%s: got %v, want %v: %v", name, got, tc.want, err)
			}
			o.expectKeys(tc.want.word != accessKept)
		})
	}
}

func TestARefusedRebuildLeavesTheDescriptionItsKeys(t *testing.T) {
	withOperator(t, func(o operator) {
		o.cluster.Await("a mirror", func() error { _, err := o.cluster.Admin.Recovery().ReadMirror(o.Context()); return err })
		found := must.Get(o.cluster.Admin.Recovery().ReadMirror(o.Context()))
		if err := rebuild(o.cmd, o.client, &rebuildReport{Doubt: "some"}, found, account.Renew); err == nil {
			o.Fatal("coordinators that have a leader were rebuilt")
		}
		o.expectKeys(false)

		forgetKeys(o.cmd, o.client, account.Renew) // As by a command that died before its renewal began.
		if outcome := awaitReopened(o.cmd, o.client, account.Decision{}, reopenWait); outcome.word == accessRenewed {
			o.Error("a renewal is reported")
		}
		o.expectKeys(false)
	})
}

func TestAPausedCommandsChoiceGivesWayToWhatCameAfterIt(t *testing.T) {
	for _, isAnotherLoss := range []bool{false, true} {
		withOperator(t, func(o operator) {
			must.Succeed(o, o.reopenRange())
			least, want := must.Get(o.client.LeastVersion(o.Context())), accessRenewed
			if isAnotherLoss {
				must.Succeed(o, o.reopenRange())
				want = accessClosed
			} else {
				must.Get(o.client.Decide(o.Context(), account.Renew))
			}
			if got, err := afterLoss(o.cmd, o.client, account.Keep, least, nil); err != nil || got.word != want {
				o.Errorf("access is called %q, and should be %q: %v", got.word, want, err)
			}
			o.expectKeys(!isAnotherLoss)
		})
	}
}

func TestAPromotionReportsARenewalOnlyIfTheKeysHaveChanged(t *testing.T) {
	accounts := account.Registry{Executor: objecttest.NewStore(), Random: rand.Reader}
	load := func() account.Snapshot {
		return must.Get(account.Load(t.Context(), accounts.Executor, account.Snapshot{}))
	}
	must.Get(accounts.Create(t.Context(), "acme"))
	before := load()
	for slot := range account.KeyCount + 1 {
		if said := explainPromotedAccess(before, load(), "acme", true); strings.Contains(said, "renewed") != (slot == account.KeyCount) {
			t.Errorf("with %d keys replaced, it says: %s", slot, said)
		}
		must.Get(accounts.Rotate(t.Context(), "acme", slot%account.KeyCount))
	}
}
