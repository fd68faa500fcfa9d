package datalake

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admission"
	"strake/internal/format"
	"strake/internal/frontend/auth"
	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/must"
)

// world is a front-end in virtual time, over rows in memory, with one file system.
type world struct {
	*testing.T
	store     *objecttest.Store
	lake      blob.Container
	blobs     blobapi.Config
	conns     chan net.Conn
	signature string

	// before, if set, is called ahead of each command on a blob. Its error is the command's.
	before atomic.Pointer[func(command string) error]

	// around, if set, is called in place of each command on a blob or on a rename's record, and may pass it on by calling run.
	around atomic.Pointer[func(command string, run func() ([]byte, error)) ([]byte, error)]
}

func inWorld(t *testing.T, test func(*world)) { inWorldAt(t, nil, test) }

// inWorldAt is inWorld for a front-end that has a gate.
func inWorldAt(t *testing.T, gate *format.Gate, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, store: objecttest.NewStore(), conns: make(chan net.Conn)}
		time.Sleep(time.Until(w.store.Now()))
		owner, log := account.Development(), slog.New(slog.DiscardHandler)
		authorizer := auth.New(auth.Config{Executor: w, Accounts: []account.Account{owner}, Log: log})
		go authorizer.Run(t.Context())
		synctest.Wait()

		w.lake = blob.Container{Catalog: catalog.New(catalog.Containers, w.store), Account: owner.Name, Name: "lake"}
		must.Get(w.lake.Create(t.Context(), nil, access.Private))
		w.permit("racwdlt")

		w.blobs = blobapi.Config{Auth: authorizer, Catalog: catalog.New(catalog.Containers, w), Streams: storeStreams{w.store}, Format: gate}
		service := New(blobapi.New(w.blobs), w).REST()
		go rest.NewServer(httpd.NewServer(nil, 0, admission.New()), log).Serve(t.Context(), service, w)
		defer time.Sleep(time.Minute) // For whatever the requests have left running.
		test(w)
	})
}

// permit signs the requests that follow.
func (w *world) permit(permissions string) { w.permitOnly("", permissions) }

// permitOnly signs them for one path, unless that is empty.
func (w *world) permitOnly(path, permissions string) {
	owner := account.Development()
	values := sas.BlobSignatureValues{ContainerName: "lake", BlobName: path, Permissions: permissions, ExpiryTime: time.Now().Add(time.Hour)}
	signed := must.Get(values.SignWithSharedKey(must.Get(azblob.NewSharedKeyCredential(owner.Name, base64.StdEncoding.EncodeToString(owner.Keys[0])))))
	w.signature = signed.Encode()
}

func (w *world) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if before := w.before.Load(); before != nil && strings.HasPrefix(command.Name, "blob.") {
		if err := (*before)(command.Name); err != nil {
			return nil, err
		}
	}
	run := func() ([]byte, error) { return undisturbed{w.store}.Execute(ctx, command, request) }
	if around := w.around.Load(); around != nil && (strings.HasPrefix(command.Name, "blob.") || strings.HasPrefix(command.Name, "rename.")) {
		return (*around)(command.Name, run)
	}
	return run()
}

// undisturbed executes commands that no test intercepts.
type undisturbed struct{ store *objecttest.Store }

// Execute ends a write's life as a router does.
func (u undisturbed) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if caller := partition.CallerOf(ctx); ctx.Err() != nil || caller != nil && time.Since(caller.Arrived()) > partition.MaxLife {
		return nil, rpc.Errorf(rpc.Unavailable, "the request is too old")
	}
	u.store.Advance(max(0, time.Since(u.store.Now())))
	return u.store.Execute(ctx, command, request)
}

func (w *world) intercept(before func(command string) error) { w.before.Store(&before) }

func (w *world) Accept() (net.Conn, error) {
	if conn, open := <-w.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (w *world) Close() error   { close(w.conns); return nil }
func (w *world) Addr() net.Addr { return &net.TCPAddr{} }

// pipe is a connection over loopback that carries one request, which arrived when it was made.
type pipe struct {
	net.Conn
	made time.Time
}

func (p pipe) RemoteAddr() net.Addr        { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }
func (p pipe) ReceivedAfter() time.Time    { return p.made }
func (p pipe) ConnectedAfter() time.Time   { return p.made }
func (p pipe) Delivered() (_, _ int64)     { return 0, 0 }
func (p pipe) PeerClosed() <-chan struct{} { return nil }
func (p pipe) ProbePeerClosed() bool       { return false }

type storeStreams struct{ store *objecttest.Store }

func (storeStreams) Learn([]stream.Extent)                                   {}
func (storeStreams) PinForReading(context.Context, []stream.ExtentID) func() { return func() {} }

func (storeStreams) ReadIfCached(dst []byte, _ stream.Span, _, _ int64) ([]byte, bool) {
	return dst, false
}

func (s storeStreams) Read(_ context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	return s.store.ReadBlob(dst, span, offset, length)
}

type answer struct {
	status int
	body   string
	http.Header
}

func (a answer) succeeded() bool { return a.status < 300 }

// send makes a request such as "PUT a/b?resource=file".
func (w *world) send(line, body string, headers ...string) answer {
	return w.sendTo("/"+w.lake.Account+"/lake/", line, body, headers...)
}

// sendTo is send for a path that follows root.
func (w *world) sendTo(root, line, body string, headers ...string) answer {
	method, target, _ := strings.Cut(line, " ")
	path, query, _ := strings.Cut(target, "?")
	address := fmt.Sprintf("http://localhost%s%s?%s&%s", root, path, query, w.signature)
	request := must.Get(http.NewRequest(method, address, strings.NewReader(body)))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	client, server := net.Pipe()
	defer client.Close()
	w.conns <- pipe{server, time.Now()}
	go request.Write(client)
	in := bufio.NewReader(client)
	response := must.Get(http.ReadResponse(in, request))
	for response.StatusCode == http.StatusContinue {
		response = must.Get(http.ReadResponse(in, request))
	}
	return answer{response.StatusCode, string(must.Get(io.ReadAll(response.Body))), response.Header}
}

func (w *world) expect(status int, line, body string, headers ...string) answer {
	w.Helper()
	a := w.send(line, body, headers...)
	if a.status != status {
		w.Fatalf("%s gave %d %s, want %d", line, a.status, a.body, status)
	}
	return a
}

func from(source string, more ...string) []string {
	return append([]string{renameSourceHeader, "/lake/" + source}, more...)
}

// label is what follows the place in a continuation of a walk from directory to path.
func (w *world) label(directory, path string) string {
	return lockSeparator + walkLabel(blob.Ref{Container: w.lake, Name: directory}, blob.Ref{Container: w.lake, Name: path})
}

// putBlob marks no directories.
func (w *world) putBlob(name, content string) {
	must.Get(blob.Ref{Container: w.lake, Name: name}.Put(w.Context(), &blob.Creation{Type: blob.BlockBlob, Body: blob.Body{Last: []byte(content)}}))
}

// names lists the blobs that have a prefix. Those of directories get a final slash.
func (w *world) names(prefix string) (names []string) {
	listing := &blob.Listing{Prefix: prefix, Limit: 1 << 20}
	for progress := blob.Paused; progress != blob.Done; {
		progress = must.Get(w.lake.List(w.Context(), listing, func(e *blob.Entry) {
			names = append(names, string(e.Name)+map[kind]string{directory: "/"}[kindOf(&e.Properties)])
		}))
	}
	return names
}
