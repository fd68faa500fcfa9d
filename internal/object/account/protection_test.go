package account

import (
	"testing"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/test/must"
)

func TestAnImportedProtectionShutsOutOlderCopies(t *testing.T) {
	store, g := newRegistry()
	ctx, restored := t.Context(), Development()
	old := must.Get(Load(ctx, store, Snapshot{}))
	scans := blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: restored.Name, Name: "scans", Protections: old}
	must.Get(scans.Create(ctx, nil, access.Private))
	ref := blob.Ref{Container: scans, Name: "b"}
	must.Get(ref.Put(ctx, &blob.Creation{}))

	restored.Protection.KeepBlobs = MaxKeep
	must.Succeed(t, g.Import(ctx, restored, nil, "restore"))
	expect(t, ref.Delete(ctx, &blob.Deletion{}), ErrOutdated.Error())
	expect(t, scans.Delete(ctx, blob.Conditions{}), ErrOutdated.Error())
}
