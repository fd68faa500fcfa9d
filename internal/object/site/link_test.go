package site

import (
	"context"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/certs"
	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/queue"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

func TestANewAccountIsNoCopyOfADeletedOne(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		west := w.sites[1]
		must.Succeed(w, errors.Join(w.sites[0].Unlink(ctx, acme), west.Seize(ctx, acme), west.Unlink(ctx, acme)))
		must.Succeed(w, queue.Client{Executor: w.rows[1]}.Delete(ctx, jobs))
		must.Succeed(w, west.Accounts.Delete(ctx, acme))
		for _, rows := range w.rows {
			rows.Advance(time.Hour)
		}
		must.Get(west.Accounts.Create(ctx, acme))
		w.expectRefusal(w.pair(1).Link(ctx, true), "never been linked")
	})
}

func TestDiscardSparesTheSiteThatWasThePrimaryLast(t *testing.T) {
	for name, tc := range map[string]struct {
		steps string
		last  int
	}{
		"a trial is taken down":              {"unlink0 meet promote1 unlink1", 0},
		"a detached copy is only promoted":   {"unlink0 meet promote1", 0},
		"a lost primary returns":             {"promote1 meet unlink0 unlink1", 1},
		"it is unlinked before it has heard": {"promote1 unlink1 unlink0 meet", 1},
	} {
		t.Run(name, func(t *testing.T) {
			withLinkedSites(t, func(ctx context.Context, w *twoSites) {
				for step := range strings.FieldsSeq(tc.steps) {
					must.Succeed(w, map[string]func() error{
						"unlink0":  func() error { return w.sites[0].Unlink(ctx, acme) },
						"unlink1":  func() error { return w.sites[1].Unlink(ctx, acme) },
						"promote1": func() error { return w.sites[1].Seize(ctx, acme) },
						"meet":     func() error { w.meet(0); return nil },
					}[step]())
				}
				swapped := w.pair(1 - tc.last)
				w.expectRefusal(swapped.Link(ctx, true), "--discard-primary")
				must.Succeed(w, w.pair(tc.last).checkCanWipe(ctx, *w.link(tc.last), *w.link(1 - tc.last), true))
				swapped.DiscardPrimary = true
				must.Succeed(w, swapped.Link(ctx, true))
			})
		})
	}
}

func TestDiscardSparesAFirstWriteAtASiteThatWasNeverLinked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, stores := newTwoSites(t), 0
		w.rows[1].Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command.Name == "account.store" {
				if stores++; stores == 2 { // The first is Registry.Settle.
					w.fill(1)
				}
			}
			return run()
		}
		for range 2 {
			w.expectRefusal(w.pair(0).Link(t.Context(), true), "never been linked")
		}
		if !w.holdsData(1) || w.state(1) != replication.Unlinked {
			t.Errorf("the second site is %s, and has its write: %t", w.state(1), w.holdsData(1))
		}
	})
}

func TestPartOfAnAccountIsNeitherOpenedNorBuiltOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ctx := newTwoSites(t), t.Context()
		must.Succeed(t, w.pair(0).Link(ctx, false))
		w.fill(1)
		w.expectRefusal(w.sites[1].Unlink(ctx, acme), "only part")

		restored := newTwoSites(t) // It has the lost primary's addresses.
		w.rows[0], w.sites[0] = restored.rows[0], restored.sites[0]
		w.expectRefusal(w.pair(0).Link(ctx, true), "never been linked")
		must.Succeed(t, errors.Join(w.sites[1].Discard(ctx, acme), w.pair(0).Link(ctx, false)))
		if w.holdsData(1) {
			t.Error("the earlier seed is still there")
		}
	})
}

