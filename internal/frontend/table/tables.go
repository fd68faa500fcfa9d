package table

import (
	"bytes"
	"net/http"
	"slices"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/frontend/table/odata"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/table"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
)

const (
	minNameBytes = 3
	maxNameBytes = 63

	// maxCatalogReads bounds how far a filtered listing goes to fill a page.
	maxCatalogReads = 16
)

// CheckName applies Azure's rules. The Python SDK recognizes these two errors by their text.
func CheckName(name []byte) error {
	if len(name) < minNameBytes || len(name) > maxNameBytes {
		return &rest.Error{Code: "OutOfRangeInput", Message: "The specified resource name length is not within the permissible limits."}
	}
	for i, c := range name {
		if letter := 'a' <= c|0x20 && c|0x20 <= 'z'; !letter && (i == 0 || c < '0' || c > '9') {
			return rest.Fail("InvalidResourceName", "")
		}
	}
	if bytes.EqualFold(name, []byte("tables")) {
		return rest.Fail("InvalidResourceName", "That name is reserved.")
	}
	return nil
}

func (c *call) createTable() error {
	body, err := c.r.ReadBody(maxBodyBytes)
	if err != nil {
		return err
	}
	name, err := c.decoder.TableName(body)
	if err != nil {
		return invalid(err)
	}
	if name == nil {
		return rest.Fail("PropertiesNeedValue", "")
	}
	if err := CheckName(name); err != nil {
		return err
	}
	if err := c.grant.Allow(needCreateTable, string(name)); err != nil {
		return err
	}
	entry, err := c.catalog.Create(c.r.Context(), c.r.Account, catalog.Entry{Name: string(name)})
	if err != nil {
		return err
	}
	preference := preferenceOf(c.bytes(c.r.Header("Prefer")))
	preference.describe(c.w.SetBytes, odata.AppendTablePath(slices.Clip(c.encoder.Root), entry.Name))
	c.w.Status = preference.status()
	if preference != returnNoContent {
		c.sendJSON(c.encoder.AppendTable(c.w.Body, entry.Name))
	}
	return nil
}

func (c *call) getTable(name string) error {
	if err := c.grant.Allow(needListTables, name); err != nil {
		return err
	}
	entry, err := c.catalog.Get(c.r.Context(), c.r.Account, name)
	if err != nil {
		return asResource(err)
	}
	c.sendJSON(c.encoder.AppendTable(c.w.Body, entry.Name))
	return nil
}

func (c *call) deleteTable(name string) error {
	if err := c.grant.Allow(needDeleteTable, name); err != nil {
		return err
	}
	c.w.Status = http.StatusNoContent
	defer c.auth.Forget(c.r, name)
	return asResource(c.catalog.Delete(c.r.Context(), c.r.Account, name))
}

// asResource rewords the error for a missing table that was addressed as an
// entity of the set Tables.
func asResource(err error) error {
	if rest.CodeOf(err) == catalog.Tables.NotFound {
		return rest.Fail(table.NotFound, "")
	}
	return err
}

func (c *call) queryTables() error {
	if err := c.grant.Allow(needListTables, ""); err != nil {
		return err
	}
	q, err := c.parseQuery()
	if err != nil {
		return err
	}
	from, err := odata.ParseToken(c.bytes(c.r.Query("NextTableName")))
	if err != nil {
		return invalid(err)
	}
	names, next, err := c.listTables(q.Filter, string(from), q.Limit)
	if err != nil {
		return err
	}
	if next != "" && q.Limit > 0 {
		c.setToken("x-ms-continuation-NextTableName", []byte(next))
	}
	c.sendJSON(c.encoder.AppendTables(c.w.Body, names))
	return c.r.Cover(len(c.w.Body)) // It may have come as a POST.
}

// listTables returns up to limit names that match, and the name to go on from, if any.
func (c *call) listTables(f *filter.Filter, from string, limit int) (names []string, next string, err error) {
	for range maxCatalogReads {
		entries, next, err := c.catalog.List(c.r.Context(), c.r.Account, "", from, table.MaxPageEntities)
		if err != nil {
			return nil, "", err
		}
		for _, entry := range entries {
			value := entity.Value{Type: entity.String, Bytes: []byte(entry.Name)}
			if !f.Matches(&entity.Entity{Properties: entity.Properties(nil).Append([]byte(odata.TableNameProperty), value)}) {
				continue
			}
			if len(names) == limit {
				return names, entry.Name, nil
			}
			names = append(names, entry.Name)
		}
		from = next
		if next == "" {
			break
		}
	}
	return names, from, nil
}

func (c *call) getPolicies(name string) error {
	if err := c.grant.Allow(needKey, name); err != nil {
		return err
	}
	entry, err := c.catalog.Get(c.r.Context(), c.r.Account, name)
	if err != nil {
		return err
	}
	auth.WritePolicies(c.w, entry.Access.Policies)
	return nil
}

func (c *call) setPolicies(name string) error {
	if err := c.grant.Allow(needKey, name); err != nil {
		return err
	}
	policies, err := auth.ReadPolicies(c.r)
	if err != nil {
		return err
	}
	c.w.Status = http.StatusNoContent
	defer c.auth.Forget(c.r, name)
	_, err = c.catalog.SetAccess(c.r.Context(), c.r.Account, name, access.Rules{Policies: policies})
	return err
}
