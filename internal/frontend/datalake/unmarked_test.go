package datalake

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func (w *world) has(want ...string) {
	w.Helper()
	if got := w.names(""); !slices.Equal(got, want) {
		w.Fatalf("the blobs are %q, want %q", got, want)
	}
}

func TestADirectoryStaysOneWhenItsMetadataIsSet(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT dir/a?resource=file", "")
		for want, headers := range map[string][]string{
			"hdi_isfolder=dHJ1ZQ==":               nil,
			"a=MQ==,hdi_isfolder=dHJ1ZQ==":        {"x-ms-meta-a", "1"},
			"hdi_isfolder=dHJ1ZQ==,z=MQ==":        {"x-ms-meta-z", "1"},
			"a=MQ==,hdi_isfolder=dHJ1ZQ==,z=MQ==": {"x-ms-meta-a", "1", "x-ms-meta-z", "1"},
		} {
			w.expect(http.StatusOK, "PUT dir?comp=metadata", "", headers...)
			if got := w.expect(http.StatusOK, "HEAD dir?action=getStatus", "").Get(propertiesHeader); !strings.EqualFold(got, want) {
				w.Errorf("got %s, want %s", got, want)
			}
		}
		w.expect(http.StatusOK, "PUT dir/a?comp=metadata", "", "x-ms-meta-a", "1")
		w.expect(http.StatusCreated, "PUT new", "", from("dir")...)
		w.has("new/", "new/a")

		w.expect(http.StatusOK, "PUT new?comp=metadata", "", markHeader.Name, "false")
		w.has("new", "new/a")
	})
}

func TestAFileWithPathsBeneathItIsNotTakenForThem(t *testing.T) {
	for name, unmark := range map[string]func(*world){
		"Put Blob": func(w *world) { w.putBlob("dir", "") },
		"Copy Blob": func(w *world) {
			w.expect(http.StatusAccepted, "PUT dir", "", "x-ms-copy-source", "http://localhost/"+w.lake.Account+"/lake/dir/a")
		},
		"Put Block List": func(w *world) { w.expect(http.StatusCreated, "PUT dir?comp=blocklist", "<BlockList/>") },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.expect(http.StatusCreated, "PUT dir/a?resource=file", "")
				unmark(w)
				w.expect(http.StatusConflict, "PUT new", "", from("dir")...)
				w.expect(http.StatusConflict, "DELETE dir?recursive=true", "")
				w.has("dir", "dir/a")

				w.expect(http.StatusOK, "DELETE dir?recursive=false", "")
				w.has("dir/a")
				w.expect(http.StatusOK, "DELETE dir?recursive=true", "")
				w.has()
			})
		})
	}
}

// The walk is held up ahead of each of its commands in turn.
func TestAPutBlobOverAMarkNeverMakesAWalkLeaveItsFiles(t *testing.T) {
	for line, headers := range map[string][]string{"PUT new": from("dir"), "DELETE dir?recursive=true": nil} {
		for step := range int64(40) {
			inWorld(t, func(w *world) {
				w.expect(http.StatusCreated, "PUT dir/a?resource=file", "")
				var commands atomic.Int64
				w.intercept(func(string) error {
					if commands.Add(1) == step+1 {
						time.Sleep(3 * time.Second)
					}
					return nil
				})
				var walk sync.WaitGroup
				var walked answer
				walk.Go(func() { walked = w.send(line, "", headers...) })
				time.Sleep(time.Second)
				put := w.send("PUT dir", "file", "x-ms-blob-type", "BlockBlob")
				walk.Wait()
				names := w.names("")
				if walked.succeeded() == slices.Contains(names, "dir/a") || put.succeeded() != slices.Contains(names, "dir") {
					w.Errorf("held up at step %d, %s got %d and Put Blob %d, and the blobs are %q", step, line, walked.status, put.status, names)
				}
			})
		}
	}
}

