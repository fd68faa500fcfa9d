package admin

import (
	"context"
	"time"

	"strake/internal/rpc"
)

// What the leader knows besides its managers' accounts.
var (
	// AskNotes answers from memory.
	AskNotes = rpc.Procedure[rpc.None, Notes]{ID: 0x0614, Name: "dashboard.notes"}

	// NoteGoodBackup records a backup that is complete, unless a later one is on record. It can be repeated.
	NoteGoodBackup = rpc.Procedure[GoodBackup, rpc.None]{ID: 0x0615, Name: "dashboard.note-backup"}
)

// Notes answers AskNotes.
type Notes struct {
	LastBackup   Backup   `cbor:"LastBackup"`
	FullAccounts []string `cbor:"FullAccounts"` // Those whose writes are refused, in order.

	ClosedAccounts []string `cbor:"ClosedAccounts,omitempty"` // Those that a loss has closed, in order.
}

// Backup is one that is complete. The zero value is none.
type Backup struct {
	ID    string    `cbor:"ID" json:"id"`
	Began time.Time `cbor:"Began" json:"began"` // It holds all that was written before then.
}

// GoodBackup is the argument of NoteGoodBackup.
type GoodBackup struct {
	ID   string        `cbor:"ID"`
	Took time.Duration `cbor:"Took"` // The leader dates it, since the clock of the operator's machine may be wrong.
}

// NoteBackup tells the leader of a backup that has just been completed.
func (c *Client) NoteBackup(ctx context.Context, id string, took time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	_, err := ask(ctx, c, NoteGoodBackup, GoodBackup{id, took})
	return err
}

func (c *Client) notes(ctx context.Context) (Notes, error) {
	notes, err := ask(ctx, c, AskNotes, rpc.None{})
	notes.LastBackup.Began = notes.LastBackup.Began.UTC()
	return notes, err
}

// notices are what an operator should know of, though the cluster itself is none the worse for it.
func notices(s *Status) []Cause {
	if len(s.FullAccounts) == 0 {
		return nil
	}
	return []Cause{{
		Code: "account-full", Level: Healthy,
		Text: sentence(s.FullAccounts, "Account %s holds more than it may, so its writes are refused.", "Accounts %s hold more than they may, so their writes are refused."),
		Next: "Have data deleted there, or run `strake account quota " + onlyOr(s.FullAccounts, "NAME") + " SIZE`.",
	}}
}
