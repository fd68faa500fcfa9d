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

// fetchTimeout outlasts a routine change of leader.
const fetchTimeout = 4 * time.Second

//go:embed site
var site embed.FS

// Source returns an Overview as JSON, with the frames that came after a time in Unix milliseconds.
type Source func(ctx context.Context, after int64) ([]byte, error)

// FromLeader is the Source for any node of a cluster.
func FromLeader(client *admin.Client) Source {
	return func(ctx context.Context, after int64) ([]byte, error) {
		attempt, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		overview, err := fetch.Call(attempt, client.Leader, after)
		if err != nil {
			return nil, rpc.Errorf(rpc.Unavailable, "Coordinators: %s.", admin.ExplainLeaderless(client.Coordinators(ctx)))
		}
		return overview, nil
	}
}

// Handler serves the page, and the overview that it draws.
func Handler(source Source) http.Handler {
	files, err := fs.Sub(site, "site")
	if err != nil {
		panic(err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /api/overview", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // Without it, all frames.
		overview, err := source(r.Context(), after)
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			overview = encode(map[string]admin.Verdict{"verdict": admin.Leaderless(err)})
		}
		_, _ = w.Write(overview) // A browser that has gone needs no answer.
	})
	return mux
}

func encode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
