package datalake

import (
	"net/http"
	"testing"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/test/must"
)

// JavaScript's SDK sends these requests for a file under "/". Those without a Data Lake form go to the Blob API.
func TestAPathMayStartWithASlash(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT /dir/note?resource=file", "")
		w.has("dir/", "dir/note")
		w.expect(http.StatusOK, "HEAD /dir/note", "")
		w.expect(http.StatusAccepted, "PATCH /dir/note?action=append&position=0&flush=true", "pears")
		w.expect(http.StatusOK, "PUT /dir/note?comp=metadata", "", "x-ms-meta-kind", "fruit")
		for _, path := range []string{"dir/note", "/dir/note", "/%2Fdir/note"} {
			if got := w.expect(http.StatusOK, "GET "+path, ""); got.body != "pears" || got.Get("x-ms-meta-kind") != "fruit" {
				w.Errorf("%s has %q and %v", path, got.body, got.Header)
			}
		}
		w.expect(http.StatusCreated, "PUT /other", "", from("/dir")...)
		w.has("other/", "other/note")
		w.expect(http.StatusOK, "DELETE /other?recursive=true", "")
		w.has()
	})
}

func TestASlashNeverLeadsFromOneBlobToAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		put := func(name, content string) {
			w.expect(http.StatusCreated, "PUT "+name, content, "x-ms-blob-type", "BlockBlob")
		}
		put("a", "")
		w.expect(http.StatusNotFound, "GET /a", "") // The Blob API's own blobs have one name each.
		put("/a", "slashed")
		w.expect(http.StatusBadRequest, "DELETE /a?recursive=false", "")
		w.has("/a", "a")

		w.expect(http.StatusAccepted, "DELETE a", "")
		w.expect(http.StatusCreated, "PUT b", "", from("/a")...) // What has only that name can be reached by it.
		w.has("b")

		w.expect(http.StatusCreated, "PUT file?resource=file", "")
		w.expect(http.StatusNotFound, "DELETE /file", "")
		w.permitOnly("/file", "rwd")
		w.expect(http.StatusNotFound, "GET /file", "")
		w.expect(http.StatusNotFound, "DELETE /file?recursive=false", "")
		w.has("b", "file")
	})
}

func TestARenamesSourceMayStartWithTheAccount(t *testing.T) {
	inWorld(t, func(w *world) {
		account := w.lake.Account
		w.putBlob("a", "x")
		w.expect(http.StatusCreated, "PUT b", "", renameSourceHeader, "/"+account+"/lake/a")
		w.has("b")

		// JavaScript's SDK also leaves the account out of the destination.
		if got := w.sendTo("/lake/", "PUT c", "", renameSourceHeader, "/"+account+"/lake/b"); got.status != http.StatusCreated {
			w.Fatalf("got %d %s", got.status, got.body)
		}
		w.has("c")

		namesake := w.lake
		namesake.Name = account
		must.Get(namesake.Create(w.Context(), nil, access.Private))
		w.expect(http.StatusBadRequest, "PUT d", "", renameSourceHeader, "/"+account+"/lake/c")
		w.has("c")
	})
}

func TestHeadersThatAskForNothingAreNoFeature(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT a?resource=file", "", "x-ms-permissions", "0777", "x-ms-umask", "0000",
			"x-ms-owner", "$superuser", "x-ms-expiry-option", "NeverExpire", "x-ms-encryption-algorithm", "AES256")
		w.expect(http.StatusBadRequest, "PUT b?resource=file", "", "x-ms-permissions", "0700")
		w.expect(http.StatusBadRequest, "PUT b?resource=file", "", propertiesHeader, "port=TWFsbcO2") // Malmö.
		w.has("a")
	})
}

// A Blob client may accept JSON too. It must lose only what it has named.
func TestADeleteThatMayBeTheBlobAPIsTakesNoBlobOfAnotherName(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT a", "the only copy", "x-ms-blob-type", "BlockBlob")
		w.expect(http.StatusCreated, "PUT file?resource=file", "")
		for _, path := range []string{"/a", "/file"} {
			w.expect(http.StatusNotFound, "DELETE "+path, "", "Accept", "application/json")
		}
		w.has("a", "file")
	})
}

