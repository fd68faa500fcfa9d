package traffic

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"strake/internal/trace"
)

// A client chooses its method and its path, so a record keeps only the start of each.
const (
	maxMethodBytes = 16
	maxPathBytes   = 512
)

// Request is one that is about to be answered. The Meter copies whatever it keeps of it.
type Request struct {
	Name // Its Account is as the client gave it, and need not exist.

	Began             time.Time
	Took              time.Duration
	Status            int
	BytesIn, BytesOut int64

	ID, Method string
	Path       fmt.Stringer // It is asked only for a Record, and may be nil. It must not include the query, which may hold a signature.
	Code       string       // Azure's, if it failed.
	Client     netip.Addr
	Trace      *trace.Request
}

// Record describes one request, in the form that strake trace --json prints.
type Record struct {
	Name
	Time     Instant `cbor:"Time" json:"time"`
	Frontend string  `cbor:"-" json:"frontend"` // Whoever has fetched the record sets it.
	ID       string  `cbor:"ID" json:"request_id"`
	Client   string  `cbor:"Client" json:"client"`
	Method   string  `cbor:"Method" json:"method"`
	Path     string  `cbor:"Path" json:"path"`
	Status   int     `cbor:"Status" json:"status"`
	Code     string  `cbor:"Code,omitempty" json:"code,omitempty"`

	// These are of the command that took longest. A front-end gives the owner's address, and whoever fetches the record its ID.
	Owner string `cbor:"Owner,omitempty" json:"owner,omitempty"`
	Range uint64 `cbor:"Range,omitempty" json:"range,omitempty,string"`

	// The stages add up to the whole. Those that took no time are left out.
	Millis      float64            `cbor:"Millis" json:"ms"`
	StageMillis map[string]float64 `cbor:"StageMillis" json:"stages_ms"`
}

// Instant is a time in Unix microseconds. As text it follows RFC 3339.
type Instant int64

// Time returns the instant in UTC.
func (i Instant) Time() time.Time { return time.UnixMicro(int64(i)).UTC() }

// MarshalJSON implements json.Marshaler.
func (i Instant) MarshalJSON() ([]byte, error) { return i.Time().MarshalJSON() }

// UnmarshalJSON implements json.Unmarshaler.
func (i *Instant) UnmarshalJSON(text []byte) error {
	var t time.Time
	err := t.UnmarshalJSON(text)
	*i = Instant(t.UnixMicro())
	return err
}

// Millis expresses a duration as records do.
func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// Summary says where the request's time went.
func (r *Request) Summary() trace.Summary {
	summary := r.Trace.Summary()
	summary.Times.Fit(r.Took)
	return summary
}

// Record describes the request, in memory of its own.
func (r *Request) Record() Record {
	summary := r.Summary()
	record := Record{
		Name: r.Name.clone(), Time: Instant(r.Began.UnixMicro()), ID: strings.Clone(r.ID), Client: r.Client.String(),
		Method: excerpt(r.Method, maxMethodBytes), Status: r.Status, Code: strings.Clone(r.Code),
		Owner: summary.Owner, Range: summary.Range, Millis: Millis(r.Took), StageMillis: map[string]float64{},
	}
	if r.Path != nil {
		record.Path = excerpt(r.Path.String(), maxPathBytes)
	}
	for stage, d := range summary.Times {
		if d > 0 {
			record.StageMillis[trace.Stage(stage).String()] = Millis(d)
		}
	}
	return record
}

func (n Name) clone() Name {
	n.Account, n.Resource = strings.Clone(n.Account), strings.Clone(n.Resource)
	return n
}

// excerpt copies the start of a client's text, as valid UTF-8.
func excerpt(text string, most int) string {
	if len(text) > most {
		text = text[:most] + "…"
	}
	return strings.Clone(strings.ToValidUTF8(text, "\uFFFD"))
}
