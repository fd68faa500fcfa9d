package access

import (
	"bytes"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Scope says where a credential can be used, such as an account's keys or a container's rules. A change to the
// credential raises the scope's minimum version in every range that the scope covers. A Scope is read-only.
type Scope struct {
	Name   string // As in partition.Guard.
	Home   []byte // The partition key that stores the credential.
	Within keys.Interval

	// EmptyRead does nothing but check the credentials that it carries.
	EmptyRead *partition.Command
}

// Covers reports whether the range of a key checks the scope's versions.
func (s *Scope) Covers(key []byte) bool {
	return s.Within.Contains(key) || bytes.Equal(keys.Boundary(key), s.Home)
}

// AccountKeys is the interval that holds an account's settings and all its data.
func AccountKeys(account string) keys.Interval {
	return keys.Interval{Start: []byte(account), End: keys.Prefixed([]byte(account + "/")).End}
}

// EmptyRead is the Scope.EmptyRead of a scope whose versions the ranges check by themselves.
var EmptyRead = &partition.Command{
	Op: 0x98, Name: "access.empty-read", Effect: partition.Reads,
	Run: func(partition.Tx, partition.Request) ([]byte, error) { return nil, nil },
}