func TestNoBlobThatOnlyTheBlobAPIHasWrittenAnswersToAnotherName(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT file?resource=file", "")
		w.expect(http.StatusAccepted, "PATCH file?action=append&position=0&flush=true", "x")
		w.expect(http.StatusCreated, "PUT empty", "", "x-ms-blob-type", "BlockBlob")
		w.expect(http.StatusOK, "PUT empty?comp=properties", "", "x-ms-blob-content-type", "text/plain")
		w.expect(http.StatusCreated, "PUT list?comp=blocklist", "<BlockList></BlockList>")
		for _, name := range []string{"copy", "file"} {
			w.expect(http.StatusAccepted, "PUT "+name, "", "x-ms-copy-source", "http://localhost/"+w.lake.Account+"/lake/file")
		}
		for _, name := range []string{"/empty", "/list", "/copy"} {
			w.expect(http.StatusNotFound, "GET "+name, "")
			w.expect(http.StatusNotFound, "DELETE "+name, "", "Accept", "application/json")
		}
		w.expect(http.StatusAccepted, "PATCH empty?action=append&position=0&flush=true", "x")
		w.expect(http.StatusCreated, "PUT moved", "", from("copy")...)
		for _, name := range []string{"/empty", "/moved", "/file"} {
			w.expect(http.StatusOK, "GET "+name, "")
		}
	})
}

func TestAnEmptyFileThatIsGivenAnMD5KeepsItsOtherName(t *testing.T) {
	const sum = "1B2M2Y8AsgTpgAmY7PhCfg=="
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT set?resource=file", "")
		w.expect(http.StatusOK, "PUT /set?comp=properties", "", "x-ms-blob-content-md5", sum)
		w.expect(http.StatusOK, "GET /set", "")
		w.expect(http.StatusCreated, "PUT flushed", "", "x-ms-blob-type", "BlockBlob")
		w.expect(http.StatusOK, "PATCH flushed?action=flush&position=0", "", "x-ms-content-md5", sum)
		w.expect(http.StatusOK, "GET /flushed", "")
	})
}

// Before format 8 no blob said which API had written it.
func TestABlobWithoutTheMarkAnswersToNoOtherNameUntilItIsFlushed(t *testing.T) {
	for name, p := range map[string]blob.Properties{
		"an empty block list":            {},
		"a copy of a flushed file":       {Blocks: 1},
		"such a copy that format 8 made": {Blocks: 1, File: true, NoFile: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				p.Type = blob.BlockBlob
				must.Get(blob.Ref{Container: w.lake, Name: "a"}.Copy(w.Context(), p, nil, blob.Conditions{}))
				w.expect(http.StatusNotFound, "GET /a", "")
				w.expect(http.StatusNotFound, "PUT /a?comp=metadata", "")
				w.expect(http.StatusOK, "GET a", "")
				w.expect(http.StatusOK, "PATCH /a?action=flush&position=0", "")
				w.expect(http.StatusOK, "GET /a", "")
			})
		})
	}
}

func TestNoFileIsStoredOnlyWhileFrontendsOfFormat8MayNeedIt(t *testing.T) {
	for _, version := range []format.Version{format.V8, format.V9} {
		gate := format.NewGate(version)
		inWorldAt(t, gate, func(w *world) {
			w.store.Format = gate
			w.expect(http.StatusCreated, "PUT file?resource=file", "")
			w.expect(http.StatusAccepted, "PATCH file?action=append&position=0&flush=true", "x")
			w.expect(http.StatusCreated, "PUT empty", "", "x-ms-blob-type", "BlockBlob")
			w.expect(http.StatusCreated, "PUT list?comp=blocklist", "<BlockList></BlockList>")
			w.expect(http.StatusAccepted, "PUT copy", "", "x-ms-copy-source", "http://localhost/"+w.lake.Account+"/lake/file")
			for _, name := range []string{"empty", "list", "copy"} {
				if got := must.Get(lookUp(w.Context(), blob.Ref{Container: w.lake, Name: name})); got.File || got.NoFile != (version == format.V8) {
					w.Errorf("at format %d, %s has File %t and NoFile %t", version, name, got.File, got.NoFile)
				}
			}
		})
	}
}
