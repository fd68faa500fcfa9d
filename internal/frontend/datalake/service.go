// Package datalake serves Azure's Data Lake API as it is for an account without a hierarchical
// namespace. It stores only a record of each rename that is under way. A file system is a container, and a file is a block blob.
// A directory is an empty blob that is marked as one, or merely the common prefix of other blobs.
//
// An operation that the Blob API has too is rewritten into that one, and the Blob service answers it.
//
// Invariants:
//  1. An operation on a file is one command, but for a rename, which is an intent lock, a record, a claim, a copy and then a delete.
//  2. A rename deletes a blob only after its copy is durable, and only if nobody has written it since its lock.
//  3. A request that fails after it may have changed something gets 500, never a 4xx or a 503.
//  4. An unfinished rename or delete gets a 2xx only if its client is known to follow continuations.
//  5. A rename's record is durable before its first change, and any front-end finishes the rename from it.
//     That one begins nothing, and neither moves nor replaces a blob that has been written since the rename began.
//  6. A rename that has begun keeps its source from every other rename and recursive delete until it ends or is suspended.
//  7. No walk goes on after its lock has lapsed without checking that its directory is still the one that it began with.
package datalake

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"strake/internal/frontend/auth"
	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition"
)

// Service is the Data Lake API.
type Service struct {
	blobs     *blobapi.Service
	renames   blob.RenameLog
	wideWalks *semaphore.Weighted
}

// New returns the API for the blobs of a Blob service. The executor is the one that reaches them.
func New(blobs *blobapi.Service, executor partition.Executor) *Service {
	return &Service{blobs: blobs, renames: blob.RenameLog{Executor: executor}, wideWalks: newWideWalks(blobs.MemoryBytes)}
}

// REST returns a service that answers the Data Lake API, and leaves the Blob API to the Blob service.
func (s *Service) REST() rest.Service {
	service := s.blobs.REST()
	blobAPI := service.Handle
	service.Handle = func(w *rest.Response, r *rest.Request) error {
		if !r.DataLake {
			return blobAPI(w, r)
		}
		return explain((&call{Service: s, life: r, w: w, r: r}).serve())
	}
	return service
}

// lifetime bounds the time and the memory of an operation of many commands. The methods are those of rest.Request.
type lifetime interface {
	blobapi.Worker
	Step() (_ context.Context, release func())
	Renew() context.Context
	Prolong()
	Recheck() error
}

// call is one request being answered, or one rename being finished after its request has ended.
type call struct {
	*Service
	life lifetime
	path blob.Ref // Its name is empty for a file system's root.

	w       *rest.Response
	r       *rest.Request
	grant   auth.Grant
	resumed *resumption // It is set in place of those three.

	moves          blob.Path // The source, if it is a rename.
	movesDirectory bool      // That source is known to be a directory.
	begun          bool      // An earlier request has begun that rename, and it still keeps its source.

	pathLocked bool // As the destination of a directory's rename.
	progress   progress
	walkEnds   time.Time // When a walk owes its client a continuation. Zero if it never does.
}

func (c *call) serve() (err error) {
	if c.grant, err = c.authenticate(); err != nil {
		return err
	}
	op, err := findOperation(c.r)
	if err != nil {
		return err
	}
	if c.r.Path != "" {
		if c.path, err = c.resolve(c.r, c.grant); err != nil {
			return err
		}
	}
	c.r.Labels.Set(op.name, c.path.Container.Name)
	if err := blobapi.AdmitWrite(c.r, &c.path); err != nil {
		return err
	}
	c.path.Container.Cause.Operation = operationName(c.r)
	if err := refuseUnsupported(c.r); err != nil {
		return err
	}
	if c.r.Headers, err = inBlobTerms(c.r.Headers); err != nil {
		return err
	}
	return c.progress.classify(op.run(c))
}

func (c *call) isLinked() bool { return c.blobs.Auth.Link(c.path.Container.Account).Replicates() }

// An operation is told by its method and its selector: the value of resource or of action.
type route struct{ method, selector string }

type operation struct {
	name string
	run  func(*call) error
}

