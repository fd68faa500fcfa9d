package frontend

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/test/must"
)

// trickle passes on 8 KiB a second, until ctx ends.
type trickle struct {
	ctx  context.Context
	from io.Reader
}

func (t trickle) Read(b []byte) (int, error) {
	const bytesPerSecond = 8 << 10
	n, err := t.from.Read(b[:min(len(b), bytesPerSecond)])
	if err == nil {
		err = wait.Sleep(t.ctx, time.Duration(n)*time.Second/bytesPerSecond)
	}
	return n, err
}

// withMemory replaces the front-end that requests go to.
func (s *site) withMemory(bytes int64) {
	s.memoryBytes = bytes
	s.stale = s.serve(staleRouter{s})
}

// slowly sends "METHOD URL" over a slow link, and copies the answer's body to w.
func (s *site) slowly(ctx context.Context, line string, body []byte, w io.Writer) error {
	method, target, _ := strings.Cut(line, " ")
	request := must.Get(http.NewRequestWithContext(ctx, method, target, nil))
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(trickle{ctx, bytes.NewReader(body)}), int64(len(body))
		request.Header.Set("x-ms-blob-type", "BlockBlob")
	}
	response, err := s.stale.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("got %s", response.Status)
	}
	_, err = io.Copy(w, trickle{ctx, response.Body})
	return err
}

func noise(n int) []byte {
	b := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{}).Read(b))
	return b
}

func TestThousandsOfSlowClientsDelayNoSmallRequestOfTheirAccount(t *testing.T) {
	const clients = 2000
	large := noise(24 << 20)
	for name, slow := range map[string]struct {
		line      string
		body      []byte
		mayRefuse bool
	}{
		"uploads":   {line: "PUT " + blobURL + "box/upload?", body: large},
		"downloads": {line: "GET " + blobURL + "box/large?"},
		"pages":     {line: "GET " + tableURL + "rows()?", mayRefuse: true},
		"batches":   {line: "POST " + tableURL + "$batch?", body: large[:3<<20], mayRefuse: true},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.withMemory(448 << 20)
				signature, row := s.accountSignature(0), `{"V":"`+strings.Repeat("x", 20<<10)+`"}`
				s.expect(http.StatusCreated, "PUT "+blobURL+"box/large?"+signature, string(large[:8<<20]), asBlock...)
				for i := range 40 {
					s.expect(http.StatusNoContent, fmt.Sprintf("PUT %srows(PartitionKey='p',RowKey='%d')?%s", tableURL, i, signature), row, asJSON...)
				}

				ctx, stop := context.WithCancel(s.Context())
				var crowd sync.WaitGroup
				var failed atomic.Int32
				for range clients {
					crowd.Go(func() {
						if s.slowly(ctx, slow.line+signature, slow.body, io.Discard) != nil && ctx.Err() == nil {
							failed.Add(1)
						}
					})
					time.Sleep(time.Millisecond)
				}
				promptly := func(status int, line, body string, headers ...string) {
					began := time.Now()
					s.expect(status, line+signature, body, headers...)
					if took := time.Since(began); took > 10*time.Millisecond {
						s.Errorf("%s took %s", line, took)
					}
				}
				for range 12 {
					time.Sleep(time.Second)
					for _, size := range []int{20 << 10, 256 << 10} {
						promptly(http.StatusCreated, "PUT "+blobURL+"box/small?", string(large[:size]), asBlock...)
						promptly(http.StatusOK, "GET "+blobURL+"box/small?", "")
					}
					promptly(http.StatusNoContent, "PUT "+tableURL+"rows(PartitionKey='p',RowKey='0')?", row, asJSON...)
					promptly(http.StatusOK, "GET "+tableURL+"rows(PartitionKey='p',RowKey='0')?", "")
					promptly(http.StatusOK, "GET "+tableURL+"rows()?$top=3&", "")
					promptly(http.StatusCreated, "POST "+queueURL+"jobs/messages?", "<QueueMessage><MessageText>"+row+"</MessageText></QueueMessage>")
					promptly(http.StatusOK, "GET "+queueURL+"jobs/messages?numofmessages=32&", "")
				}
				if failed.Load() > 0 && !slow.mayRefuse {
					s.Errorf("%d of the slow transfers failed", failed.Load())
				}
				stop()
				crowd.Wait()
			})
		})
	}
}

func TestMoreSlowTransfersThanThereArePlacesLeaveSomeToSmallRequests(t *testing.T) {
	large := noise(2 << 20)
	for method, body := range map[string][]byte{"PUT": large, "GET": nil} {
		t.Run(method, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.withMemory(64 << 20)
				signature := s.accountSignature(0)
				s.expect(http.StatusCreated, "PUT "+blobURL+"box/large?"+signature, string(large), asBlock...)

				ctx, stop := context.WithCancel(s.Context())
				var crowd sync.WaitGroup
				var refused atomic.Int32
				for ; refused.Load() < 100; time.Sleep(time.Millisecond) {
					crowd.Go(func() {
						if s.slowly(ctx, method+" "+blobURL+"box/large?"+signature, body, io.Discard) != nil {
							refused.Add(1)
						}
					})
				}
				defer crowd.Wait()
				defer stop()
				s.expect(http.StatusCreated, "PUT "+blobURL+"box/small?"+signature, "content", asBlock...)
				s.expect(http.StatusOK, "GET "+blobURL+"box/small?"+signature, "")
			})
		})
	}
}

