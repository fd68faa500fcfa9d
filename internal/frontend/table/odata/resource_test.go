package odata

import (
	"bytes"
	"fmt"
	"testing"
	"unicode/utf8"

	"strake/internal/object/table/entity"
	"strake/internal/partition/keys"
)

func describe(kind Kind, table, partitionKey, rowKey string) string {
	return fmt.Sprintf("%d %q %q %q", kind, table, partitionKey, rowKey)
}

var resources = map[string]string{
	"":                                describe(Service, "", "", ""),
	"$batch":                          describe(Batch, "", "", ""),
	"tables()":                        describe(Tables, "", "", ""),
	"Tables('Cars')":                  describe(Table, "Cars", "", ""),
	"cars":                            describe(Entities, "cars", "", ""),
	"cars/":                           describe(Entities, "cars", "", ""),
	"cars()":                          describe(Entities, "cars", "", ""),
	"cars(PartitionKey='',RowKey='')": describe(Entity, "cars", "", ""),
	"cars(RowKey='a,b=(c)', PartitionKey='''it''s')": describe(Entity, "cars", "'it's", "a,b=(c)"),
	"cars(":                       "",
	"Tables(cars)":                "",
	"cars('a')":                   "",
	"cars(PartitionKey='a')":      "",
	"cars(RowKey='a',RowKey='b')": "",
	"cars(PartitionKey='a',RowKey='b',x='c')":  "",
	"cars(PartitionKey='it's',RowKey='b')":     "",
	"cars(PartitionKey='a',RowKey='b')/Colour": "",
	"cars(PartitionKey='\xff',RowKey='b')":     "",
}

func TestParseResource(t *testing.T) {
	for path, want := range resources {
		var got string
		if r, _, err := ParseResource([]byte("in use"), []byte(path)); err == nil {
			got = describe(r.Kind, string(r.Table), string(r.PartitionKey), string(r.RowKey))
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", path, got, want)
		}
	}
}

func TestAppendPath(t *testing.T) {
	for url, want := range map[string]string{
		"http://host:1/acct/cars(RowKey='%27%zz%')?$format=a/b": "cars(RowKey=''%zz%')",
		"https://host/cars(RowKey='a/b')":                       "cars(RowKey='a/b')",
		"/acct/cars":                                            "cars",
		"cars":                                                  "cars",
		"http://host/other/cars":                                "",
	} {
		if got, ok := AppendPath(nil, []byte(url), "acct"); ok != (want != "") || ok && string(got) != want {
			t.Errorf("%s: got %s, %t", url, got, ok)
		}
	}
}

func FuzzResource(f *testing.F) {
	for path := range resources {
		f.Add([]byte(path), []byte("it's 😀%41"))
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		_, _, _ = ParseResource(nil, a)
		if !utf8.Valid(a) || !utf8.Valid(b) {
			return
		}
		partitionKey, _ := entity.AppendText(nil, a)
		rowKey, _ := entity.AppendText(nil, b)
		url := AppendEntityPath([]byte("http://host/acct/"), []byte("cars"), partitionKey, rowKey)
		path, _ := AppendPath(nil, url, "acct")
		if r, _, err := ParseResource(nil, path); err != nil || !bytes.Equal(r.PartitionKey, partitionKey) || !bytes.Equal(r.RowKey, rowKey) {
			t.Errorf("%s was read as %q, %v", url, r, err)
		}
	})
}

func TestParseETag(t *testing.T) {
	const written, refused = entity.Ticks(10_000_050), entity.Ticks(0)
	for etag, want := range map[string]entity.Ticks{
		string(AppendETag(nil, written)):            written,
		`w/"datetime'1970-01-01T00:00:01.000005Z'"`: written,
		`W/"something else"`:                        entity.MinTicks,
		`"datetime'1970-01-01T00%3A00%3A01Z'"`:      refused,
		`W/"`:                                       refused,
	} {
		if got, err := ParseETag([]byte(etag)); got != want || (err != nil) != (want == refused) {
			t.Errorf("%s: got %d, %v; want %d", etag, got, err, want)
		}
	}
}

func FuzzContinuation(f *testing.F) {
	f.Add([]byte("depot\x01"), []byte("row\x00"))
	f.Add([]byte("1!AA"), []byte(""))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if position, err := ParsePosition(a, b); err == nil {
			partition, _ := ParseToken(a)
			if !bytes.Equal(keys.Boundary(position), partition) {
				t.Errorf("%q reaches out of its partition key", a)
			}
		}
		want := keys.AppendRow(keys.AppendEscaped(nil, a), b)
		partition, row := keys.Split(want)
		if got, err := ParsePosition(AppendToken(nil, partition), AppendToken(nil, row)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%q came back as %q, %v", want, got, err)
		}
	})
}
