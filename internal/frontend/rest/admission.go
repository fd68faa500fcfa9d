package rest

import (
	"strings"

	"strake/internal/frontend/httpd"
)

// MarkSigned is for whoever has found the request's signature good. Its account then pays for it.
func (r *Request) MarkSigned() {
	if r.parent == nil && r.exchange != nil {
		r.exchange.Identify(r.Account)
		r.state.Tenant = r.Account
	}
}

// Admit follows authentication. It waits for the request's turn, and counts it against its tenant until
// its response has been sent.
func (r *Request) Admit() error {
	if r.parent != nil || r.exchange == nil {
		return nil
	}
	if err := r.exchange.Admit("", flowOf(r.Service, r.Path)); err != nil {
		return err
	}
	return r.exchange.CountInFlight()
}

// admitEarly has a request wait for its turn before anything is spent on it, where its tenant is clear enough.
func (r *Request) admitEarly() error {
	if !r.exchange.ReachableByPeers(r.Account) || r.Header("Authorization") == "" && r.Query("sig") == "" {
		return nil
	}
	return r.exchange.Admit(r.Account, flowOf(r.Service, r.Path))
}

// TakeTurnsInRange names the request's range, for httpd.Exchange.TakeTurnsAs.
func (r *Request) TakeTurnsInRange(start []byte) {
	if r.parent == nil && r.exchange != nil {
		r.exchange.TakeTurnsAs(start, flowOf(r.Service, r.Path))
	}
}

// BeginUpload is httpd.Exchange.BeginUpload.
func BeginUpload(r *Request, chunkBytes int64) (*httpd.LongUpload, error) {
	return r.exchange.BeginUpload(chunkBytes)
}

// flowOf is the part of a path that names one blob, one queue or one partition key, if there is any.
// The key of an insert or a batch is in its body, so a hot one is told from its neighbours only at its owner.
func flowOf(service Kind, path string) string {
	switch {
	case service == Queue:
		queue, _, _ := strings.Cut(path, "/")
		return queue
	case service == Blob && strings.Contains(path, "/"):
		return path
	case service == Table && strings.Contains(path, ","):
		partitionKey, _, _ := strings.Cut(path, ",")
		return partitionKey
	}
	return ""
}
