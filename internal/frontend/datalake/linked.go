package datalake

import (
	"errors"

	"strake/internal/object/blob"
)

// A rename's copies and deletes reach an account's other site apart, and a promotion could keep only the deletes. So none begins in
// a linked account. One that has begun, or been restored, deletes a blob only once its copy has crossed, which takes a second attempt.

var errNotCrossed = errors.New("a copy has yet to reach the account's other site")

// checkHasCrossed comes before a copy is locked, since the lock is sent too. A request needs no
// such check, and nor does the destination that it has made, because the seed waits for those.
func (n *renaming) checkHasCrossed(copied blob.Ref) error {
	if n.resumed == nil || !n.isLinked() {
		return nil
	}
	if crossed, err := blob.HasCrossed(n.life.Context(), copied); crossed || err != nil {
		return err
	}
	return errNotCrossed
}

// checkNeverSuspended keeps a continuation from a rename that a seed may not have waited for.
func (n *renaming) checkNeverSuspended(id string) error {
	record, err := n.renames.Get(n.life.Context(), id)
	if record != nil && record.Suspended {
		return errOvertaken
	}
	return err
}
