// Package catalog names an account's tables and containers.
//
// One partition key, "account/service", holds a version and an entry for each
// name. What a name holds lies under "account/service/name/generation/", over any
// number of ranges. Front-ends cache the generation with the version at which
// they saw it, and guard each request with that version.
//
// A delete first closes the entry and raises the version, and then raises the minimum version to that
// version in every range that overlaps the name's keys. So far it has changed nothing that a client
// can see, and whoever wants the name may call it off. It takes effect by one more command, which
// only its own request sends, and which moves the entry to a row of its own.
//
// There the entry is marked. Whoever meets a marked entry discards its rows and removes it, so that
// much outlives whoever began it. After a soft delete it is retained, and marked only once it expires.
//
// Invariants:
//  1. A generation stands for one set of rows. It returns only by a restore, and never once any of them has been discarded.
//  2. A name is reported missing only once no range accepts a request that was
//     guarded by a version at which the name existed.
//  3. That a name is missing is never cached.
//  4. A delete takes effect only while no range accepts a request for the name, so
//     one that has failed destroys no write that is acknowledged afterwards.
//  5. Once a change of a name's access rules or a delete has succeeded, no range runs a command that the old rules admitted.
//     The same holds for its Policy and its Claim.
package catalog

import (
	"bytes"
	"strconv"
	"strings"
	"time"

	"strake/internal/object/access"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Service is a family of names, and the Azure codes with which it refuses.
type Service struct {
	Name     string `cbor:"Name"`
	NotFound string `cbor:"NotFound"`
	Exists   string `cbor:"Exists"`
}

// The services that have a catalog.
var (
	Tables     = Service{"table", "TableNotFound", "TableAlreadyExists"}
	Containers = Service{"blob", "ContainerNotFound", "ContainerAlreadyExists"}
)

// Entry describes a table or a container.
type Entry struct {
	Name       string       `cbor:"Name"` // As it was created. Names that differ only in case are the same.
	Generation uint64       `cbor:"Generation"`
	Modified   time.Time    `cbor:"Modified"` // Unique within the entry, so it can serve as an ETag.
	Access     access.Rules `cbor:"Access"`
	Properties []byte       `cbor:"Properties"` // The service's own.
	Lapses     time.Time    `cbor:"Lapses"`     // If not zero, the run time at which time alone changes what Properties mean.
	Policy     []byte       `cbor:"Policy"`     // The service's own, for every command on the name's rows to carry.
	Claim      *ImportClaim `cbor:"Claim"`      // Set while an import fills it.

	// Deleting, once set by an EntryCommand, deletes the name and all that it holds.
	// If the command sets Keep too, they can be restored for that long. Once the entry
	// is retained, Keep is less by the calendar's offset, so that KeptUntil is a run time.
	Deleting bool          `cbor:"Deleting"`
	Keep     time.Duration `cbor:"Keep"`

	Retained  bool      `cbor:"Retained"` // It has been deleted, at DeletedAt, and its name is free.
	DeletedAt time.Time `cbor:"DeletedAt"`
	staged    bool      // It is retained only because a restore from a backup is still filling it.
	markedAt  uint64    // The catalog's version when Deleting was set, which tells one delete from the next.

	AsOf time.Time `cbor:"AsOf"` // The run time at which the entry was read. It is not stored.
}

// An entry's first byte says whether a Policy follows it, or a Claim and a Policy.
const (
	entryFormat           = 1
	entryWithPolicyFormat = 2
	entryWithClaimFormat  = 3
)

func (e *Entry) append(b []byte) []byte {
	if e.Claim != nil {
		b = wire.AppendBytes(e.Claim.append(append(b, entryWithClaimFormat)), e.Policy)
	} else if len(e.Policy) > 0 {
		b = wire.AppendBytes(append(b, entryWithPolicyFormat), e.Policy)
	} else {
		b = append(b, entryFormat)
	}
	b = wire.AppendUint(wire.AppendBytes(b, e.Name), e.Generation)
	b = wire.AppendBool(wire.AppendInt(b, e.Modified.UnixNano()), e.Deleting)
	b = wire.AppendBool(b, e.Retained)
	if e.Deleting || e.Retained {
		b = wire.AppendUint(wire.AppendInt(wire.AppendInt(b, int64(e.Keep)), e.DeletedAt.UnixNano()), e.markedAt)
		b = wire.AppendBool(b, e.staged)
	}
	b = wire.AppendBytes(e.Access.Append(b), e.Properties)
	if !e.Lapses.IsZero() {
		b = wire.AppendInt(b, e.Lapses.UnixNano())
	}
	return b
}

// parseEntry decodes an entry, whose Properties and Policy alias b.
func parseEntry(b []byte) (Entry, error) {
	r := wire.NewReader(b)
	var policy []byte
	var claim *ImportClaim
	if format := r.Byte(); format == entryWithClaimFormat {
		claim, policy = readClaim(&r), r.Bytes()
	} else if format == entryWithPolicyFormat {
		policy = r.Bytes()
	} else if format != entryFormat {
		return Entry{}, rpc.Errorf(rpc.Corrupt, "a catalog entry has the unknown format %d", format)
	}
	e := Entry{Policy: policy, Claim: claim, Name: r.Text(), Generation: r.Uint(), Modified: time.Unix(0, r.Int()).UTC(), Deleting: r.Bool()}
	e.Retained = r.Bool()
	if e.Deleting || e.Retained {
		e.Keep, e.DeletedAt, e.markedAt, e.staged = time.Duration(r.Int()), time.Unix(0, r.Int()).UTC(), r.Uint(), r.Bool()
	}
	e.Access, e.Properties = access.Read(&r), r.Bytes()
	if r.Len() > 0 {
		e.Lapses = time.Unix(0, r.Int()).UTC()
	}
	return e, r.Err()
}

// MarshalBinary gives an entry as it is stored.
func (e Entry) MarshalBinary() ([]byte, error) { return e.append(nil), nil }

// UnmarshalBinary reverses MarshalBinary.
func (e *Entry) UnmarshalBinary(b []byte) (err error) {
	*e, err = parseEntry(bytes.Clone(b))
	return err
}

// retainedMark joins a name and a generation into the name of a retained entry's row. No name has it.
const retainedMark = "!"

func retainedName(name string, generation uint64) string {
	return name + retainedMark + strconv.FormatUint(generation, 10)
}

// rowName is the name under which the entry is stored.
func (e *Entry) rowName() string {
	if e.Retained {
		return retainedName(e.Name, e.Generation)
	}
	return e.Name
}

// The rows of a catalog's partition, besides revocationRows.
const (
	versionRow  = "v"
	settingsRow = "s"
	entryRows   = "n" // And the name in lower case.
	deletedRows = "d" // And the name: one for each marked entry.
	closureRows = "c" // And the name.
	guardedRows = "g" // And the name and the generation. See NoteGuarded.
)

// Scope is the partition key of an account's catalog, and the scope of its guards.
func (s Service) Scope(account string) string { return account + "/" + s.Name }

// Prefix starts every partition key of one generation of a name. It is escaped
// already: append the rest with keys.AppendEscaped, which copies it.
func (s Service) Prefix(account, name string, generation uint64) []byte {
	prefix := keys.AppendEscaped(nil, s.Scope(account)+"/"+strings.ToLower(name)+"/"+strconv.FormatUint(generation, 10)+"/")
	return prefix[:len(prefix):len(prefix)]
}

// IndexPrefix starts the partition keys of a generation's index, given its Prefix. They sort just before the
// generation's own, and are discarded with those. Only a name that has a Policy can have any.
func IndexPrefix(prefix []byte) []byte {
	index := bytes.Clone(prefix)
	index[len(index)-1] = '.'
	return index[:len(index):len(index)]
}

func (s Service) entryKey(account, name string) []byte {
	return keys.AppendRow(keys.AppendEscaped(nil, s.Scope(account)), entryRows+strings.ToLower(name))
}

// sibling returns the key of another row in key's partition.
func sibling(key []byte, row string) []byte { return keys.AppendRow(keys.Boundary(key), row) }

// deletedKey returns the key that lists an entry as marked.
func deletedKey(entryKey []byte) []byte { return companion(entryKey, deletedRows) }

func closureKey(entryKey []byte) []byte { return companion(entryKey, closureRows) }

// companion returns the key that an entry's name has among another kind of rows.
func companion(entryKey []byte, kind string) []byte {
	_, row := keys.Split(entryKey)
	return sibling(entryKey, kind+string(row[len(entryRows):]))
}
