// Package dashboard shows a cluster in a browser.
//
// The leading coordinator keeps a Recorder. Every node's admin port serves the
// page, and passes the page's questions on to that one recorder.
//
// Invariants:
//  1. The managers and the nodes are asked at most once in each interval, however many people watch.
//  2. Nothing is asked of any node while the cluster is idle and nobody watches.
//  3. A frame of history has the same size whatever the number of nodes and ranges.
//  4. The page fetches nothing from any other origin, and shows what it is told only as text.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"strake/internal/admin"
	"strake/internal/rpc"
)

const (
	// fetchTimeout outlasts a routine change of leader.
	fetchTimeout = 4 * time.Second

	// usageTimeout also outlasts the wait for a silent front-end, in a large cluster.
	usageTimeout = 12 * time.Second
)

//go:embed site
var site embed.FS

// Source answers the page's questions, in JSON.
type Source interface {
	// Overview has the frames that came after a time in Unix milliseconds.
	Overview(ctx context.Context, after int64) ([]byte, error)
	Usage(ctx context.Context) ([]byte, error)
}

// FromLeader is the Source for any node of a cluster.
type FromLeader struct{ Client *admin.Client }

// Overview implements Source.
func (f FromLeader) Overview(ctx context.Context, after int64) ([]byte, error) {
	overview, err := fetch.CallWithin(ctx, fetchTimeout, f.Client.Leader, after)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "Coordinators: %s.", admin.ExplainLeaderless(f.Client.Coordinators(ctx)))
	}
	return overview, nil
}

// Usage implements Source.
func (f FromLeader) Usage(ctx context.Context) ([]byte, error) {
	return fetchUsage.CallWithin(ctx, usageTimeout, f.Client.Leader, rpc.None{})
}

// Handler serves the page, and what it draws.
func Handler(source Source) http.Handler {
	files, err := fs.Sub(site, "site")
	if err != nil {
		panic(err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /api/overview", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // Without it, all frames.
		overview, err := source.Overview(r.Context(), after)
		if err != nil {
			overview = encode(map[string]admin.Verdict{"verdict": admin.Leaderless(err)})
		}
		answer(w, overview, err)
	})
	mux.HandleFunc("GET /api/usage", func(w http.ResponseWriter, r *http.Request) {
		recent, err := source.Usage(r.Context())
		if err != nil { // The verdict says why.
			recent = encode(map[string]string{"error": "no leader has answered"})
		}
		answer(w, recent, err)
	})
	return mux
}

func answer(w http.ResponseWriter, body []byte, failure error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if failure != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = w.Write(body) // A browser that has gone needs no answer.
}

func encode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
