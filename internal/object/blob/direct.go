package blob

import (
	"context"
	"os"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// DirectBodies has front-ends store the bodies of block blobs themselves, and send
// the owner a span, which then precedes the arguments of every command.
var DirectBodies = os.Getenv("STRAKE_BLOB_BODIES") == "direct"

// directReads has the owner only say where a body is, however short.
var directReads = os.Getenv("STRAKE_BLOB_READS") == "direct"

// StoreBody is the front-end's writer. It must be set if DirectBodies is.
var StoreBody func(ctx context.Context, body []byte) (stream.Span, error)

func storeAhead(ctx context.Context, command *partition.Command, request *partition.Request) (err error) {
	var span stream.Span
	if len(request.Body) > maxInlineBytes && (command == putCommand || command == uploadCommand || command == putBlockCommand) {
		if span, err = StoreBody(ctx, request.Body); err != nil {
			return rpc.Errorf(rpc.Unavailable, "storing a body: %v", err)
		}
		request.Body = nil
	}
	request.Args = append(span.AppendTo(nil), request.Args...)
	return nil
}

func takeStored(request *partition.Request) stream.Span {
	r := wire.NewReader(request.Args)
	span := stream.ReadSpan(&r)
	request.Args = r.Rest()
	return span
}
