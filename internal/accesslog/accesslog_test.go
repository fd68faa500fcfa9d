package accesslog

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"strake/test/must"
)

var typical = Entry{
	Time: time.Now(), Client: netip.MustParseAddr("10.0.1.1"), Account: "tidewater", Service: "table", Method: "GET",
	Key: "/parcels(PartitionKey='depot00017-0042',RowKey='0000012345')", Credential: "key", Status: 200, BytesOut: 700,
	Latency: time.Millisecond, RequestID: "504b0aac-214a-d81e-0000-00000000003e",
}

func TestWants(t *testing.T) {
	for name, tc := range map[string]struct {
		config             Config
		quick, slow, wrong bool
	}{
		"all":      {Config{}, true, true, true},
		"failures": {Config{Failures: true}, false, false, true},
		"slow":     {Config{SlowMillis: 50}, false, true, false},
		"either":   {Config{Failures: true, SlowMillis: 50}, false, true, true},
	} {
		l := &Log{config: tc.config}
		if l.Wants(200, 0) != tc.quick || l.Wants(200, time.Second) != tc.slow || l.Wants(403, 0) != tc.wrong {
			t.Errorf("%s picks the wrong requests", name)
		}
	}
}

func TestLinesThatFindNoRoomAreCounted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	l := must.Get(Open(Config{File: path}))
	const recorded = 100_000
	for range recorded {
		l.Record(&typical)
	}
	must.Succeed(t, l.flush())
	lines := bytes.Split(bytes.TrimSpace(must.Get(os.ReadFile(path))), []byte("\n"))
	var last struct {
		Dropped int `json:"dropped_lines"`
	}
	must.Succeed(t, json.Unmarshal(lines[len(lines)-1], &last))
	if last.Dropped == 0 || len(lines)-1+last.Dropped != recorded {
		t.Errorf("%d lines were written, and %d counted as dropped", len(lines)-1, last.Dropped)
	}
}

func FuzzAnyKeyMakesOneLineOfJSON(f *testing.F) {
	f.Add("a\"b\\\n\xff\x00")
	f.Fuzz(func(t *testing.T, key string) {
		if line := (&Entry{Key: key}).appendJSON(nil); !json.Valid(line) || bytes.Count(line, []byte("\n")) != 1 {
			t.Errorf("got %q", line)
		}
	})
}

func BenchmarkRecord(b *testing.B) {
	l := must.Get(Open(Config{File: filepath.Join(b.TempDir(), "log")}))
	for i := 0; b.Loop(); i++ {
		if l.Record(&typical); i%5000 == 0 {
			must.Succeed(b, l.flush())
		}
	}
}
