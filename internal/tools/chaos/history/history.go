// Package history is the record of a run: what clients sent, what they were
// told, and what was done to the cluster meanwhile.
//
// Invariants:
//  1. An Op is one HTTP attempt, and every attempt is an Op. Only those of Ranges, and the setting of a container's retention, are not HTTP.
//  2. Call is read before the request leaves and Return after the answer has come,
//     on one monotonic clock.
//  3. No two attempts write the same Value to one object, so whatever is read
//     names the attempt that wrote it. Lease IDs, which are never read, do repeat.
package history

import (
	"math"
	"time"
)

// History is all that the checkers may know.
type History struct {
	Ops    []Op
	Faults []Fault
	Maps   []RangeMap
	Events []Event
}

// Family is a kind of object, with a checker of its own.
type Family string

// Families.
const (
	Rows     Family = "rows"     // A partition of a few rows.
	Blobs    Family = "blobs"    // A block blob.
	Leases   Family = "leases"   // A blob, and the holder of its lease.
	Lapses   Family = "lapses"   // A blob, and one lease on it that runs out.
	Files    Family = "files"    // A few Data Lake files, which are renamed to one another.
	Copies   Family = "copies"   // A snapshot or a copy, or the source of one.
	Appends  Family = "appends"  // An append blob.
	Pages    Family = "pages"    // A page blob, and a few runs of its pages.
	Queues   Family = "queues"   // A queue.
	Names    Family = "names"    // A table, container or queue that is deleted and made again.
	Listings Family = "listings" // A table or container of many keys, each written once.
	Tags     Family = "tags"     // A container of blobs, each of which matches a search by tags for one period.
	Records  Family = "records"  // A blob that gets a hold or a policy, or whose container gets a retention period.
	Expiry   Family = "expiry"   // A row in a table that has an expiry rule.
	Ranges   Family = "ranges"   // The first key of a range, whoever's data it holds.
)

// Verb is what an Op asks for.
type Verb string

// Verbs.
const (
	Read    Verb = "read"
	Write   Verb = "write"
	Create  Verb = "create"
	Delete  Verb = "delete"
	Receive Verb = "receive"
	Prolong Verb = "prolong" // Hide a received message for longer.
	Stage   Verb = "stage"   // Upload a block, which no read shows.
	Touch   Verb = "touch"   // Log a write that changes nothing.
	Protect Verb = "protect" // Make a blob immutable: for Lasts, or else for good.

	// These are for Files, where a Write is an append.
	Flush   Verb = "flush"
	Rename  Verb = "rename" // From the first step's key to the second's.
	Copy    Verb = "copy"   // Onto itself.
	Tag     Verb = "tag"
	ReadTag Verb = "read-tag"
)

// Outcome is what an answer promises.
type Outcome string

// Outcomes.
const (
	OK         Outcome = "ok"
	Refused    Outcome = "refused"     // A 4xx: not applied, and true of the state.
	NotApplied Outcome = "not-applied" // A 503, or no connection.
	Unknown    Outcome = "unknown"     // Applied once or never, perhaps after the answer.
)

// Definite reports whether the answer says something about the object.
func (o Outcome) Definite() bool { return o == OK || o == Refused }

// MayApply reports whether the request may have changed the object.
func (o Outcome) MayApply() bool { return o == OK || o == Unknown }

// Value stands for some bytes, which follow from it.
type Value uint64

// Values that are never written.
const (
	Absent  Value = 0
	Garbled Value = math.MaxUint64 // Bytes that follow from no value.
)

