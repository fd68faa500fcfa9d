package rest

import (
	"strings"
	"time"

	"strake/internal/accesslog"
)

// describe makes the access log's entry for a request that has been answered.
func describe(w *Response, r *Request, began time.Time) accesslog.Entry {
	e := accesslog.Entry{
		Time: began, Client: r.Peer, Account: r.Account, Service: string(r.Service), Method: r.Method, Key: r.RawPath,
		Credential: "none", Status: w.status(), Code: w.code, RequestID: r.ID,
	}
	if !r.accountInHost {
		_, e.Key, _ = strings.Cut(strings.TrimPrefix(r.RawPath, "/"), "/")
	}
	e.Key = strings.TrimPrefix(e.Key, "/")
	if r.DataLake {
		e.Service = dataLakeLabel
	}
	if r.Header("Authorization") != "" {
		e.Credential = "key"
	}
	for _, p := range r.Params {
		switch p.Name {
		case "sig":
			e.Credential = "signature"
		case "restype", "comp", "resource", "action":
			e.Operation = strings.TrimPrefix(e.Operation+" "+p.Value, " ")
		}
	}
	return e
}
