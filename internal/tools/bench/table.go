package bench

import (
	"bytes"
	"net/http"
	"strconv"
)

const (
	jsonType  = "application/json"
	batchType = "multipart/mixed; boundary=batch"
	rowDigits = 9
	scanRows  = 20
)

// table makes the Table service's requests. Its rows are numbered within a
// partition key, and each has one property of stamped text.
type table struct {
	name  string
	sizes sizes
	noise noise
}

// partitionKey is a name with the number that identifies it in stamped text.
type partitionKey struct {
	name string
	id   uint64
}

func (t *table) create(c *caller) error {
	q := request{service: tableService, method: http.MethodPost, path: []byte("/Tables"), contentType: jsonType}
	q.body = []byte(`{"TableName":"` + t.name + `"}`)
	status, err := c.call(q)
	if err == nil && status >= http.StatusBadRequest && status != http.StatusConflict {
		return c.unexpected(q)
	}
	return err
}

func (t *table) appendPath(b []byte, pk partitionKey, row int) []byte {
	b = appendAll(b, "/", t.name, "(PartitionKey='", pk.name, "',RowKey='")
	return append(appendPadded(b, row, rowDigits), "')"...)
}

func (t *table) appendEntity(c *caller, b []byte, pk partitionKey, row int, version uint32) []byte {
	b = appendPadded(appendAll(b, `{"PartitionKey":"`, pk.name, `","RowKey":"`), row, rowDigits)
	b = append(b, `","Scan":"`...)
	before := len(b)
	b = t.noise.appendStamped(b, mix(pk.id, uint64(row)), uint64(version), t.sizes)
	c.payloadBytes.Add(int64(len(pk.name) + rowDigits + len(b) - before))
	return append(b, `"}`...)
}

func (t *table) rowRequest(c *caller, method string, pk partitionKey, row int) request {
	c.path = t.appendPath(c.path[:0], pk, row)
	return request{service: tableService, method: method, path: c.path}
}

// put is an upsert, unless the caller adds an ETag.
func (t *table) put(c *caller, pk partitionKey, row int, version uint32) request {
	q := t.rowRequest(c, http.MethodPut, pk, row)
	c.body = t.appendEntity(c, c.body[:0], pk, row, version)
	q.contentType, q.body = jsonType, c.body
	return q
}

func (t *table) insert(c *caller, pk partitionKey, row int) error {
	c.path, c.body = appendAll(c.path[:0], "/", t.name), t.appendEntity(c, c.body[:0], pk, row, 0)
	q := request{service: tableService, method: http.MethodPost, path: c.path, contentType: jsonType, body: c.body, key: pk.name}
	return c.expect(q, http.StatusNoContent, http.StatusConflict)
}

func (t *table) delete(c *caller, pk partitionKey, row int) request {
	q := t.rowRequest(c, http.MethodDelete, pk, row)
	q.ifMatch = []byte("*")
	return q
}

// batchOf is a transaction with one operation for each of count rows.
func batchOf(c *caller, pk partitionKey, first, count int, appendOperation func(b []byte, row int) []byte) request {
	b := append(c.body[:0], "--batch\r\nContent-Type: multipart/mixed; boundary=changeset\r\n\r\n"...)
	for row := first; row < first+count; row++ {
		b = append(b, "--changeset\r\nContent-Type: application/http\r\nContent-Transfer-Encoding: binary\r\n\r\n"...)
		b = append(appendOperation(b, row), "\r\n"...)
	}
	c.body, c.path = append(b, "--changeset--\r\n--batch--\r\n"...), append(c.path[:0], "/$batch"...)
	return request{service: tableService, method: http.MethodPost, path: c.path, contentType: batchType, body: c.body, key: pk.name}
}

func (t *table) deleteBatch(c *caller, pk partitionKey, first, count int) error {
	q := batchOf(c, pk, first, count, func(b []byte, row int) []byte {
		b = t.appendPath(appendAll(b, "DELETE ", c.frontends[0].listeners[tableService].url), pk, row)
		return append(b, " HTTP/1.1\r\nIf-Match: *\r\nDataServiceVersion: 3.0\r\n\r\n"...)
	})
	if err := c.expect(q, http.StatusAccepted, http.StatusAccepted); err != nil {
		return err
	}
	body := c.response.body
	if bytes.Count(body, []byte("HTTP/1.1 204")) != count && !(c.uncertain && bytes.Contains(body, []byte("ResourceNotFound"))) {
		return c.unexpected(q)
	}
	return nil
}

