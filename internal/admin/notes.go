package admin

import (
	"context"
	"strings"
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
	HeldRules      []string `cbor:"HeldRules,omitempty"`      // The accounts whose rules wait for an operator since a loss, in order.
	StalledRules   []string `cbor:"StalledRules,omitempty"`   // A sentence for each other rule that leaves data which is due.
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
func notices(s *Status) (all []Cause) {
	add := func(code, text, next string) {
		if text != "" {
			all = append(all, Cause{Code: code, Level: Healthy, Text: text, Next: next})
		}
	}
	add("account-full",
		sentence(s.FullAccounts, "Account %s holds more than it may, so its writes are refused.", "Accounts %s hold more than they may, so their writes are refused."),
		"Have data deleted there, or run `strake account quota "+onlyOr(s.FullAccounts, "NAME")+" SIZE`.")
	held, next := DescribeHeldRules(s.HeldRules)
	add("rules-held", held, next)
	add("rules-stalled", strings.Join(s.StalledRules, " "), "Remove that cause. The rule's next pass then takes what was left.")
	return all
}

// DescribeHeldRules says that the rules of some accounts wait for an operator, and what to do. The text is empty if there are none.
func DescribeHeldRules(accounts []string) (text, next string) {
	const reason = " do nothing at present, since a loss of data may have brought back one that was removed."
	name := onlyOr(accounts, "NAME")
	return sentence(accounts, "The expiry rules of the account %s"+reason, "The expiry rules of the accounts %s"+reason),
		"Read them with `strake account protect " + name + "`, remove any that you do not want, and run `strake account resume " + name + "`."
}