// Op is one attempt. Its times count from the start of the run.
type Op struct {
	Family   Family `json:"family"`
	Object   string `json:"object"`
	Verb     Verb   `json:"verb"`
	Frontend string `json:"frontend"`

	Call   time.Duration `json:"call"`
	Sent   time.Duration `json:"sent,omitempty"` // When its last byte had been written, if it was.
	Return time.Duration `json:"return"`
	Due    time.Duration `json:"due,omitempty"`   // Shared by all the attempts of one probe.
	Final  bool          `json:"final,omitempty"` // Made after the load and the faults had ended.
	Large  bool          `json:"large,omitempty"` // It may take its time.

	Steps []Step        `json:"steps,omitempty"` // All of them apply, or none. A read's name the keys that its answer tells of.
	Page  *Page         `json:"page,omitempty"`
	Want  int           `json:"want,omitempty"` // How many messages to receive,
	Hide  time.Duration `json:"hide,omitempty"` // and for how long.

	Lasts     time.Duration `json:"lasts,omitempty"`      // The lease, the protection or what was written is to end after this long.
	Position  int           `json:"position,omitempty"`   // Of an append or a flush, in blocks.
	ThenFlush bool          `json:"then_flush,omitempty"` // The append is a flush too.

	Change *Change `json:"change,omitempty"`

	Outcome    Outcome `json:"outcome"`
	Status     int     `json:"status,omitempty"`  // Zero without a whole answer.
	HungUp     bool    `json:"hung_up,omitempty"` // The client closed the connection, for want of an answer.
	Code       string  `json:"code,omitempty"`
	RetryAfter bool    `json:"retry_after,omitempty"`
	Error      string  `json:"error,omitempty"` // Why there was no answer, or why it made no sense.
	Items      []Item  `json:"items,omitempty"` // What was read, or the receipt for what was written.
}

// Condition is what a Step needs to find.
type Condition string

// Conditions.
const (
	Always          Condition = ""
	IfAbsent        Condition = "absent"
	IfPresent       Condition = "present"
	IfMatch         Condition = "match" // The value is Expect, which the request names by its ETag.
	IfAbsentOrMatch Condition = "absent-or-match"
)

// HolderKey is the key of a blob whose value is the holder of its lease.
const HolderKey = "holder"

// Step tests one key of an object, and may then change it.
type Step struct {
	Key      string    `json:"key,omitempty"`
	If       Condition `json:"if,omitempty"`
	Expect   Value     `json:"expect,omitempty"`
	Put      Value     `json:"put,omitempty"`
	Delete   bool      `json:"delete,omitempty"`
	Dequeues int64     `json:"dequeues,omitempty"` // Of the delivery whose receipt is shown.
}

// Item is a row, a blob, an appended block or a message, as an answer showed it.
type Item struct {
	Key      string `json:"key,omitempty"`
	Value    Value  `json:"value"`
	ETag     string `json:"etag,omitempty"`
	Stamp    int64  `json:"stamp,omitempty"`  // Its timestamp, in Unix nanoseconds.
	Offset   int64  `json:"offset,omitempty"` // Where an appended block begins.
	Dequeues int64  `json:"dequeues,omitempty"`
}

// Page places one page within a scan of the keys that have a prefix.
type Page struct {
	Prefix string        `json:"prefix,omitempty"`
	After  string        `json:"after,omitempty"` // The last key of the pages before it.
	Began  time.Duration `json:"began"`           // When the scan did.
	Last   bool          `json:"last,omitempty"`  // The answer had no continuation.
}

// Fault is something that was done to the cluster.
type Fault struct {
	Kind   string        `json:"kind"`
	Nodes  []string      `json:"nodes,omitempty"`
	Detail string        `json:"detail,omitempty"`
	Begin  time.Duration `json:"begin"`
	End    time.Duration `json:"end"`

	Frozen bool `json:"frozen,omitempty"` // The nodes' processes were stopped, and owed no answers.
	Outage bool `json:"outage,omitempty"` // Too little of the cluster ran for it to owe any successes.
}

// RangeMap is the partition manager's account of the ranges, in key order.
type RangeMap struct {
	At     time.Duration `json:"at"`
	Ranges []Range       `json:"ranges"`
}

// Range is an entry of a RangeMap. An empty End is past every key.
type Range struct {
	ID    string `json:"id"`
	Start string `json:"start"`
	End   string `json:"end"`
	Owner string `json:"owner"`
	Epoch uint64 `json:"epoch"`
}
