package access

import (
	"fmt"
	"math/bits"
	"strings"
	"time"
)

// Roles is a set of Azure's built-in data roles. The bits are stored.
type Roles uint16

// The roles.
const (
	BlobOwner        Roles = 1 << 0
	BlobContributor  Roles = 1 << 1
	BlobReader       Roles = 1 << 2
	BlobDelegator    Roles = 1 << 3
	QueueContributor Roles = 1 << 4
	QueueReader      Roles = 1 << 5
	MessageProcessor Roles = 1 << 6
	MessageSender    Roles = 1 << 7
	TableContributor Roles = 1 << 8
	TableReader      Roles = 1 << 9
)

// The sets of roles that several operations admit.
const (
	BlobWriters  = BlobOwner | BlobContributor
	BlobReaders  = BlobWriters | BlobReader
	QueueReaders = QueueContributor | QueueReader
	TableReaders = TableContributor | TableReader
)

// RoleNames are Azure's, in the order of the bits.
var RoleNames = []string{
	"Storage Blob Data Owner", "Storage Blob Data Contributor", "Storage Blob Data Reader", "Storage Blob Delegator",
	"Storage Queue Data Contributor", "Storage Queue Data Reader", "Storage Queue Data Message Processor", "Storage Queue Data Message Sender",
	"Storage Table Data Contributor", "Storage Table Data Reader",
}

// ParseRole takes a role's name in any case, and with any spacing.
func ParseRole(name string) (Roles, error) {
	for bit, known := range RoleNames {
		if strings.EqualFold(strings.Join(strings.Fields(name), " "), known) {
			return 1 << bit, nil
		}
	}
	return 0, fmt.Errorf("%q is not a role; those are %s", name, strings.Join(RoleNames, ", "))
}

// Name is that of a single role.
func (r Roles) Name() string { return RoleNames[bits.TrailingZeros16(uint16(r))] }

// Assignment gives one role to the holders of some tokens.
type Assignment struct {
	Issuer  string `cbor:"Issuer"`  // Its name.
	Subject string `cbor:"Subject"` // A token's oid or sub, or one of its groups.
	Role    Roles  `cbor:"Role"`
	Scope   string `cbor:"Scope"` // A container, a queue or a table, in lower case. It is empty for the whole account.

	// DelegateFor is how long a user delegation key keeps the role beyond the token that showed Subject as a group. It needs format 9.
	DelegateFor time.Duration `cbor:"DelegateFor,omitempty"`
}

// SameGrant reports whether two assignments differ at most in DelegateFor.
func (a Assignment) SameGrant(other Assignment) bool {
	other.DelegateFor = a.DelegateFor
	return a == other
}
