package blob

import (
	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// This file has what the Data Lake API, which is another way to reach the same blobs, needs of this one.

// WriteOptions are what the headers of a write ask for.
type WriteOptions struct {
	Target, Source blob.Conditions
	Headers        blob.Headers
	Metadata       []byte
}

// ParseWrite reads the headers of a request that changes a blob.
func ParseWrite(r *rest.Request, grant auth.Grant, ref blob.Ref) (WriteOptions, error) {
	c := &call{r: r, grant: grant, ref: ref}
	options := WriteOptions{
		Target: c.writeConditions(), Source: c.conditionsIn(&sourceConditions), Headers: c.blobHeaders(), Metadata: c.metadata(),
	}
	if options.Source.IfTags != "" { // Testing tags needs a permission of its own, on the source.
		c.rejectHeader(sourceConditions.tags)
	}
	return options, c.invalid
}

// PayloadLength is how many bytes a request whose body has been accepted brought, less any framing.
func PayloadLength(r *rest.Request) int64 {
	if c := (&call{r: r}); c.structured() {
		return c.number("x-ms-structured-content-length").Value
	}
	return r.ContentLength
}
