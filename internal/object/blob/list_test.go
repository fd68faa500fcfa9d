package blob

import (
	"fmt"
	"testing"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/test/must"
)

func BenchmarkListAHundred(b *testing.B) {
	const blobs = 100
	container := Container{Catalog: catalog.New(catalog.Containers, objecttest.NewStore()), Account: "account", Name: "scans"}
	must.Get(container.Create(b.Context(), nil, access.Private))
	for i := range blobs {
		creation := Creation{Type: BlockBlob, Attributes: Attributes{Headers: Headers{ContentType: "application/pdf"}}}
		must.Get(Ref{Container: container, Name: fmt.Sprint("depot/", i)}.Put(b.Context(), &creation))
	}
	b.ReportAllocs()
	for b.Loop() {
		l := Listing{Limit: blobs}
		if must.Get(container.List(b.Context(), &l, func(*Entry) {})); l.Limit != 0 {
			b.Fatalf("%d blobs were not listed", l.Limit)
		}
	}
}
