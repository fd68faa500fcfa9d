package frontend

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/test/must"
)

// Its pieces are as many as those of a terabyte, and each has 64 bytes.
func TestABlobOfVeryManyPiecesIsCopiedAndDownloaded(t *testing.T) {
	const blocks, piecesInEach, pieceBytes = 300, 1000, 64
	atSite(t, func(s *site) {
		block, signature := noise(piecesInEach*pieceBytes), s.accountSignature(0)
		ref := blob.Ref{Container: blob.Container{Catalog: catalog.New(catalog.Containers, s), Account: "acme", Name: "box"}, Name: "large"}
		for at := 0; at < len(block); at += pieceBytes {
			must.Succeed(s, ref.Upload(s.Context, "upload", int64(at), bytes.Clone(block[at:at+pieceBytes])))
		}
		must.Succeed(s, ref.PutBlock(s.Context(), []byte("id"), blob.Body{UploadID: "upload", Uploaded: int64(len(block))}, blob.Conditions{}))
		entry := "<Latest>" + base64.StdEncoding.EncodeToString([]byte("id")) + "</Latest>"
		s.expect(http.StatusCreated, "PUT "+blobURL+"box/large?comp=blocklist&"+signature, "<BlockList>"+strings.Repeat(entry, blocks)+"</BlockList>")
		s.expect(http.StatusAccepted, "PUT "+blobURL+"box/twin?"+signature, "", "x-ms-copy-source", blobURL+"box/large?"+signature)

		answer := must.Get(s.stale.Get(blobURL + "box/twin?" + signature))
		defer answer.Body.Close()
		if got, err := io.ReadAll(answer.Body); !bytes.Equal(got, bytes.Repeat(block, blocks)) {
			s.Errorf("the copy came with %s, and %d bytes that are not the original's: %v", answer.Status, len(got), err)
		}
		ref.Name = "twin"
		if list := must.Get(ref.BlockList(s.Context(), 0, blob.Committed, blob.Conditions{})); len(list.Committed) != blocks {
			s.Errorf("the copy has %d blocks", len(list.Committed))
		}
	})
}
