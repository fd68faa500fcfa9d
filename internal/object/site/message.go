package site

import (
	"slices"
	"strings"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/wire"
)

// A message between the sites is one of these, its term, and its content.
const (
	itemsMessage   = 1 // With no items, it only asks whether its sender has been superseded.
	accountMessage = 2
	formatMessage  = 3  // The sender's format, and the kind and the content of a message that the other site will store. A site with a lower format refuses it.
	partingMessage = 4  // Whether the link has ended with the sender's promotion.
	removalMessage = 5  // An replication.Removal.
	clockMessage   = 9  // The account's run time at the primary.
	datedMessage   = 10 // A recent reading of the primary's calendar, and the content of an itemsMessage.
)

// MaxMessageBytes leaves room for the largest entry beside a full share of blob bytes.
const MaxMessageBytes = 16 << 20

var (
	// ErrSuperseded has the site that gets it freeze.
	ErrSuperseded = &partition.Refusal{Code: "Superseded", Detail: "This site has been promoted in a later term."}

	// ErrNoSuchLink refuses a sender that has not shown the link's secret.
	ErrNoSuchLink = &partition.Refusal{Code: "AuthenticationFailed", Detail: "The account has no link with that secret."}

	errFormatBehind = &partition.Refusal{Code: "FormatBehind", Detail: "This site has an earlier format than the other. Upgrade it, and run strake upgrade finalize."}

	// errSenderTooOld has the code by which 0.8.0 knows that an operator is needed.
	errSenderTooOld = &partition.Refusal{Code: errFormatBehind.Code, Detail: "The sender's format is below 8. Upgrade it too. Its changes wait until then."}
)

const (
	codeCannotApply    = "CannotApply"
	earlierReleaseHint = "if it runs an earlier release, upgrade it and run strake upgrade finalize there; "
)

// NeedsOperator reports whether the text of a delivery's failure is one that no retry will end.
func NeedsOperator(failure string) bool {
	return slices.ContainsFunc([]string{partition.ErrDiverged.Code, errFormatBehind.Code, codeCannotApply, "InternalError: " + earlierReleaseHint}, func(sign string) bool {
		return strings.Contains(failure, sign)
	})
}

// accountUpdate is the content of an accountMessage.
type accountUpdate struct {
	Account account.Account `cbor:"Account"`
	Version uint64          `cbor:"Version"`
	Seeding bool            `cbor:"Seeding"`

	LastSync base.Ticks `cbor:"LastSync,omitempty"` // A secondary that finds it in the future takes the rest, and answers errEarly.
	Renewed  bool       `cbor:"Renewed,omitempty"`  // The primary has renewed the access in this term. It needs format 9.
}

func newMessage(kind byte, link replication.Link) []byte {
	return wire.AppendUint([]byte{kind}, uint64(link.Site.Term))
}

// newDataMessage is newMessage for what the other site will store. One that would misread it, or drop part of it, refuses it.
func (c *Courier) newDataMessage(kind byte, link replication.Link) []byte {
	return append(newMessage(formatMessage, link), byte(c.format.Version()), kind)
}