func TestAnUnfinishedPromotionServesNothingAndCannotBeUnlinked(t *testing.T) {
	for state, changes := range map[replication.State]uint64{replication.Seizing: 1, replication.TakingOver: 5} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			_, _ = w.interrupt(changes, func() error {
				if state == replication.Seizing {
					return w.sites[1].Seize(ctx, acme)
				}
				return w.pair(0).FailOver(ctx)
			})
			if w.state(1) != state || w.link(1).ServesClients(false) {
				w.Fatalf("the second site is %s, and not %s; or it serves the account's own name", w.state(1), state)
			}
			w.expectRefusal(w.sites[1].Unlink(ctx, acme), "being promoted")
		})
	}
}

func TestARepeatedLinkReplacesTheSecret(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		old := w.link(1)
		must.Succeed(w, w.pair(0).Link(ctx, false))
		must.Succeed(w, w.keeper(0).sendAccount(ctx))
		// This front-end still has the old link.
		receiver := Receiver{Accounts: w.sites[1].Accounts, Reload: func() (*replication.Link, error) { return w.link(1), nil }}
		change := item{Entry: partition.Entry{Key: partition.AppendEntryRow([]byte("acme/queue/jobs"), partition.ReplicaChannel, 1), Value: new(partition.Replica).AppendTo(nil)}}
		for _, message := range [][]byte{appendItems(new(Courier).newDataMessage(itemsMessage, *old), []item{change}), newMessage(accountMessage, *old), newMessage(partingMessage, *old)} {
			w.expectRefusal(receiver.Receive(ctx, acme, old, old.Secret, message), ErrNoSuchLink.Code)
		}
	})
}

func TestASiteTakesNothingOfALaterFormatThanItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, w := t.Context(), newTwoSites(t)
		w.rows[0].Format, w.rows[1].Format = format.NewGate(format.V8), format.NewGate(format.V8)
		must.Succeed(w, errors.Join(w.pair(0).Link(ctx, false), w.endSeed(0)))
		w.rows[1].Format = nil
		must.Succeed(w, w.keeper(0).sendAccount(ctx))
		w.expectRefusal(w.pair(0).FailOver(ctx), "finalize")

		w.rows[0].Format, w.rows[1].Format = nil, format.NewGate(format.V8)
		w.expectRefusal(w.keeper(0).sendAccount(ctx), errFormatBehind.Code)
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
		if w.meet(0); w.state(0) != replication.Deposed {
			w.Errorf("the first site is %s", w.state(0))
		}
	})
}

// Such a site sends its messages without its format.
func TestASiteBelowFormat8IsRefusedButLearnsOfAPromotion(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		change := item{Entry: partition.Entry{Key: partition.AppendEntryRow([]byte(acme+"/queue/a"), partition.ReplicaChannel, 1)}}
		old, courier := *w.link(0), w.keeper(0).Courier
		messages := [][]byte{appendItems(newMessage(itemsMessage, old), []item{change}), newMessage(accountMessage, old)}
		for _, message := range messages {
			w.expectRefusal(courier.post(ctx, old, message), errSenderTooOld.Code)
		}
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
		for _, message := range messages {
			w.expectRefusal(courier.post(ctx, old, message), ErrSuperseded.Code)
		}
	})
}

func TestNothingIsSentToTheOtherSitesRemovedNode(t *testing.T) {
	var heard atomic.Int32
	removed := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		heard.Add(1)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer removed.Close()
	w, ctx := newTwoSites(t), t.Context()
	// It is also behind a name that the other nodes share.
	w.sites[1].Endpoints, w.sites[1].Authority = []string{removed.URL + "/own", removed.URL + "/shared"}, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: removed.Certificate().Raw})
	must.Succeed(t, w.pair(0).Link(ctx, false))
	primary := w.keeper(0)
	primary.Courier.dial = new(net.Dialer).DialContext
	must.Succeed(t, primary.sendAccount(ctx))

	w.rows[1].Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		if command.Name == "account.store" {
			w.rows[1].Intercept = nil
			must.Succeed(t, w.keeper(1).tell(ctx))
		}
		return reply, err
	}
	untold := must.Get(w.sites[1].TellOfRemoval(ctx, func(string) replication.Removal {
		return replication.Removal{Endpoints: w.sites[1].Endpoints[:1], Keys: []string{certs.KeyID(removed.Certificate())}}
	}))
	w.expectRefusal(primary.sendAccount(ctx), "has been removed")
	if peers := w.link(0).Peers; len(untold) > 0 || len(peers) != 1 || heard.Load() != 1 {
		t.Errorf("%v have not heard, the primary sends to %v, and the node has had %d messages", untold, peers, heard.Load())
	}
}

