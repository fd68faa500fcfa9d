package blob

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
)

const (
	maxBatchBytes    = 4 << 20
	maxBatchParts    = 256
	batchConcurrency = 32

	// A batch takes up to this many times its bytes, as parsed headers or as refusals that quote them twice.
	batchGrowth = 24
)

// batchCall is a Blob Batch.
type batchCall struct {
	*exchange
	scope string // The container that it was sent to, if any.
}

func serveBatch(c *call) error { return (&batchCall{&c.exchange, c.ref.Container.Name}).batch() }

// part is one request of a batch.
type part struct {
	id      string
	message []byte
}

// parseBatch divides a multipart body. SDKs don't always quote a boundary that
// needs it, so the content type is not parsed strictly.
func parseBatch(contentType string, body []byte) ([]part, error) {
	var boundary string
	for parameter := range strings.SplitSeq(contentType, ";") {
		if name, value, _ := strings.Cut(parameter, "="); strings.EqualFold(strings.TrimSpace(name), "boundary") {
			boundary = strings.Trim(value, `" `)
		}
	}
	if !rest.HasPrefixFold(contentType, "multipart/mixed") || boundary == "" {
		return nil, rest.InvalidHeader("Content-Type", contentType)
	}
	var parts []part
	for reader := multipart.NewReader(bytes.NewReader(body), boundary); len(parts) <= maxBatchParts; {
		next, err := reader.NextRawPart()
		if err == io.EOF && len(parts) > 0 && endsInBoundary(body, boundary) {
			return parts, nil
		}
		var message []byte
		if err == nil {
			message, err = io.ReadAll(next)
		}
		if err != nil {
			return nil, rest.Fail("InvalidInput", "The batch is empty or is not well-formed multipart.")
		}
		parts = append(parts, part{next.Header.Get("Content-ID"), message})
	}
	return nil, rest.Fail("ExceedsMaxBatchRequestCount", "")
}

// endsInBoundary reports whether a body has its closing boundary, or ends in a whole line that lacks only that one's
// last two dashes. Package multipart also reports the end of a body that was cut within a part's headers.
func endsInBoundary(body []byte, boundary string) bool {
	delimiter := []byte("\n--" + boundary)
	_, after, _ := bytes.Cut(body[max(0, bytes.LastIndex(body, delimiter)):], delimiter)
	return bytes.HasPrefix(after, []byte("--")) || len(bytes.TrimSpace(after)) == 0 && bytes.Contains(after, []byte("\n"))
}

// subrequests parses the parts, which must be all deletes or all changes of tier.
func (c *batchCall) subrequests(parts []part) ([]*rest.Request, error) {
	requests := make([]*rest.Request, len(parts))
	for i, p := range parts {
		r, err := c.r.Subrequest(p.message)
		if err != nil {
			return nil, err
		}
		requests[i] = r
		comp := r.Query("comp")
		batchable := r.Method == http.MethodDelete && comp == "" || r.Method == http.MethodPut && comp == "tier"
		if !batchable || r.Query("restype") != "" || r.Method != requests[0].Method {
			return nil, rest.Fail("InvalidInput", "A batch holds either Delete Blob or Set Blob Tier requests.")
		}
	}
	if c.scope == "" {
		return requests, c.settleServicePaths(requests)
	}
	return requests, settlePaths(requests, c.scope)
}

var errPathsInDoubt = rest.Fail("InvalidInput", "A container is named like its account, and the batch's paths could be read with or without that. Name the account in the host.")

// settleServicePaths is settlePaths for a batch that is sent to the service, and so may be for any container.
func (c *batchCall) settleServicePaths(requests []*rest.Request) error {
	withoutAccount, starts := false, map[string]bool{}
	for _, r := range requests {
		if start, _, _ := strings.Cut(r.WholePath(), "/"); r.WholePath() == r.Path {
			withoutAccount = true
		} else {
			starts[start] = true // The account's name, or its secondary one.
		}
	}
	if withoutAccount && len(starts) > 0 {
		return errPathsInDoubt
	}
	for name := range starts {
		if _, err := c.Container(c.r.Account, name).Stat(c.r.Context(), ""); err == nil {
			return errPathsInDoubt
		} else if rest.CodeOf(err) != "ContainerNotFound" {
			return err
		}
	}
	return nil
}

