package stream

import "strake/internal/rpc"

// KeyNumber names one of a cluster's data keys. Later ones have higher numbers, and zero is none.
type KeyNumber uint64

// What operators ask about encryption.
var (
	// ListMasterKeys has any coordinator fetch its master keys again, and returns their IDs, the newest first.
	ListMasterKeys = rpc.Procedure[rpc.None, []string]{ID: 0x0370, Name: "streams.master-keys"}

	// UseMasterKey wraps the data keys with the master key of that ID, and adds one for new extents. It does nothing if that key is in use.
	// It refuses one that has been replaced, or that is not the leader's newest.
	UseMasterKey = rpc.Procedure[string, rpc.None]{ID: 0x0371, Name: "streams.use-master-key"}

	// AskForShare asks a coordinator for what it has of the master key with that ID. Only one who has a share of that key can read the answer.
	// It crosses branches, since a coordinator follows none until it has led.
	AskForShare = rpc.Procedure[string, []byte]{ID: 0x0373, Name: "streams.master-key-share", AnyBranch: true, AnyFormat: true}

	// DescribeEncryption goes through all extents.
	DescribeEncryption = rpc.Procedure[rpc.None, Encryption]{ID: 0x0372, Name: "streams.encryption"}
)

// Encryption says which keys a cluster's extents have.
type Encryption struct {
	MasterKey string    `cbor:"MasterKey" json:"master_key"` // Its ID, or empty if the cluster is not encrypted.
	DataKey   KeyNumber `cbor:"DataKey" json:"data_key"`     // That of new extents.

	// These count what sealed extents hold: under that key, under earlier ones, and under none.
	CurrentBytes int64 `cbor:"CurrentBytes" json:"current_bytes"`
	EarlierBytes int64 `cbor:"EarlierBytes" json:"earlier_bytes"`
	PlainBytes   int64 `cbor:"PlainBytes" json:"plain_bytes"`

	PlainExtents    int64   `cbor:"PlainExtents" json:"plain_extents"`
	OutdatedExtents int64   `cbor:"OutdatedExtents" json:"outdated_extents"` // All that lack the DataKey, even if they are open, or only wait to be deleted.
	OutdatedSets    []SetID `cbor:"OutdatedSets" json:"-"`                   // Those that list one.

	KnowsFormerKeys bool `cbor:"KnowsFormerKeys,omitempty" json:"-"` // UseMasterKey refuses every master key that the cluster has had.
}
