package blob

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/rpc"
)

const (
	// An outside host must begin its answer within fetchAnswerTime, which leaves time to refuse the copy as a small
	// request. It must then send each fetchStepBytes within fetchStepTime, which is within the life of the copy's write.
	fetchAnswerTime = 7 * time.Second
	fetchStepTime   = 8 * time.Second
	fetchStepBytes  = 32 << 10

	maxFetchedHeaderBytes = 128 << 10
	idleFetchConnections  = 256
)

// newFetchClient makes the client for outside hosts. It follows no redirect, since that could lead to any host.
func newFetchClient(proxyFor func(*http.Request) (*url.URL, error), trust *tls.Config) *http.Client {
	dialer := &secureDialer{net.Dialer{Timeout: fetchAnswerTime}, proxyFor, trust}
	transport := &http.Transport{
		DialContext: tapping(dialer.DialContext), DialTLSContext: tapping(dialer.dial),
		DisableCompression: true, MaxResponseHeaderBytes: maxFetchedHeaderBytes,
		MaxIdleConns: idleFetchConnections, MaxIdleConnsPerHost: idleFetchConnections, IdleConnTimeout: time.Minute,
	}
	transport.Proxy = func(r *http.Request) (*url.URL, error) {
		if r.URL.Scheme == "https" { // The dialer goes through the proxy.
			return nil, nil
		}
		return proxyFor(r)
	}
	return &http.Client{Transport: caseKeeper{transport}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// fetched is an outside host's answer. Reading it keeps the copy's request alive for as long as it makes progress.
type fetched struct {
	*http.Response
	request *rest.Request
	cancel  func()
	stall   *time.Timer

	owed    int           // What is left of the present step, in bytes
	timeout time.Duration // and in time.
}

// fetch sends a GET, and fails unless that succeeds. The caller closes the result.
func fetch(client *http.Client, r *rest.Request, address *url.URL, header http.Header) (*fetched, error) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &fetched{request: r, cancel: cancel, stall: time.AfterFunc(fetchAnswerTime, cancel)}
	defer context.AfterFunc(r.Context(), cancel)() // Only the body may outlast the request's time limit.
	var err error
	f.Response, err = client.Do((&http.Request{Method: http.MethodGet, URL: address, Header: header}).WithContext(ctx))
	f.stall.Stop()
	if err != nil {
		cancel()
		return nil, unfetched(err)
	}
	if err := f.failure(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// unfetched says that the copy may be tried again. It leaves out the URL, which may hold a signature.
func unfetched(err error) error {
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("it is too slow")
	}
	return rpc.Errorf(rpc.Unavailable, "the copy's source cannot be fetched: %v", err)
}

var plainErrorCode = regexp.MustCompile(`^\w{1,100}$`)

func (f *fetched) failure() error {
	switch status := f.StatusCode; {
	case status == http.StatusOK || status == http.StatusPartialContent:
		return nil
	case status == http.StatusNotModified || status == http.StatusPreconditionFailed:
		return rest.Fail("ConditionNotMet", "")
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout:
		return unfetched(fmt.Errorf("its host has answered %d", status))
	case status >= http.StatusBadRequest:
		code := cmp.Or(plainErrorCode.FindString(f.Header.Get("x-ms-error-code")), "CannotVerifyCopySource")
		return &rest.Error{Code: code, Status: status, Message: "The source's host has refused the request."}
	}
	return badSource(fmt.Sprintf("Its host has answered %d. Redirects are not followed.", f.StatusCode))
}

func badSource(detail string) error { return rest.Fail("CannotVerifyCopySource", detail) }

// Read counts only the time that it waits, since the caller may be slow itself.
func (f *fetched) Read(b []byte) (int, error) {
	if caller := partition.CallerOf(f.request.Context()); caller != nil && caller.Left() {
		return 0, unfetched(errors.New("the client has left"))
	}
	if err := f.request.Recheck(); err != nil {
		return 0, err
	}
	if f.owed <= 0 {
		f.owed, f.timeout = fetchStepBytes, fetchStepTime
	}
	began := time.Now()
	f.stall.Reset(f.timeout)
	n, err := f.Body.Read(b)
	f.stall.Stop()
	f.owed, f.timeout = f.owed-n, f.timeout-time.Since(began)
	if err != nil && err != io.EOF {
		return n, unfetched(err)
	}
	f.request.CountAsArrival()
	return n, err
}

func (f *fetched) Close() error {
	defer f.cancel()
	return f.Body.Close()
}
