package table

import (
	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/table"
	"strake/internal/object/table/entity"
	"strake/internal/partition/keys"
)

// What each operation asks of a shared access signature, and of a token.
var (
	needKey         = auth.Need{}
	needListTables  = auth.Need{Level: auth.OnContainer, Account: "l", Roles: access.TableReaders}
	needCreateTable = auth.Need{Level: auth.OnContainer, Account: "cw", Roles: access.TableContributor}
	needDeleteTable = auth.Need{Level: auth.OnContainer, Account: "d", Roles: access.TableContributor}
	needRead        = auth.Need{Level: auth.OnObject, Account: "r", Service: "r", Roles: access.TableReaders}
	needAdd         = auth.Need{Level: auth.OnObject, Account: "a", Service: "a", Roles: access.TableContributor}
	needUpdate      = auth.Need{Level: auth.OnObject, Account: "u", Service: "u", Roles: access.TableContributor}
	needDelete      = auth.Need{Level: auth.OnObject, Account: "d", Service: "d", Roles: access.TableContributor}
)

// allowChange checks the permissions for a change. An upsert needs two.
func (c *call) allowChange(name string, partitionKey []byte, change *table.Change) (err error) {
	switch {
	case change.Action == table.Delete:
		err = c.grant.Allow(needDelete, name)
	case change.Condition == table.IfAbsent:
		err = c.grant.Allow(needAdd, name)
	default:
		if err = c.grant.Allow(needUpdate, name); err == nil && change.Condition == table.Always {
			err = c.grant.Allow(needAdd, name)
		}
	}
	if err == nil && !c.grantsKey(partitionKey, change.RowKey) {
		return rest.Fail("AuthorizationFailure", "The entity is outside the signature's range of keys.")
	}
	return err
}

// grantsKey reports whether an entity lies within the keys that a signature grants.
func (c *call) grantsKey(partitionKey, rowKey []byte) bool {
	granted := c.grant.KeyRange()
	return granted == auth.KeyRange{} || positions(granted).Contains(table.Position(partitionKey, rowKey))
}

// checkRange refuses a signature that bounds the rows of no partition. Without that bound it would grant more than it names.
func checkRange(granted auth.KeyRange) error {
	if granted.StartRow != "" && granted.StartPartition == "" || granted.EndRow != "" && granted.EndPartition == "" {
		return rest.Fail("AuthenticationFailed", "The signature has srk without spk, or erk without epk.")
	}
	return nil
}

// positions returns the part of a table that a signature's range of keys grants.
// Both of its ends are included, and an empty one is open.
func positions(granted auth.KeyRange) (within keys.Interval) {
	if granted.StartPartition != "" {
		within.Start = table.Position(storedText(granted.StartPartition), storedText(granted.StartRow))
	}
	if granted.EndPartition != "" {
		last := table.Position(storedText(granted.EndPartition), storedText(granted.EndRow))
		within.End = append(last, 0)
		if granted.EndRow == "" {
			within.End = keys.AfterPartition(last)
		}
	}
	return within
}

// storedText converts a signed key. Bytes that are not UTF-8 become U+FFFD.
func storedText(key string) (text []byte) {
	for _, r := range key {
		text = entity.AppendRune(text, r)
	}
	return text
}
