package load

import (
	"context"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"

	"strake/internal/chaos/history"
)

// These join a blob's name to what makes it another object: a version's ID, or its return.
const (
	versionMark   = "#"
	undeletedMark = "!undeleted"
)

// useProtection leaves a previous version, or a blob that has been deleted and undeleted, as the
// only thing that refers to some bytes. Each is recorded as an object of its own, written once.
func (t *task) useProtection() {
	value, size := t.freshValue(), t.blobSize()
	var put blockblob.UploadResponse
	write := history.Op{Verb: history.Write, Steps: []history.Step{{Put: value}}, Large: size > smallBlobBytes}
	uploaded := t.attempt(write, func(ctx context.Context, f *frontend) (_ []history.Item, err error) {
		put, err = t.blockBlob(f).Upload(ctx, body(content(value, size)), &blockblob.UploadOptions{Metadata: metadata(value)})
		return nil, err
	})
	if uploaded.Outcome != history.OK {
		return
	}
	if t.Protection.Versioning { // An answer without an ID makes an object that is not found.
		uploaded.Object += versionMark + orZero(put.VersionID)
		t.Recorder.Op(uploaded)
		t.on(uploaded.Object).keep()
	}
	if t.writeBlob(history.Step{Delete: true}, "", 0).Outcome != history.OK {
		return
	}
	if t.getBlob(); !t.Protection.Versioning {
		back := t.on(t.object + undeletedMark)
		back.keep()
		back.attempt(history.Op{Verb: history.Write, Steps: write.Steps}, func(ctx context.Context, f *frontend) ([]history.Item, error) {
			_, err := t.blockBlob(f).Undelete(ctx, nil)
			return nil, err
		})
	}
	t.on(t.anyKeepsake()).getBlob()
}