var (
	accountOperations = map[route]operation{
		{http.MethodGet, "account"}: {"ListFilesystems", (*call).listFileSystems},
	}
	fileSystemOperations = map[route]operation{
		{http.MethodPut, "filesystem"}:    {"CreateFilesystem", (*call).createFileSystem},
		{http.MethodPatch, "filesystem"}:  {"SetFilesystemProperties", (*call).setFileSystemProperties},
		{http.MethodHead, "filesystem"}:   {"GetFilesystemProperties", (*call).getFileSystemProperties},
		{http.MethodDelete, "filesystem"}: {"DeleteFilesystem", (*call).deleteFileSystem},
		{http.MethodGet, "filesystem"}:    {"ListPaths", (*call).listPaths},

		{http.MethodHead, ""}:          {"GetPathProperties", (*call).describeRoot},
		{http.MethodHead, "getStatus"}: {"GetPathProperties", (*call).describeRoot},
	}
	pathOperations = map[route]operation{
		{http.MethodPut, "file"}:            {"CreatePathFile", (*call).createFile},
		{http.MethodPut, "directory"}:       {"CreatePathDirectory", (*call).createDirectory},
		{http.MethodPut, ""}:                {"RenamePath", (*call).rename},
		{http.MethodPatch, "append"}:        {"AppendFile", (*call).append},
		{http.MethodPatch, "flush"}:         {"FlushFile", (*call).flush},
		{http.MethodPatch, "setProperties"}: {"SetPathProperties", (*call).setProperties},
		{http.MethodPost, ""}:               {"LeasePath", (*call).lease},
		{http.MethodGet, ""}:                {"ReadFile", (*call).read},
		{http.MethodHead, ""}:               {"GetPathProperties", (*call).read},
		{http.MethodHead, "getStatus"}:      {"GetPathProperties", (*call).read},
		{http.MethodDelete, ""}:             {"DeletePath", (*call).delete},
	}
	accessControlActions = []string{"getAccessControl", "setAccessControl", "setAccessControlRecursive", "checkAccess"}
)

func findOperation(r *rest.Request) (operation, error) {
	wanted := route{r.Method, r.Query("resource") + r.Query("action")}
	if r.Method == http.MethodPut && r.Header("X-HTTP-Method-Override") == http.MethodPatch { // Java cannot send PATCH.
		wanted.method = http.MethodPatch
	}
	if wanted.method == http.MethodPut && r.Header(renameSourceHeader) != "" && wanted.selector != "filesystem" {
		wanted.selector = "" // Some clients also say what they are renaming.
	}
	operations := pathOperations
	if _, name, _ := strings.Cut(r.Path, "/"); r.Path == "" {
		operations = accountOperations
	} else if strings.Trim(name, `/\`) == "" {
		operations = fileSystemOperations
	}
	switch op, found := operations[wanted]; {
	case found:
		return op, nil
	case slices.Contains(accessControlActions, wanted.selector):
		return operation{}, errNoHierarchy
	}
	return operation{}, rest.Fail("InvalidUri", "That method, resource and action do not apply to this path.")
}

// operationName is what Azure's events call a request. It is empty if they use the Blob API's name.
func operationName(r *rest.Request) string {
	switch {
	case r.Header(renameSourceHeader) != "":
		return renameOperation
	case r.Query("resource") == "file":
		return "CreateFile"
	case r.Query("resource") == "directory":
		return "CreateDirectory"
	case r.Method == http.MethodDelete:
		return "DeleteFile"
	case strings.EqualFold(r.Query("close"), "true"):
		return "FlushWithClose"
	}
	return ""
}

// allow refuses an operation on the request's path unless one of the permissions was granted.
func (c *call) allow(permissions string) error {
	return c.grant.Allow(auth.ToBlob(permissions), c.path.Container.Name)
}

// options authorizes a write, and reads what its headers ask for.
func (c *call) options(permissions string) (blobapi.WriteOptions, error) {
	if err := c.allow(permissions); err != nil {
		return blobapi.WriteOptions{}, err
	}
	return blobapi.ParseWrite(c.r, c.grant, c.path)
}

// delegate has the Blob service answer, with the caller's own grant, as if it had been sent that
// method and query for the request's path. The query is a name, a value, and so on.
func (c *call) delegate(method string, query ...string) error {
	r := c.r
	defer func(method, path string, params []rest.Field) { r.Method, r.Path, r.Params = method, path, params }(r.Method, r.Path, r.Params)
	r.Method, r.Path, r.Params = method, c.path.Container.Name+"/"+c.path.Name, nil
	for pair := range slices.Chunk(query, 2) {
		r.Params = append(r.Params, rest.Field{Name: pair[0], Value: pair[1]})
	}
	return c.blobs.ServeAs(c.w, r, c.grant)
}

// flag returns a parameter that is true or false, and false if it is missing.
func (c *call) flag(name string) (bool, error) {
	switch value := c.r.Query(name); strings.ToLower(value) {
	case "true":
		return true, nil
	case "false", "":
		return false, nil
	default:
		return false, rest.InvalidQuery(name, value)
	}
}

// answer reports a write, unless it failed.
func (c *call) answer(status int, receipt blob.Receipt, err error) error {
	c.w.Status = status
	blobapi.SetVersion(c.w, receipt.Modified)
	c.w.SetBool(encryptedHeader, c.blobs.IsEncrypted())
	return err
}
