// Package blob serves Azure's Blob REST API. It parses and authorizes requests,
// streams and checks their bodies, and leaves every decision about a blob to the
// commands of package object/blob.
//
// Invariants:
//  1. A request is wholly parsed, and its body checked, before the one command
//     that gives it effect is sent. That command is never sent again from here, unless it was refused.
//  2. A transfer of any length holds a bounded amount of memory.
//  3. No request is ever made of a URL that a client supplies.
//  4. What is not supported is refused, never ignored.
package blob

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"strings"
	"unicode/utf8"

	"strake/internal/format"
	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/stream"
)

// Streams reads long blobs straight from the nodes that store them.
type Streams interface {
	Learn(extents []stream.Extent)
	PinForReading(ctx context.Context, extents []stream.ExtentID) (release func())
	Read(ctx context.Context, dst []byte, span stream.Span, offset, length int64) ([]byte, error)
	ReadIfCached(dst []byte, span stream.Span, offset, length int64) (_ []byte, ok bool)
}

// Config is what the service depends on.
type Config struct {
	Auth    *auth.Authorizer
	Catalog *catalog.Catalog
	Streams Streams
	Format  *format.Gate  // Nil for the newest.
	Indexer *blob.Indexer // May be nil.
	Packer  *blob.Packer  // May be nil.

	Encrypted func() bool // Whether all that the cluster stores is. Nil for no.

	MemoryBytes int64 // The front-end's, if that is known.

	// Hosts are the cluster's Blob endpoints. The source of a copy may name any
	// of them, or the one that its request was sent to. It may be nil.
	Hosts *Hosts

	Outside http.RoundTripper // It reaches the outside sources of copies. Nil for the network.
}

// IsEncrypted is what answers say of every blob.
func (c *Config) IsEncrypted() bool { return c.Encrypted != nil && c.Encrypted() }

// Service is the Blob service.
type Service struct {
	Config
	fetchClient *http.Client
}

// New returns the Blob service.
func New(config Config) *Service {
	client := newFetchClient(http.ProxyFromEnvironment, new(tls.Config))
	client.Transport = cmp.Or(config.Outside, client.Transport)
	return &Service{config, client}
}

// REST returns the service in the form in which it is served.
func (s *Service) REST() rest.Service {
	return rest.Service{Kind: rest.Blob, Codes: codes, Brief: readsOrLists, Handle: s.serve}
}

func readsOrLists(r *rest.Request) bool {
	comp := r.Query("comp")
	return !r.DataLake && r.OnlyReads() && (comp == "" || comp == "metadata" || comp == "list")
}

// exchange is one request and its answer, which every operation has.
type exchange struct {
	*Service
	w     *rest.Response
	r     *rest.Request
	grant auth.Grant
	in    parser
}

// call is a request that has yet to be routed, or an operation on a blob.
type call struct {
	exchange
	ref blob.Ref // Its names are empty above the level that was addressed.
}

func (s *Service) newCall(w *rest.Response, r *rest.Request, grant auth.Grant) *call {
	return &call{exchange: exchange{Service: s, w: w, r: r, grant: grant, in: parser{r: r, grant: grant}}}
}

func (s *Service) serve(w *rest.Response, r *rest.Request) error {
	grant, err := s.Auth.Authenticate(r)
	if err != nil {
		return err
	}
	return s.ServeAs(w, r, grant)
}

// ServeAs answers a request that has been authenticated already.
func (s *Service) ServeAs(w *rest.Response, r *rest.Request, grant auth.Grant) error {
	c := s.newCall(w, r, grant)
	level, err := c.resolve()
	if err != nil {
		return err
	}
	c.in.container = c.ref.Container.Name
	op, err := findOperation(level, r)
	if err != nil {
		return err
	}
	r.Labels.Set(op.nameFor(r), level.checked(c.ref.Container.Name))
	if err := c.allow(op); err != nil {
		return err
	}
	if err := AdmitWrite(r, &c.ref); err != nil {
		return err
	}
	if err := RefuseUnsupported(r, op.takes...); err != nil {
		return err
	}
	if err := refuseEmptySelectors(r); err != nil {
		return err
	}
	if err := cmp.Or(refuseNarrowing(r), refuseIdleConditions(r)); err != nil {
		return err
	}
	if !op.snapshots && r.Query("snapshot") != "" {
		return rest.Fail("InvalidQueryParameterValue", "A snapshot cannot be changed.")
	}
	if err := c.addressVersion(); err != nil {
		return err
	}
	if !op.snapshots && c.ref.Version != 0 {
		return rest.Fail("InvalidQueryParameterValue", "A version cannot be changed.")
	}
	if err := c.followAlias(); err != nil {
		return err
	}
	if err := op.run(c); err != nil {
		return withHeaders(err, grant)
	}
	return nil
}