func TestSlowTransfersOfMoreThanTheMemoryAllFinishWithTheRightBytes(t *testing.T) {
	atSite(t, func(s *site) {
		all := noise(2 << 20)
		var crowd sync.WaitGroup
		for i := range 60 {
			crowd.Go(func() {
				target, sent := fmt.Sprint(blobURL, "box/", i, "?", s.accountSignature(0)), all[i:1<<20+i*1001+1]
				var got bytes.Buffer
				err := s.slowly(s.Context(), "PUT "+target, sent, io.Discard)
				if err == nil {
					err = s.slowly(s.Context(), "GET "+target, nil, &got)
				}
				if err != nil || !bytes.Equal(got.Bytes(), sent) {
					s.Errorf("blob %d: sent %d bytes and got %d: %v", i, len(sent), got.Len(), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		crowd.Wait()
	})
}

func TestBatchesAreCountedWithTheirCopies(t *testing.T) {
	atSite(t, func(s *site) {
		const memoryBytes = 192 << 20
		s.withMemory(memoryBytes)
		var mu sync.Mutex
		var sending, most int
		note := func(bytes int) {
			mu.Lock()
			defer mu.Unlock()
			sending += bytes
			most = max(most, sending)
		}
		s.beforeStaleSends.Store(new(func(request partition.Request) {
			if request.Size() <= partition.SmallRequestBytes {
				return
			}
			note(request.Size())
			time.Sleep(100 * time.Millisecond)
			note(-request.Size())
		}))
		batch := largeBatch()
		var crowd sync.WaitGroup
		for range 12 {
			crowd.Go(func() {
				s.expect(http.StatusAccepted, "POST "+tableURL+"$batch?"+s.accountSignature(0), batch, "Content-Type", "multipart/mixed; boundary=b")
			})
		}
		crowd.Wait()
		if most < len(batch)/2 || 3*most > memoryBytes/4 {
			s.Errorf("batches of %d bytes in all were on their way to the owner at once", most)
		}
	})
}

// crawl passes on its first bytes at once, and then 5 kB a second.
type crawl struct {
	ctx   context.Context
	from  io.Reader
	quick int
}

func (c *crawl) Read(b []byte) (int, error) {
	if c.quick > 0 {
		n, err := c.from.Read(b[:min(len(b), c.quick)])
		c.quick -= n
		return n, err
	}
	if err := wait.Sleep(c.ctx, time.Second); err != nil {
		return 0, err
	}
	return c.from.Read(b[:min(len(b), 5000)])
}

// stream sends a body as it is read, and returns the status, or zero if there is no answer.
func (s *site) stream(ctx context.Context, method, target string, body io.Reader, length int) (status int) {
	request := must.Get(http.NewRequestWithContext(ctx, method, target, body))
	request.ContentLength = int64(length)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("x-ms-blob-type", "BlockBlob")
	response, err := s.stale.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestUploadsThatBeginTogetherAndThenCrawlShutOutNoOther(t *testing.T) {
	large := noise(4 << 20)
	for _, quick := range []int{8000, 100_000} {
		atSite(t, func(s *site) {
			s.withMemory(128 << 20)
			signature := s.accountSignature(0)
			ctx, stop := context.WithCancel(s.Context())
			var crowd sync.WaitGroup
			defer crowd.Wait()
			defer stop()
			for i := range 200 {
				crowd.Go(func() {
					s.stream(ctx, http.MethodPut, fmt.Sprint(blobURL, "box/", i, "?", signature), &crawl{ctx, bytes.NewReader(large), quick}, len(large))
				})
			}
			for range 10 {
				time.Sleep(2 * time.Second)
				began := time.Now()
				s.expect(http.StatusCreated, "PUT "+blobURL+"box/other?"+signature, string(large[:1<<20]), asBlock...)
				if took := time.Since(began); took > 3*time.Second {
					s.Errorf("beside uploads that crawl after %d bytes, another took %s", quick, took)
				}
			}
		})
	}
}

// stall is an empty part of a body, which takes that long.
type stall time.Duration

func (s stall) Read([]byte) (int, error) {
	time.Sleep(time.Duration(s))
	return 0, io.EOF
}

func TestASmallBodyThatStallsIsStillStored(t *testing.T) {
	atSite(t, func(s *site) {
		signature := s.accountSignature(0)
		for _, size := range []int{100, 8000, 16 << 10, 20 << 10} {
			text := strings.Repeat("x", size)
			for _, w := range []struct{ method, target, body string }{
				{"PUT", blobURL + "box/small?", text},
				{"PUT", tableURL + "rows(PartitionKey='p',RowKey='0')?", `{"V":"` + text + `"}`},
				{"POST", queueURL + "jobs/messages?", "<QueueMessage><MessageText>" + text + "</MessageText></QueueMessage>"},
			} {
				body := io.MultiReader(strings.NewReader(w.body[:50]), stall(13*time.Second), strings.NewReader(w.body[50:]))
				if status := s.stream(s.Context(), w.method, w.target+signature, body, len(w.body)); status/100 != 2 {
					s.Errorf("%s %s of %d bytes got %d", w.method, w.target, len(w.body), status)
				}
			}
		}
	})
}
