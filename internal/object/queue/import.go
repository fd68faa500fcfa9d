package queue

import (
	"bytes"
	"cmp"
	"context"

	"strake/internal/partition"
	"strake/internal/wire"
)

// While a queue's properties are an import's to change, their row ends with importMark. A client's change stores the row without it.
const importMark = 1

// ImportStep is what an import does to a queue's properties. The numbers are part of the wire format.
type ImportStep byte

// The steps.
const (
	ClaimSettings   ImportStep = 1
	ImportMetadata  ImportStep = 2
	ImportAccess    ImportStep = 3
	ReleaseSettings ImportStep = 4
	ReleaseIfSame   ImportStep = 5 // It is refused with ErrSettingsDiffer unless the properties are the given ones.
)

// ErrClientsSettings refuses an import the properties that a client has set, or that it has released.
var ErrClientsSettings = &partition.Refusal{Code: "ClientsSettings"}

// ErrSettingsDiffer says that another pass of the import has changed them.
var ErrSettingsDiffer = &partition.Refusal{Code: "SettingsDiffer"}

var importSettings = command(0x96, "queue.import-settings", partition.Writes, runImportSettings)

// ImportSettings takes a step in one incarnation of a queue.
func (c Client) ImportSettings(ctx context.Context, name Name, incarnation uint64, step ImportStep, p Properties) error {
	_, err := c.run(ctx, importSettings, name, p.append(wire.AppendUint([]byte{byte(step)}, incarnation)), nil)
	return err
}

func runImportSettings(q *queue, args wire.Reader, _ []byte) ([]byte, error) {
	step, incarnation, given := ImportStep(args.Byte()), args.Uint(), readProperties(&args)
	row, _, rowErr := q.tx.Get(q.rowKey(propertiesRow))
	p, err := getProperties(q.tx, q.boundary)
	if err := cmp.Or(args.Err(), rowErr, err); err != nil {
		return nil, err
	}
	switch marked := len(row.Value) > len(p.row()); {
	case incarnation != uint64(q.incarnation) || !marked && step != ClaimSettings:
		return nil, ErrClientsSettings
	case step == ReleaseIfSame && !bytes.Equal(p.append(nil), given.append(nil)):
		return nil, ErrSettingsDiffer
	case step == ReleaseSettings || step == ReleaseIfSame:
		q.saveProperties(p)
		return nil, nil
	case step == ImportMetadata:
		p.Metadata = given.Metadata
	case step == ImportAccess:
		p.setAccess(q.tx, given.Access)
	}
	q.tx.Put(q.rowKey(propertiesRow), partition.Row{Value: append(p.row(), importMark)})
	return nil, nil
}
