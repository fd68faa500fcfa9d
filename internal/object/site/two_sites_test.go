package site

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

const acme = "acme"

var jobs = queue.Name{Account: acme, Queue: "jobs"}

// twoSites is two clusters in memory, with no leaders. The first begins with the account, which holds one queue.
type twoSites struct {
	*testing.T
	rows  [2]*objecttest.Store
	sites [2]Site
}

func newTwoSites(t *testing.T) *twoSites {
	w := &twoSites{T: t}
	for i := range w.sites {
		w.rows[i] = objecttest.NewStore()
		w.sites[i] = Site{Accounts: account.Registry{Executor: w.rows[i], Random: rand.Reader}, Endpoints: []string{fmt.Sprint("http://", i)}}
		must.Get(w.sites[i].Accounts.Create(t.Context(), acme))
	}
	w.fill(0)
	return w
}

func (w *twoSites) pair(from int) Pair {
	return Pair{Account: acme, From: w.sites[from], To: w.sites[1-from]}
}

func (w *twoSites) link(i int) *replication.Link {
	return new(must.Get(account.Load(w.Context(), w.rows[i], account.Snapshot{})).LinkOf(acme))
}

func (w *twoSites) state(i int) replication.State { return w.link(i).State() }

func (w *twoSites) fill(i int) {
	_, _, err := queue.Client{Executor: w.rows[i]}.Create(w.Context(), jobs, nil)
	must.Succeed(w, err)
}

func (w *twoSites) holdsData(i int) bool {
	return w.sites[i].Accounts.CheckAccountIsEmpty(w.Context(), acme) != nil
}

// RoundTrip stands for a front-end.
func (w *twoSites) RoundTrip(request *http.Request) (*http.Response, error) {
	i := must.Get(strconv.Atoi(request.URL.Host))
	receiver := Receiver{Accounts: w.sites[i].Accounts, Format: w.rows[i].Format, Settled: new(sync.Map), Reload: func() (*replication.Link, error) { return w.link(i), nil }}
	secret := must.Get(base64.StdEncoding.DecodeString(request.Header.Get(SecretHeader)))
	err := receiver.Receive(request.Context(), acme, w.link(i), secret, must.Get(io.ReadAll(request.Body)))
	response := &http.Response{StatusCode: http.StatusNoContent, Header: http.Header{}, Body: http.NoBody}
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused {
		response.StatusCode = http.StatusConflict
		response.Header.Set("x-ms-error-code", refusal.Code)
	} else if err != nil {
		return nil, err
	}
	return response, nil
}

func (w *twoSites) keeper(i int) *keeper {
	courier := NewCourier(nil, w.rows[i].Format)
	courier.clients[""] = &http.Client{Transport: w}
	return &keeper{Linker: Linker{Executor: w.rows[i], Courier: courier, Log: slog.New(slog.DiscardHandler)}, name: acme, inForce: w.link(i).Site, link: *w.link(i)}
}

// meet has each site's leader reach the other site, beginning with the given one.
func (w *twoSites) meet(first int) {
	for _, i := range []int{first, 1 - first} {
		_ = w.keeper(i).tell(w.Context()) // A refusal is an answer too.
	}
}

// endSeed stands for the shippers.
func (w *twoSites) endSeed(from int) error {
	if w.state(from) != replication.Seeding || w.state(1-from) != replication.Filling || !w.link(1-from).Accepts(w.link(from).Secret) {
		return errors.New("no seed is under way")
	}
	if w.holdsData(from) {
		w.fill(1 - from)
	}
	must.Succeed(w, w.keeper(from).change(w.Context(), func(l *replication.Link) { l.Seeding = false }))
	return w.keeper(from).sendAccount(w.Context())
}

// withLinkedSites runs a test in virtual time, with the first site as the primary of the second.
func withLinkedSites(t *testing.T, test func(context.Context, *twoSites)) {
	synctest.Test(t, func(t *testing.T) {
		w := newTwoSites(t)
		must.Succeed(t, errors.Join(w.pair(0).Link(t.Context(), false), w.endSeed(0)))
		test(t.Context(), w)
	})
}

func (w *twoSites) expectRefusal(err error, want string) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("got %v, want %q", err, want)
	}
}

var errInterrupted = errors.New("the command was interrupted")

// interrupt runs a command that dies just after it has stored so many changes.
func (w *twoSites) interrupt(changes uint64, command func() error) (interrupted bool, err error) {
	return w.lose([]int{0, 1}, changes, command)
}

// lose is interrupt for a command that only loses some of the sites.
func (w *twoSites) lose(sites []int, changes uint64, command func() error) (interrupted bool, err error) {
	for i, rows := range w.rows {
		defer func() { rows.Intercept = nil }()
		rows.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if changes == 0 && slices.Contains(sites, i) {
				interrupted = true
				return nil, errInterrupted
			}
			reply, err := run()
			if command.Name == "account.store" && err == nil && changes > 0 {
				changes--
			}
			return reply, err
		}
	}
	err = command()
	return interrupted, err
}