// JavaScript's Blob SDK accepts JSON, and takes only 202 for a success and only BlobNotFound for a missing blob.
func TestDeleteBlobIsAnsweredAsSuchWhateverItAccepts(t *testing.T) {
	inWorld(t, func(w *world) {
		const json = "application/json"
		w.expect(http.StatusCreated, "PUT dir/a?resource=file", "")
		w.fill("plain", "prefix/blob")
		w.expect(http.StatusAccepted, "DELETE plain", "", "Accept", json)
		for _, name := range []string{"missing", "prefix"} {
			if code := w.expect(http.StatusNotFound, "DELETE "+name, "", "Accept", json).Get("x-ms-error-code"); code != "BlobNotFound" {
				w.Errorf("the delete of %s gets %s", name, code)
			}
		}
		w.expect(http.StatusConflict, "DELETE dir?paginated=false", "", "Accept", json)
		w.expect(http.StatusAccepted, "DELETE dir", "", "Accept", json) // As a tool does that empties a container.
		w.expect(http.StatusOK, "DELETE /dir/a?paginated=false", "", "Accept", json)
		w.has("prefix/blob")
	})
}

func TestADataLakeSDKsPlainDeleteIsAnsweredInItsOwnTerms(t *testing.T) {
	inWorld(t, func(w *world) {
		java := []string{"User-Agent", "azsdk-java-azure-storage-file-datalake/12.14.0"}
		w.expect(http.StatusCreated, "PUT /dir/a?resource=file", "")
		w.expect(http.StatusConflict, "DELETE dir", "", java...)
		w.expect(http.StatusOK, "DELETE /dir/a", "", java...)
		w.has("dir/")
	})
}

func TestTheHolderOfALeaseOnUncommittedBlocksMayCreateTheFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT a?comp=block&blockid=AAAA", "x")
		w.expect(http.StatusCreated, "PUT a?comp=lease", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "-1", "x-ms-proposed-lease-id", someLease)
		w.expect(http.StatusPreconditionFailed, "PUT a?resource=file", "")
		w.expect(http.StatusPreconditionFailed, "PUT dir/b?resource=file", "", "x-ms-lease-id", someLease)
		w.expect(http.StatusCreated, "PUT a?resource=file", "", "x-ms-lease-id", someLease)
		w.has("a")
	})
}

func TestADirectorysRenameOntoALeaseOnUncommittedBlocksIsRefusedAtOnce(t *testing.T) {
	for _, leased := range []string{"to", "to/b", "to/sub", "to/sub/c"} {
		for _, there := range []string{"", "to/other", "to/sub/other"} {
			t.Run(leased+" beside "+there, func(t *testing.T) {
				inWorld(t, func(w *world) {
					for _, name := range []string{"from/a", "from/b", "from/sub/c"} {
						w.expect(http.StatusCreated, "PUT "+name+"?resource=file", "")
					}
					if there != "" {
						w.expect(http.StatusCreated, "PUT "+there, "x", "x-ms-blob-type", "BlockBlob")
					}
					for _, name := range []string{leased, "to/aside"} {
						w.expect(http.StatusCreated, "PUT "+name+"?comp=block&blockid=AAAA", "x")
						w.expect(http.StatusCreated, "PUT "+name+"?comp=lease", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "-1", "x-ms-proposed-lease-id", someLease)
					}
					w.expect(http.StatusPreconditionFailed, "PUT to", "", from("from")...)
					w.expect(http.StatusOK, "HEAD from/a", "")
					w.expect(http.StatusNotFound, "HEAD to/a", "")
					w.expect(http.StatusOK, "PUT "+leased+"?comp=lease", "", "x-ms-lease-action", "release", "x-ms-lease-id", someLease)
					w.expect(http.StatusCreated, "PUT to", "", from("from")...)
					w.expect(http.StatusOK, "HEAD to/sub/c", "")
				})
			})
		}
	}
}
