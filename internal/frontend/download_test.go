package frontend

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/test/must"
)

// moveBlobs gives every blob other extents, as the collector might, and deletes those that they had.
func (s *site) moveBlobs() {
	const by = 1 << 20
	must.Succeed(s.T, s.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
		for i := range row.Spans {
			row.Spans[i].Extent += by
		}
		return key, row, nil
	}))
	s.blobsMovedBy.Add(by)
}

// A download's extents are deleted under it only if its front-end has stalled for longer than a hold lasts.
func TestADownloadWhoseExtentsAreGoneGoesOnOnlyWithTheSameContent(t *testing.T) {
	content := noise(8 << 20)
	for name, tc := range map[string]struct {
		meanwhile func(*site)
		ends      bool
	}{
		"the blob is moved": {(*site).moveBlobs, true},
		"it is lost":        {func(s *site) { s.blobsMovedBy.Add(1 << 20) }, false},
		"it is overwritten": {func(s *site) {
			must.Get(s.box(s.changer).NewBlockBlobClient("large").UploadBuffer(s.Context(), make([]byte, len(content)), nil))
			s.moveBlobs()
		}, false},
	} {
		atSite(t, func(s *site) {
			must.Get(s.box(s.changer).NewBlockBlobClient("large").UploadBuffer(s.Context(), content, nil))
			body := must.Get(s.box(s.stale).NewBlobClient("large").DownloadStream(s.Context(), nil)).Body
			defer body.Close()
			var got bytes.Buffer
			must.Get(io.CopyN(&got, body, 1<<20+1))
			tc.meanwhile(s)
			_, err := io.Copy(&got, body)
			if ended := err == nil && got.Len() == len(content); ended != tc.ends || !bytes.HasPrefix(content, got.Bytes()) {
				s.Errorf("%s: after %d bytes it gave %v, and they are right: %t", name, got.Len(), err, bytes.HasPrefix(content, got.Bytes()))
			}
		})
	}
}

func TestASmallReadIsAnsweredInTimeHoweverItIsFetched(t *testing.T) {
	atSite(t, func(s *site) {
		log := blobURL + "box/log?" + s.accountSignature(0)
		s.expect(http.StatusCreated, "PUT "+log, "", "x-ms-blob-type", "AppendBlob")
		for range 20 {
			s.expect(http.StatusCreated, "PUT "+log+"&comp=appendblock", string(noise(500)))
		}
		s.beforeStaleSends.Store(new(func(request partition.Request) {
			if bytes.HasSuffix(request.Key, []byte("/log")) {
				time.Sleep(6 * time.Second)
			}
		}))
		s.extentsHang.Store(true)
		for _, request := range [][]string{
			{"GET " + log},
			{"GET " + log, "x-ms-range", "bytes=0-9999", "x-ms-range-get-content-md5", "true"},
			{"GET " + log, "x-ms-structured-body", "XSM/1.0; properties=crc64"},
			{"PUT " + blobURL + "box/a?comp=block&blockid=AAAA&" + s.accountSignature(0), "x-ms-copy-source", log},
		} {
			began := time.Now()
			s.expect(http.StatusServiceUnavailable, request[0], "", request[1:]...)
			if took := time.Since(began); took > limits.AnswerTime {
				s.Errorf("%v took %v", request, took)
			}
		}
	})
}

func TestNotModifiedHasTheCacheControlOfTheBlob(t *testing.T) {
	atSite(t, func(s *site) {
		const value = "private, max-age=60"
		address := blobURL + "box/a?"
		written, _ := s.expect(http.StatusCreated, "PUT "+address+s.accountSignature(0), "", "x-ms-blob-type", "BlockBlob", "x-ms-blob-cache-control", value)
		overriding := signatureBy(s.acme.Keys[1], "r\n\n2100-01-01\n/blob/acme/box\n\n\n\n2020-01-01\nc\n\nno-cache\n\n\n\n", "sp=r&se=2100-01-01&sr=c&sv=2020-01-01&rscc=no-cache")
		for signature, want := range map[string]string{s.accountSignature(0): value, overriding: "no-cache"} {
			for _, method := range []string{"GET ", "HEAD "} {
				if got, _ := s.expect(http.StatusNotModified, method+address+signature, "", "If-None-Match", written.Get("ETag")); got.Get("Cache-Control") != want || got.Get("ETag") != written.Get("ETag") {
					s.Errorf("%s gave %v, want %q", method, got, want)
				}
			}
		}
	})
}

func TestASmallReadIsRightHoweverMuchOfItThisNodeHasCached(t *testing.T) {
	const pieces = 10 // An owner does not serve so many.
	for name, tc := range map[string]struct {
		pieceBytes  int
		cachedReads int64
		extentsHang bool
		status      int
	}{
		"all of it, and no other replica answers": {5000, pieces, true, http.StatusOK},
		"none of it": {5000, 0, false, http.StatusOK},
		"its start":  {5000, pieces / 2, false, http.StatusOK},
		"its start, and no other replica answers": {5000, pieces / 2, true, http.StatusServiceUnavailable},
		"all of it, but too much for a loop":      {40_000, pieces, true, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				log, content := blobURL+"box/log?"+s.accountSignature(0), noise(pieces*tc.pieceBytes)
				s.expect(http.StatusCreated, "PUT "+log, "", "x-ms-blob-type", "AppendBlob")
				for piece := range slices.Chunk(content, tc.pieceBytes) {
					s.expect(http.StatusCreated, "PUT "+log+"&comp=appendblock", string(piece))
				}
				s.cachedReads.Store(tc.cachedReads)
				s.extentsHang.Store(tc.extentsHang)
				if _, got := s.expect(tc.status, "GET "+log, ""); tc.status == http.StatusOK && got != string(content) {
					s.Errorf("it gave %d bytes that are not the blob's %d", len(got), len(content))
				}
			})
		})
	}
}