func TestASecondaryThatMayHaveForgottenWritesHasNoLastSyncTime(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		must.Succeed(w, Progress{Term: w.link(1).Site.Term, LastSync: 7}.write(ctx, w.rows[1], acme))
		before := must.Get(LastSync(ctx, w.rows[1], acme, *w.link(1)))
		w.rows[1].LeastVersion.Store(1 << 40)
		if after := must.Get(LastSync(ctx, w.rows[1], acme, *w.link(1))); before != 7 || after != 0 {
			w.Errorf("it is %d before the recovery, and %d after", before, after)
		}
		w.expectRefusal(w.sites[1].Seize(ctx, acme), "--accept-data-loss")
		w.sites[1].AcceptDataLoss = true
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
	})
}

func TestDiscardGoesByWhichCameFirstWhileTheLinkWasCut(t *testing.T) {
	for _, unlinkedFirst := range []bool{true, false} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			if unlinkedFirst {
				must.Succeed(w, w.sites[0].Unlink(ctx, acme))
			}
			must.Succeed(w, errors.Join(w.sites[1].Seize(ctx, acme), w.sites[1].Unlink(ctx, acme), w.sites[0].Unlink(ctx, acme)))
			w.meet(0)
			w.expectRefusal(w.pair(0).Link(ctx, true), "--discard-primary")
			if err := w.pair(1).Link(ctx, true); (err != nil) != unlinkedFirst {
				w.Errorf("the old primary was unlinked first: %t; discarding it gave %v", unlinkedFirst, err)
			}
		})
	}
}

func TestASecondaryIsToldEvenOnceTheAccountHasBeenDeleted(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		must.Succeed(w, errors.Join(w.sites[0].Unlink(ctx, acme), queue.Client{Executor: w.rows[0]}.Delete(ctx, jobs), w.sites[0].Accounts.Delete(ctx, acme)))
		w.meet(0)
		if w.state(1) != replication.Detached || len(w.link(0).Partings) > 0 {
			w.Errorf("the second site is %s, and the first has %d to tell", w.state(1), len(w.link(0).Partings))
		}
	})
}

func TestThePromotionOfADetachedSiteDeposesAnEarlierOne(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		for changes := uint64(1); w.state(0) != replication.Secondary; changes++ {
			_, _ = w.interrupt(changes, func() error { return w.pair(0).FailOver(ctx) })
		}
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
		w.meet(1)
		must.Succeed(w, w.sites[0].Seize(ctx, acme))
		w.meet(1)
		if w.state(0) != replication.Promoted || w.state(1) != replication.Deposed {
			w.Errorf("the sites are %s and %s", w.state(0), w.state(1))
		}
	})
}

func TestALosslessRebuildMendsNoLinkThatHadDivergedBefore(t *testing.T) {
	for i := range 2 {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			const forcedSeal, rebuild = 1 << 32, 1 << 40
			w.rows[i].LeastVersion.Store(rebuild)
			must.Succeed(w, errors.Join(w.sites[i].Accounts.Reopen(ctx, acme, account.Keep), Lossless{}.Then(forcedSeal, rebuild).keepLinks(ctx, w.rows[i])))
			w.expectRefusal(w.pair(0).Link(ctx, false), "replicates nothing")
			must.Succeed(w, errors.Join(Lossless{0, forcedSeal}.Then(forcedSeal, rebuild).keepLinks(ctx, w.rows[i]), w.pair(0).Link(ctx, false)))
		})
	}
}

