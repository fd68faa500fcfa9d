package migrate

import (
	"testing"

	"strake/internal/object"
)

func TestEachOfAServersCommandsHasANumberOfItsOwn(t *testing.T) {
	var names [256]string
	for _, command := range append(object.Application(nil).Commands, Commands()...) {
		if other := names[command.Op]; other != "" {
			t.Errorf("%s and %s both have %#x", other, command.Name, command.Op)
		}
		names[command.Op] = command.Name
	}
	for op, name := range names {
		if name == "" && t.Failed() {
			t.Logf("%#x is free", op)
		}
	}
}