// AdmitWrite has a request's events name it. It refuses any write to the change feed, except the delete of its whole container.
func AdmitWrite(r *rest.Request, to *blob.Ref) error {
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return nil
	case to.Container.Name == blob.FeedContainer && (to.Name != "" || r.Method != http.MethodDelete):
		return ErrFeedIsReadOnly
	}
	to.Container.Cause = blob.Cause{RequestID: r.ID, ClientRequestID: strings.Clone(r.Header("x-ms-client-request-id"))}
	return nil
}

// ErrFeedIsReadOnly refuses a write to the change feed's container.
var ErrFeedIsReadOnly = rest.Fail("AuthorizationPermissionMismatch", "The change feed can only be read.")

// refuseEmptySelectors keeps a request for a snapshot or a version whose ID has gone missing from acting on the blob itself,
// one for a container from acting on a blob in $root, and a copy without a source from emptying its destination.
func refuseEmptySelectors(r *rest.Request) error {
	for _, p := range r.Params {
		if p.Value == "" && (p.Name == "snapshot" || p.Name == "versionid" || p.Name == "prevsnapshot" || p.Name == "restype") {
			return rest.InvalidQuery(p.Name, "")
		}
	}
	if r.HasEmptyHeader(sourceHeader) {
		return rest.InvalidHeader(sourceHeader, "")
	}
	return nil
}

// refuseNarrowing keeps a request that names a part of a blob or a container from replacing or deleting the whole.
func refuseNarrowing(r *rest.Request) error {
	if r.Method != http.MethodPut && r.Method != http.MethodDelete || r.Query("comp") != "" {
		return nil
	}
	if r.Query("restype") == "" {
		return cmp.Or(r.RefuseParams("recursive"), refuseParts(r))
	}
	if r.Method == http.MethodPut { // Create Container replaces nothing.
		return nil
	}
	var narrowed error // These two may also say that everything is meant.
	if !strings.EqualFold(r.Query("recursive"), "true") {
		narrowed = r.RefuseParams("recursive")
	}
	if narrowed == nil && !strings.EqualFold(r.Header("x-ms-delete-snapshots"), "include") {
		narrowed = r.RefuseHeaders("x-ms-delete-snapshots")
	}
	return cmp.Or(narrowed, r.RefuseParams("prefix", "directory", "deletetype"), refuseParts(r))
}

func refuseParts(r *rest.Request) error {
	return cmp.Or(r.RefuseParams("blockid", "position"), r.RefuseHeaders("Range", "Content-Range", "x-ms-range", "x-ms-page-write"))
}

const (
	rootContainer     = "$root"
	maxBlobNameLength = 1024
)

// resolve finds what the request's path names.
func (c *call) resolve() (level, error) {
	container, name, nested := strings.Cut(c.r.Path, "/")
	restype := c.r.Query("restype")
	c.ref.Container = c.Container(c.r.Account, container)
	switch {
	case restype == "account":
		return onAccount, nil
	case c.r.Path == "":
		return onService, nil
	case restype == "container" && name == "":
		return onContainer, checkContainerName(container)
	case restype != "":
		return 0, rest.InvalidQuery("restype", restype)
	case name == "" && nested:
		return 0, rest.Fail("InvalidUri", "The blob's name is empty.")
	case name == "":
		container, name = rootContainer, container
	}
	c.ref.Container.Name, c.ref.Name = container, rest.StoredName(name)
	return onBlob, CheckNames(c.ref)
}

// CheckNames refuses a blob whose name, or whose container's, Azure would.
func CheckNames(ref blob.Ref) error {
	if len(ref.Name) > maxBlobNameLength && utf8.RuneCountInString(ref.Name) > maxBlobNameLength {
		return rest.Fail("OutOfRangeInput", "The blob's name is too long.")
	}
	return checkContainerName(ref.Container.Name)
}

func checkContainerName(name string) error {
	if name == rootContainer || name == "$web" || name == "$logs" || name == blob.FeedContainer {
		return nil
	}
	return rest.CheckName(name)
}
