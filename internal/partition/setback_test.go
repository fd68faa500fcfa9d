package partition

import (
	"reflect"
	"testing"

	"strake/internal/rpc"
)

func TestAFailureKeepsItsTypeAndItsBytesOnTheWire(t *testing.T) {
	for sent, typed := range map[rpc.Error]error{
		{Code: rpc.Stale, Message: "the request was admitted by an old copy of acme/keys"}: StaleCredential("acme/keys"),
		{Code: rpc.TooLarge, Message: "70000"}:                                             NeedsReplyLimit(70000),
		{Code: rpc.Stale, Message: "the guard is old"}:                                     &rpc.Error{Code: rpc.Stale, Message: "the guard is old"},
		{Code: rpc.TooLarge, Message: "much"}:                                              &rpc.Error{Code: rpc.TooLarge, Message: "much"},
	} {
		if got := ParseFailure(&sent); !reflect.DeepEqual(got, typed) || rpc.CodeOf(typed) != sent.Code || typed.Error() != sent.Message {
			t.Errorf("%+v became %#v", sent, got)
		}
	}
}
