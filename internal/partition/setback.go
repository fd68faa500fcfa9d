package partition

import (
	"strconv"
	"strings"

	"strake/internal/rpc"
)

// These failures tell a sender what to change before it sends a request again. The request was not applied. On the
// wire each is a code and a message, and ParseFailure gives it its type back.

const staleCredentialPrefix = "the request was admitted by an old copy of "

// StaleCredential is the scope of a credential that admitted the request, and has been superseded.
type StaleCredential string

func (s StaleCredential) Error() string { return staleCredentialPrefix + string(s) }
func (s StaleCredential) Unwrap() error { return &rpc.Error{Code: rpc.Stale, Message: s.Error()} }

// NeedsReplyLimit is the memory that the reply would take, or a guess at that. It is more than Request.ReplyLimit.
type NeedsReplyLimit int

func (n NeedsReplyLimit) Error() string { return strconv.Itoa(int(n)) }
func (n NeedsReplyLimit) Unwrap() error { return &rpc.Error{Code: rpc.TooLarge, Message: n.Error()} }

// ParseFailure turns an owner's failure into a *Refusal, a StaleCredential or a NeedsReplyLimit, if it is one.
func ParseFailure(err error) error {
	switch rpc.CodeOf(err) {
	case rpc.Refused:
		code, detail, _ := strings.Cut(err.Error(), " ")
		return &Refusal{code, detail}
	case rpc.Stale:
		if scope, found := strings.CutPrefix(err.Error(), staleCredentialPrefix); found {
			return StaleCredential(scope)
		}
	case rpc.TooLarge:
		if bytes, _ := strconv.Atoi(err.Error()); bytes > 0 {
			return NeedsReplyLimit(bytes)
		}
	}
	return err
}
