package lifecycle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"
	"sync"

	"strake/internal/coordinator"
)

const (
	bookmarkPrefix = "accounts/passes/"
	bookmarkFormat = 1
)

// Bookmarks are the coordinators' records of how far each long pass of a rule has got. One that is lost or out of date
// only makes a pass longer, or leaves something to the next. A nil Bookmarks keeps none.
type Bookmarks struct {
	mu     sync.Mutex
	places map[string][]byte
	submit func(...coordinator.Op)
}

// NewBookmarks returns a coordinator.Follower.
func NewBookmarks() *Bookmarks { return &Bookmarks{places: map[string][]byte{}} }

// Apply implements coordinator.Follower.
func (b *Bookmarks) Apply(op coordinator.Op) error {
	switch {
	case !strings.HasPrefix(op.Key, bookmarkPrefix):
	case len(op.Value) == 0:
		delete(b.places, op.Key)
	case op.Value[0] != bookmarkFormat:
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	default:
		b.places[op.Key] = bytes.Clone(op.Value[1:])
	}
	return nil
}

// Lead has later changes stored by submit, which is a term's.
func (b *Bookmarks) Lead(submit func(...coordinator.Op)) { b.submit = submit }

func (r accountRule) bookmarkKey() string {
	_, where := r.describe()
	return fmt.Sprintf("%s%.16x", bookmarkPrefix, sha256.Sum256(fmt.Appendf(nil, "%s %q %d", r.account, where, r.ages())))
}

func (b *Bookmarks) get(r accountRule) []byte {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.places[r.bookmarkKey()]
}

// set removes the bookmark if place is empty.
func (b *Bookmarks) set(r accountRule, place []byte) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.store(r.bookmarkKey(), place)
}

func (b *Bookmarks) store(key string, place []byte) {
	op := coordinator.Op{Key: key}
	if len(place) > 0 {
		op.Value = append([]byte{bookmarkFormat}, place...)
	}
	if !bytes.Equal(b.places[key], place) {
		_ = b.Apply(op) // Its format is known.
		b.submit(op)
	}
}

// keepOnly removes the bookmarks of rules that have gone.
func (b *Bookmarks) keepOnly(rules iter.Seq[accountRule]) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.places) == 0 {
		return
	}
	kept := map[string]bool{}
	for r := range rules {
		kept[r.bookmarkKey()] = true
	}
	for key := range b.places {
		if !kept[key] {
			b.store(key, nil)
		}
	}
}
