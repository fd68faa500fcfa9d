package table

import (
	"cmp"
	"encoding/base64"
	"strconv"

	"strake/internal/buffer"
	"strake/internal/frontend/rest"
	"strake/internal/frontend/table/odata"
	"strake/internal/object/table"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition/keys"
)

// tableName returns the name of the table that the request's path starts with.
func (c *call) tableName(resource odata.Resource) string { return c.r.Path[:len(resource.Table)] }

func (c *call) getEntity(resource odata.Resource) error {
	name := c.tableName(resource)
	if err := c.grant.Allow(needRead, name); err != nil {
		return err
	}
	if !c.grantsKey(resource.PartitionKey, resource.RowKey) { // As a query does, it sees only what is inside.
		return rest.Fail(table.NotFound, "")
	}
	selection, err := odata.ParseSelection(c.bytes(c.r.Query("$select")))
	if err != nil {
		return invalid(err)
	}
	var e table.Found
	err = c.withTable(name, func(t table.Table) (err error) {
		if c.r.Query("$filter") != "" {
			e.Entity, err = c.getIfMatching(t, resource)
		} else {
			e, err = t.Get(c.r.Context(), resource.PartitionKey, resource.RowKey, selection)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer e.Recycle()
	c.scratch = odata.AppendETag(c.scratch[:0], e.Timestamp)
	c.w.SetBytes("ETag", c.scratch)
	c.encoder.Table, c.encoder.Selection = resource.Table, selection
	c.w.Grow(len(e.Properties) + 1)
	c.sendJSON(c.encoder.AppendEntity(c.w.Body, &e.Entity))
	return c.r.Cover(len(c.w.Body)) // It may have come as a POST.
}

// getIfMatching reads an entity that the client wants only if it passes a filter.
func (c *call) getIfMatching(t table.Table, resource odata.Resource) (entity.Entity, error) {
	q, err := c.parseQuery()
	if err != nil {
		return entity.Entity{}, err
	}
	position := table.Position(resource.PartitionKey, resource.RowKey)
	q.Within = keys.Interval{Start: position, End: append(position, 0)}
	page, err := t.Query(c.r.Context(), q)
	if err != nil {
		return entity.Entity{}, err
	}
	if len(page.Entities) == 0 {
		return entity.Entity{}, rest.Fail(table.NotFound, "")
	}
	return page.Entities[0], nil
}

func (c *call) queryEntities(resource odata.Resource) error {
	name := c.tableName(resource)
	if err := c.grant.Allow(needRead, name); err != nil {
		return err
	}
	q, err := c.parseQuery()
	if err != nil {
		return err
	}
	from, err := odata.ParsePosition(c.bytes(c.r.Query("NextPartitionKey")), c.bytes(c.r.Query("NextRowKey")))
	if err != nil {
		return invalid(err)
	}
	q.Within = positions(c.grant.KeyRange()).Intersect(keys.Interval{Start: from})
	var page table.Page
	err = c.withTable(name, func(t table.Table) (err error) {
		page, err = t.Query(c.r.Context(), q)
		return err
	})
	if err != nil {
		return err
	}
	defer page.Recycle()
	c.encoder.Table, c.encoder.Selection = resource.Table, q.Selection
	body, err := c.encodePage(&page)
	if err != nil {
		return err
	}
	if page.Next != nil && q.Limit > 0 {
		partition, row := keys.Split(page.Next)
		c.setToken("x-ms-continuation-NextPartitionKey", partition)
		c.setToken("x-ms-continuation-NextRowKey", row)
	}
	c.sendJSON(body)
	return nil
}

// maxPageBytes ends a page whose JSON is far longer than its entities, as when $select names what they lack.
const maxPageBytes = 8 << 20

// encodePage returns the response for a page, or for its start, and then moves page.Next back. A large one counts
// against the front-end's memory until it has been sent, however slowly the client reads.
func (c *call) encodePage(page *table.Page) (body []byte, err error) {
	guess := func(i int) int {
		const metadataBytes = 256
		return metadataBytes + base64.StdEncoding.EncodedLen(len(page.Entities[i].Properties))
	}
	guessed, guessedSoFar := 0, 0
	for i := range page.Entities {
		guessed += guess(i)
	}
	covered := guessed
	if err := c.r.Cover(covered); err != nil {
		return nil, err
	}
	c.w.Grow(covered)
	body, n := c.encoder.AppendEntities(c.w.Body, page.Entities, func(body []byte, done int) ([]byte, bool) {
		// Properties with types take twice as much as text does. The page moves once, as soon as that shows.
		guessedSoFar += guess(done - 1)
		expected := max(len(body), int(min(int64(len(body))*int64(guessed)/int64(guessedSoFar), maxPageBytes)))
		if expected > covered && len(body) > covered/4 {
			covered = expected + expected/8
			if err = c.r.Cover(covered); err == nil {
				body = buffer.Grow(body, covered-len(body))
				c.w.Body = body[:0]
			}
		}
		return body, err == nil && len(body) < maxPageBytes
	})
	if err != nil { // It would otherwise start again for each step.
		return nil, cmp.Or(c.r.Cover(max(covered, min(len(body)/n*len(page.Entities), maxPageBytes)*3/2)), err)
	}
	if n < len(page.Entities) {
		page.Next = table.Position(page.Entities[n].PartitionKey, page.Entities[n].RowKey)
	}
	return body, nil
}

// parseQuery reads $filter, $select and $top.
func (c *call) parseQuery() (q table.Query, err error) {
	if q.Filter, err = filter.Parse(c.bytes(c.r.Query("$filter"))); err != nil {
		return q, invalid(err)
	}
	if q.Selection, err = odata.ParseSelection(c.bytes(c.r.Query("$select"))); err != nil {
		return q, invalid(err)
	}
	q.Limit = table.MaxPageEntities
	if top := c.r.Query("$top"); top != "" {
		if q.Limit, err = strconv.Atoi(top); err != nil || q.Limit < 0 || q.Limit > table.MaxPageEntities {
			return q, rest.Fail("InvalidInput", "$top must be a number from 0 to "+strconv.Itoa(table.MaxPageEntities)+".")
		}
	}
	return q, nil
}

func (c *call) setToken(header string, key []byte) {
	c.scratch = odata.AppendToken(c.scratch[:0], key)
	c.w.SetBytes(header, c.scratch)
}