// insertBatch adds count rows in one transaction. It gives each row's ETag to
// inserted, unless an earlier attempt turns out to have succeeded.
func (t *table) insertBatch(c *caller, pk partitionKey, first, count int, inserted func(row int, etag []byte)) error {
	q := batchOf(c, pk, first, count, func(b []byte, row int) []byte {
		b = appendAll(b, "POST ", c.frontends[0].listeners[tableService].url, "/", t.name, " HTTP/1.1\r\nContent-Type: application/json\r\n",
			"Accept: application/json;odata=minimalmetadata\r\nPrefer: return-no-content\r\nDataServiceVersion: 3.0\r\n\r\n")
		return t.appendEntity(c, b, pk, row, 0)
	})
	if err := c.expect(q, http.StatusAccepted, http.StatusAccepted); err != nil {
		return err
	}
	rest := c.response.body
	if c.uncertain && bytes.Contains(rest, []byte("EntityAlreadyExists")) {
		return nil
	}
	for row := first; row < first+count; row++ {
		_, part, succeeded := bytes.Cut(rest, []byte("HTTP/1.1 204"))
		etag, after, tagged := between(part, "ETag: ", "\r\n")
		rest = after
		if !succeeded || !tagged {
			return c.unexpected(q)
		}
		if inserted != nil {
			inserted(row, etag)
		}
	}
	return nil
}

// get returns the version of a row, after checking its contents.
func (t *table) get(c *caller, pk partitionKey, row int) (version uint64, found bool, err error) {
	q := t.rowRequest(c, http.MethodGet, pk, row)
	status, err := c.call(q)
	if err != nil || status == http.StatusNotFound {
		return 0, false, err
	}
	got, version, _, ok := t.readEntity(c.response.body, pk)
	if status != http.StatusOK || !ok || got != row {
		return 0, false, c.unexpected(q)
	}
	return version, true, nil
}

func (t *table) readEntity(b []byte, pk partitionKey) (row int, version uint64, rest []byte, ok bool) {
	digits, b, _ := between(b, `"RowKey":"`, `"`)
	text, rest, _ := between(b, `"Scan":"`, `"`)
	row, err := strconv.Atoi(string(digits))
	version, ok = t.noise.readStamped(text, mix(pk.id, uint64(row)), t.sizes)
	return row, version, rest, ok && err == nil
}

// rowVersion is one row of a scan.
type rowVersion struct {
	row     int
	version uint64
}

// scan returns up to scanRows rows from first on, checked and in order. Complete
// is false if the service ended the page early.
func (t *table) scan(c *caller, pk partitionKey, first int, rows []rowVersion) (_ []rowVersion, complete bool, err error) {
	filter := appendAll(c.body[:0], "PartitionKey eq '", pk.name, "' and RowKey ge '")
	c.body, c.path = append(appendPadded(filter, first, rowDigits), '\''), appendAll(c.path[:0], "/", t.name, "()")
	q := request{service: tableService, method: http.MethodGet, path: c.path, query: c.with("$filter", string(c.body), "$top", strconv.Itoa(scanRows)), key: pk.name}
	if err := c.expect(q, http.StatusOK, http.StatusOK); err != nil {
		return nil, false, err
	}
	const closingBytes = 16
	for rest := c.response.body; len(rest) > closingBytes && bytes.Contains(rest, []byte(`"RowKey"`)); first++ {
		var next rowVersion
		var ok bool
		if next.row, next.version, rest, ok = t.readEntity(rest, pk); !ok || next.row < first || len(rows) == scanRows {
			return nil, false, wrong("scanning %s: row %d is damaged, out of order or one too many", pk.name, next.row)
		}
		rows, first = append(rows, next), next.row
	}
	return rows, len(rows) == scanRows || len(c.response.header("x-ms-continuation-NextPartitionKey")) == 0, nil
}

// checkScan judges a scan from first. Judge is asked about each row that it
// returned, and about each row before end that it should have seen and did not.
func checkScan(rows []rowVersion, complete bool, first, end int, judge func(row int, version uint64, found bool) error) error {
	if len(rows) == scanRows || !complete && len(rows) > 0 {
		end = min(end, rows[len(rows)-1].row)
	} else if !complete {
		end = first
	}
	judgeMissing := func(from, to int) error {
		for row := from; row < min(to, end); row++ {
			if err := judge(row, 0, false); err != nil {
				return err
			}
		}
		return nil
	}
	for _, got := range rows {
		if err := judgeMissing(first, got.row); err != nil {
			return err
		}
		if err := judge(got.row, got.version, true); err != nil {
			return err
		}
		first = got.row + 1
	}
	return judgeMissing(first, end)
}