func TestDiscardSparesALastPrimaryThatHasSinceBeenPromotedOverAThirdSite(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		first, second, later := w.sites[0], w.sites[1], newTwoSites(w.T)
		must.Succeed(w, errors.Join(first.Unlink(ctx, acme), second.Seize(ctx, acme), second.Unlink(ctx, acme)))
		later.rows[0], later.sites[0] = w.rows[0], first
		must.Succeed(w, errors.Join(later.pair(0).Link(ctx, false), later.endSeed(0), later.pair(0).FailOver(ctx), first.Seize(ctx, acme), first.Unlink(ctx, acme)))
		w.expectRefusal(w.pair(1).Link(ctx, true), "--discard-primary")
	})
}

func TestAnEmptyMessageWithAReplacedSecretIsRefused(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		old := w.link(1)
		must.Succeed(w, w.pair(0).Link(ctx, false))
		stale := Receiver{Accounts: w.sites[1].Accounts, Reload: func() (*replication.Link, error) { return w.link(1), nil }}
		w.expectRefusal(stale.Receive(ctx, acme, old, old.Secret, newMessage(itemsMessage, *old)), ErrNoSuchLink.Code)
	})
}

func TestDiscardSparesALastPrimaryThatHasSinceHadAThirdSite(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		first, second, third := w.sites[0], w.sites[1], Site{Accounts: newTwoSites(w.T).sites[1].Accounts}
		must.Succeed(w, errors.Join(first.Unlink(ctx, acme), second.Seize(ctx, acme), second.Unlink(ctx, acme)))
		must.Succeed(w, errors.Join(Pair{Account: acme, From: first, To: third}.Link(ctx, false), first.Unlink(ctx, acme)))
		w.expectRefusal(w.pair(1).Link(ctx, true), "--discard-primary")
	})
}

func TestDiscardSparesASiteWhoseLastLinkWasWithAThird(t *testing.T) {
	for name, steps := range map[string]string{
		"it was deposed":                       "link0 promote1 meet unlink0",
		"it was promoted once it was detached": "link0 failover0 unlink1 meet promote0 unlink0",
	} {
		t.Run(name, func(t *testing.T) {
			withLinkedSites(t, func(ctx context.Context, w *twoSites) {
				first, second, later := w.sites[0], w.sites[1], newTwoSites(w.T)
				later.rows[0], later.sites[0] = w.rows[0], first
				must.Succeed(w, errors.Join(first.Unlink(ctx, acme), second.Seize(ctx, acme), second.Unlink(ctx, acme)))
				for step := range strings.FieldsSeq(steps) {
					must.Succeed(w, map[string]func() error{
						"link0":     func() error { return errors.Join(later.pair(0).Link(ctx, false), later.endSeed(0)) },
						"failover0": func() error { return later.pair(0).FailOver(ctx) },
						"unlink0":   func() error { return first.Unlink(ctx, acme) },
						"unlink1":   func() error { return later.sites[1].Unlink(ctx, acme) },
						"promote0":  func() error { return first.Seize(ctx, acme) },
						"promote1":  func() error { return later.sites[1].Seize(ctx, acme) },
						"meet":      func() error { later.meet(0); return nil },
					}[step]())
				}
				w.expectRefusal(w.pair(1).Link(ctx, true), "--discard-primary")
				must.Succeed(w, later.pair(1).Link(ctx, true))
			})
		})
	}
}

func TestDiscardSparesASiteThatWasUnlinkedBeforeFormat8(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		must.Succeed(w, errors.Join(w.sites[0].Unlink(ctx, acme), w.sites[1].Seize(ctx, acme)))
		for _, s := range w.sites {
			must.Get(s.Accounts.ChangeLink(ctx, acme, func(l *replication.Link) error {
				l.EndedAt, l.EndedSecret, l.Past, l.Partings = 0, nil, 0, nil // Format 7 stored none of these.
				return nil
			}))
		}
		w.expectRefusal(w.pair(1).Link(ctx, true), "--discard-primary")
	})
}
