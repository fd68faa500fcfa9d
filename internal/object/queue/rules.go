package queue

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A queue's rules lie in the same partition key as its messages, so they need no minimum version. Their version is a
// digest, and each command that they have admitted compares it with that of the rules that the queue has now.
const rulesScope = "$queue-rules"

var emptyRead = command(0x9b, "queue.empty-read", partition.Reads, func(*queue, wire.Reader, []byte) ([]byte, error) { return nil, nil })

// RulesScope is that of the queue's stored access policies.
func (n Name) RulesScope() *access.Scope {
	boundary := n.Boundary()
	within := keys.Interval{Start: boundary, End: keys.AfterPartition(boundary)}
	return &access.Scope{Name: rulesScope, Home: boundary, Within: within, EmptyRead: emptyRead}
}

// RulesVersion is the version of a queue's rules. Its top bit keeps it above every partition.Tx.LeastVersion.
func RulesVersion(rules access.Rules) uint64 { return xxh3.Hash(rules.Append(nil)) | 1<<63 }

// checkRules fails if the request was admitted by other rules than the queue's. A queue that does not exist has none.
func (q *queue) checkRules(credentials []partition.Guard) error {
	for _, c := range credentials {
		if c.Scope != rulesScope {
			continue
		}
		p, err := getProperties(q.tx, q.boundary)
		if err != nil {
			return err
		}
		if c.Version != RulesVersion(p.Access) {
			return partition.StaleCredential(rulesScope)
		}
	}
	return nil
}

// narrowAccess is sent only by front-ends of 0.8.0, during an upgrade.
var narrowAccess = command(0xdb, "queue.narrow-access", partition.Deletes, func(q *queue, _ wire.Reader, body []byte) ([]byte, error) {
	var kept access.Kept
	p, err := getProperties(q.tx, q.boundary)
	err = cmp.Or(err, wire.Unmarshal(body, &kept))
	if left, narrowed := kept.Narrow(p.Access, p.accessSetAt); narrowed {
		p.Access = left
		q.saveProperties(p)
	}
	return nil, err
})
