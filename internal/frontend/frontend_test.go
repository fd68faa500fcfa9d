package frontend

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admission"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/test/must"
)

// The request is let in by an old key. Only the owner that it is sent to shows the pause.
func TestAReadThatShowsAPauseIsNotAnsweredForAKeyThatWasReplaced(t *testing.T) {
	store, owner := objecttest.NewStore(), account.Development()
	store.Advance(time.Since(store.Now()))
	announce := func(_ context.Context, version uint64) (uint64, error) { return version, nil }
	registry := account.Registry{Executor: store, Announce: announce, Configured: []account.Account{owner}, Random: rand.Reader}
	var pausing atomic.Bool
	var missed atomic.Int64
	store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command.Name == "blob.read" && pausing.Swap(false) {
			if _, err := registry.Rotate(t.Context(), owner.Name, 0); err != nil {
				t.Error(err)
			}
			missed.Store(int64(time.Minute))
		}
		return run()
	}
	f := New(Config{
		Executor: store, Announce: announce, Accounts: registry.Configured, Admission: admission.New(), Log: slog.New(slog.DiscardHandler),
		Missed: func() time.Duration { return time.Duration(missed.Load()) },
	})
	listen := func() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }
	listeners := Listeners{listen(), listen(), listen()}
	go f.Serve(t.Context(), listeners)

	key := must.Get(azblob.NewSharedKeyCredential(owner.Name, base64.StdEncoding.EncodeToString(owner.Keys[0])))
	client := must.Get(azblob.NewClientWithSharedKeyCredential("http://"+listeners.Blob.Addr().String()+"/"+owner.Name, key, nil))
	must.Get(client.CreateContainer(t.Context(), "box", nil))
	must.Get(client.UploadBuffer(t.Context(), "box", "b", []byte("secret"), nil))
	pausing.Store(true)
	if _, err := client.DownloadStream(t.Context(), "box", "b", nil); !bloberror.HasCode(err, bloberror.AuthenticationFailed) || pausing.Load() {
		t.Errorf("the read got %v", err)
	}
}

// Nothing but another machine's clock shows the pause.
func TestAFrontEndWhoseClocksBothStoodStillTrustsNoOldKeyThoughItAsksNoOwner(t *testing.T) {
	secret := base64.StdEncoding.EncodeToString(account.Development().Keys[0])
	name := account.Development().Name
	blobs := func(l Listeners, suffix string) *service.Client {
		key := must.Get(azblob.NewSharedKeyCredential(name, secret))
		return must.Get(service.NewClientWithSharedKeyCredential("http://"+l.Blob.Addr().String()+"/"+name+suffix, key, nil))
	}
	for request, ask := range map[string]func(Listeners) error{
		"Get Account Information": func(l Listeners) error { _, err := blobs(l, "").GetAccountInfo(t.Context(), nil); return err },
		"Get Service Stats":       func(l Listeners) error { _, err := blobs(l, "-secondary").GetStatistics(t.Context(), nil); return err },
		"List Queues from past its prefix": func(l Listeners) error {
			key := must.Get(azqueue.NewSharedKeyCredential(name, secret))
			queues := must.Get(azqueue.NewServiceClientWithSharedKeyCredential("http://"+l.Queue.Addr().String()+"/"+name, key, nil))
			_, err := queues.NewListQueuesPager(&azqueue.ListQueuesOptions{Prefix: new("a"), Marker: new("c")}).NextPage(t.Context())
			return err
		},
	} {
		store, owner := objecttest.NewStore(), account.Development()
		store.Advance(time.Since(store.Now()))
		announce := func(_ context.Context, version uint64) (uint64, error) { return version, nil }
		registry := account.Registry{Executor: store, Announce: announce, Configured: []account.Account{owner}, Random: rand.Reader}
		var paused, missed atomic.Int64
		f := New(Config{
			Executor: store, Announce: announce, Accounts: registry.Configured, Admission: admission.New(), Log: slog.New(slog.DiscardHandler),
			Missed:     func() time.Duration { return time.Duration(missed.Load()) },
			ReadClocks: func(context.Context) error { missed.Store(paused.Load()); return nil },
		})
		listen := func() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }
		listeners := Listeners{listen(), listen(), listen()}
		go f.Serve(t.Context(), listeners)

		if err := ask(listeners); err != nil {
			t.Fatal(err)
		}
		must.Get(registry.Rotate(t.Context(), owner.Name, 0))
		paused.Store(int64(time.Minute))
		if err := ask(listeners); !bloberror.HasCode(err, bloberror.AuthenticationFailed) {
			t.Errorf("%s got %v", request, err)
		}
	}
}