// settlePaths decides, for a whole batch, whether its paths start with the account. Some SDKs put it there and
// some do not, which is in doubt when the batch's container is named like the account.
func settlePaths(requests []*rest.Request, container string) error {
	within := func(path string) bool { return strings.HasPrefix(path, container+"/") }
	var withAccount, withoutAccount, inDoubt bool
	for _, r := range requests {
		switch whole := r.WholePath(); {
		case whole == r.Path:
		case within(whole) && within(r.Path):
			inDoubt = true
		case within(whole):
			withoutAccount = true
		case within(r.Path):
			withAccount = true
		}
	}
	switch {
	case withoutAccount && !withAccount:
		for _, r := range requests {
			r.Path = r.WholePath()
		}
	case inDoubt:
		return errPathsInDoubt
	}
	return nil
}

// batch runs requests that are authorized, and succeed or fail, each by itself.
func (c *batchCall) batch() error {
	body, err := c.r.ReadBody(maxBatchBytes)
	if err == nil {
		err = c.r.ReserveAnswer(batchGrowth * len(body))
	}
	if err != nil {
		return err
	}
	parts, err := parseBatch(c.r.Header("Content-Type"), body)
	if err != nil {
		return err
	}
	requests, err := c.subrequests(parts)
	if err != nil {
		return err
	}
	responses := make([]rest.Response, len(requests))
	var running errgroup.Group
	running.SetLimit(batchConcurrency)
	for i, r := range requests {
		running.Go(func() error {
			c.servePart(&responses[i], r)
			return nil
		})
	}
	_ = running.Wait() // Failures are in the responses.
	if !slices.ContainsFunc(responses, mayHaveApplied) {
		c.r.MarkAsRead()
	}

	boundary := "batchresponse_" + c.r.ID
	c.w.Status = http.StatusAccepted
	c.w.SetHeader("Content-Type", "multipart/mixed; boundary="+boundary)
	for i, p := range parts {
		c.w.Body = appendPart(c.w.Body, boundary, p.id, &responses[i])
		c.r.Parts.Add(&responses[i], requests[i])
	}
	c.w.Body = append(c.w.Body, "--"+boundary+"--\r\n"...)
	return nil
}

func mayHaveApplied(w rest.Response) bool {
	return w.Status < http.StatusBadRequest || w.Status >= http.StatusInternalServerError && w.Status != http.StatusServiceUnavailable
}

// appendPart appends one answer. As in Azure, the next boundary comes straight after
// the blank line of one without a body: the Java SDK takes anything more for an error.
func appendPart(b []byte, boundary, id string, w *rest.Response) []byte {
	b = append(b, "--"+boundary+"\r\nContent-Type: application/http\r\n"...)
	if id != "" {
		b = append(b, "Content-ID: "+id+"\r\n"...)
	}
	b = w.AppendMessage(append(b, "\r\n"...))
	if len(w.Body) > 0 {
		b = append(b, "\r\n"...)
	}
	return b
}

func (c *batchCall) servePart(w *rest.Response, r *rest.Request) {
	if err := c.runPart(w, r); err != nil {
		w.Fail(r, codes.Explain(err))
		w.RespellForBatch()
	}
	w.SetHeader("x-ms-request-id", r.ID)
	w.SetHeader("x-ms-version", r.Version)
}

func (c *batchCall) runPart(w *rest.Response, r *rest.Request) (err error) {
	defer httpd.ContainPanic(&err)
	if c.scope != "" && !strings.HasPrefix(r.Path, c.scope+"/") {
		return rest.Fail("InvalidInput", "The blob is not in the container that the batch was sent to.")
	}
	return c.serve(w, r)
}
