package blob

import (
	"net/http"
	"slices"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
)

// level is the kind of thing that a URL names.
type level uint8

const (
	onService level = iota + 1
	onAccount       // restype=account, at any path.
	onContainer
	onBlob
)

type route struct {
	level        level
	method, comp string
}

type operation struct {
	name      string
	run       func(*call) error
	need      auth.Need
	snapshots bool     // It may be addressed to a snapshot or a version.
	takes     []string // Those of immutabilityHeaders that it acts on.

	// anySignature replaces need for what reveals and changes nothing by itself.
	anySignature bool
}

// nameFor tells apart the operations that share a route.
func (op *operation) nameFor(r *rest.Request) string {
	switch {
	case op.name == "GetBlob" && r.Method == http.MethodHead:
		return "GetBlobProperties"
	case op.name == "PutBlob" && r.Header(sourceHeader) != "":
		return "CopyBlob"
	}
	return op.name
}

// allow refuses an operation that the request's credentials do not cover.
func (c *call) allow(op operation) error {
	if op.anySignature && c.r.Query("sig") != "" && !c.grant.ByToken() {
		return nil // It has been verified.
	}
	return c.grant.Allow(op.need, c.ref.Container.Name)
}

// What a request must have been granted. A container's own settings are beyond
// any signature made for that container.
var (
	listContainers  = auth.Need{Level: auth.OnService, Account: "l", Roles: access.BlobReaders}
	readContainer   = auth.Need{Level: auth.OnContainer, Account: "r", Public: access.PublicContainer, Roles: access.BlobReaders}
	changeContainer = auth.Need{Level: auth.OnContainer, Account: "w", Roles: access.BlobWriters}
	listTags        = auth.Need{Level: auth.OnContainer, Account: "t", Service: "t", Roles: access.BlobOwner}
	manageAccess    = auth.Need{Roles: access.BlobOwner}
	keyHolder       = auth.Need{}

	readBlob   = auth.Need{Level: auth.OnObject, Account: "r", Service: "r", Public: access.PublicBlobs, Roles: access.BlobReaders}
	createBlob = auth.ToBlob("cw")
	writeBlob  = auth.ToBlob("w")
	tagBlob    = auth.ToBlob("t")
)

// operations is the whole API. It is filled in by init, since a batch looks up its parts here.
var operations map[route]operation

func init() {
	const get, put, post, del = http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete
	operations = map[route]operation{
		{onService, get, "list"}:       {name: "ListContainers", run: forContainer((*containerCall).listContainers), need: listContainers},
		{onService, get, "blobs"}:      {name: "FindBlobsByTags", run: forContainer((*containerCall).findBlobs), need: auth.Need{Level: auth.OnObject, Account: "f", Roles: access.BlobOwner}},
		{onService, post, "batch"}:     {name: "BlobBatch", run: serveBatch, need: changeContainer, anySignature: true},
		{onAccount, get, "properties"}: {name: "GetAccountInformation", run: (*call).accountInformation, need: auth.Need{Roles: access.BlobReaders}, anySignature: true, snapshots: true},

		{onContainer, put, ""}:         {name: "CreateContainer", run: forContainer((*containerCall).createContainer), need: auth.Need{Level: auth.OnContainer, Account: "cw", Roles: access.BlobWriters}},
		{onContainer, del, ""}:         {name: "DeleteContainer", run: forContainer((*containerCall).deleteContainer), need: auth.Need{Level: auth.OnContainer, Account: "d", Roles: access.BlobWriters}},
		{onContainer, put, "undelete"}: {name: "RestoreContainer", run: forContainer((*containerCall).restoreContainer), need: changeContainer},
		{onContainer, get, ""}:         {name: "GetContainerProperties", run: forContainer((*containerCall).getContainerProperties), need: readContainer},
		{onContainer, get, "metadata"}: {name: "GetContainerMetadata", run: forContainer((*containerCall).getContainerProperties), need: readContainer},
		{onContainer, put, "metadata"}: {name: "SetContainerMetadata", run: forContainer((*containerCall).setContainerMetadata), need: changeContainer},
		{onContainer, get, "acl"}:      {name: "GetContainerACL", run: forContainer((*containerCall).getContainerACL), need: manageAccess},
		{onContainer, put, "acl"}:      {name: "SetContainerACL", run: forContainer((*containerCall).setContainerACL), need: manageAccess},
		{onContainer, put, "lease"}:    {name: "LeaseContainer", run: forContainer((*containerCall).leaseContainer), need: auth.Need{Level: auth.OnContainer, Account: "wd", Roles: access.BlobWriters}},
		{onContainer, get, "list"}:     {name: "ListBlobs", run: forContainer((*containerCall).listBlobs), need: auth.Need{Level: auth.OnContainer, Account: "l", Service: "l", Public: access.PublicContainer, Roles: access.BlobReaders}},
		{onContainer, get, "blobs"}:    {name: "FindBlobsByTags", run: forContainer((*containerCall).findBlobs), need: auth.Need{Level: auth.OnContainer, Account: "f", Service: "f", Roles: access.BlobOwner}},
		{onContainer, post, "batch"}:   {name: "BlobBatch", run: serveBatch, need: changeContainer, anySignature: true},

		{onBlob, get, ""}:            {name: "GetBlob", run: (*call).getBlob, need: readBlob, snapshots: true},
		{onBlob, put, ""}:            {name: "PutBlob", run: (*call).putOrCopyBlob, need: createBlob, takes: immutabilityHeaders},
		{onBlob, del, ""}:            {name: "DeleteBlob", run: (*call).deleteBlob, need: auth.ToBlob("dxy"), snapshots: true},
		{onBlob, put, "undelete"}:    {name: "UndeleteBlob", run: (*call).undeleteBlob, need: writeBlob},
		{onBlob, put, "properties"}:  {name: "SetBlobProperties", run: (*call).setProperties, need: writeBlob},
		{onBlob, get, "metadata"}:    {name: "GetBlobMetadata", run: (*call).getMetadata, need: readBlob, snapshots: true},
		{onBlob, put, "metadata"}:    {name: "SetBlobMetadata", run: (*call).setMetadata, need: writeBlob},
		{onBlob, get, "tags"}:        {name: "GetBlobTags", run: (*call).getTags, need: tagBlob, snapshots: true},
		{onBlob, put, "tags"}:        {name: "SetBlobTags", run: (*call).setTags, need: tagBlob, snapshots: true},
		{onBlob, put, "tier"}:        {name: "SetBlobTier", run: (*call).setTier, need: writeBlob, snapshots: true},
		{onBlob, put, "lease"}:       {name: "LeaseBlob", run: (*call).leaseBlob, need: auth.ToBlob("wd")},
		{onBlob, put, "snapshot"}:    {name: "SnapshotBlob", run: (*call).snapshotBlob, need: createBlob},
		{onBlob, put, "copy"}:        {name: "AbortCopyBlob", run: (*call).abortCopy, need: writeBlob},
		{onBlob, put, "block"}:       {name: "PutBlock", run: (*call).putBlock, need: createBlob},
		{onBlob, put, "blocklist"}:   {name: "PutBlockList", run: (*call).putBlockList, need: createBlob, takes: immutabilityHeaders},
		{onBlob, get, "blocklist"}:   {name: "GetBlockList", run: (*call).getBlockList, need: readBlob, snapshots: true},
		{onBlob, put, "appendblock"}: {name: "AppendBlock", run: (*call).appendBlock, need: auth.ToBlob("aw")},
		{onBlob, put, "seal"}:        {name: "SealBlob", run: (*call).seal, need: writeBlob},
		{onBlob, put, "page"}:        {name: "PutPage", run: (*call).putPage, need: writeBlob},
		{onBlob, get, "pagelist"}:    {name: "GetPageRanges", run: (*call).getPageRanges, need: readBlob, snapshots: true},

		{onBlob, put, "legalhold"}:            {name: "SetBlobLegalHold", run: (*call).setLegalHold, need: holdBlob, snapshots: true, takes: legalHoldHeaders},
		{onBlob, put, "immutabilityPolicies"}: {name: "SetBlobImmutabilityPolicy", run: (*call).setImmutabilityPolicy, need: protectBlob, snapshots: true, takes: policyHeaders},
		{onBlob, del, "immutabilityPolicies"}: {name: "DeleteBlobImmutabilityPolicy", run: (*call).deleteImmutabilityPolicy, need: protectBlob, snapshots: true},
	}
}

// unsupportedOperations maps a value of comp to the feature that it belongs to.
var unsupportedOperations = map[string]string{
	"rename":            "renaming of containers",
	"expiry":            "expiry of blobs",
	"query":             "queries of a blob's contents",
	"incrementalcopy":   "incremental copies",
	"userdelegationkey": "user delegation keys at this address",
}

// errNoSessions has the one code after which an SDK goes on with its token for some minutes. After any other it asks again before each download.
var errNoSessions = &rest.Error{Code: "FeatureNotEnabled", Status: http.StatusBadRequest, Message: "Strake issues no session credentials."}

func findOperation(at level, r *rest.Request) (operation, error) {
	wanted := route{at, r.Method, r.Query("comp")}
	if wanted.method == http.MethodHead {
		wanted.method = http.MethodGet
	}
	if op, found := operations[wanted]; found {
		return op, nil
	}
	if feature, found := unsupportedOperations[wanted.comp]; found {
		return operation{}, unsupported(feature)
	}
	if wanted.comp == "session" {
		return operation{}, errNoSessions
	}
	var allowed []string
	for known := range operations {
		if known.level == at && known.comp == wanted.comp {
			allowed = append(allowed, known.method)
		}
	}
	if slices.Contains(allowed, http.MethodGet) {
		allowed = append(allowed, http.MethodHead)
	}
	if allowed != nil {
		return operation{}, rest.WrongMethod(allowed...)
	}
	return operation{}, rest.InvalidQuery("comp", wanted.comp)
}

func (c *call) accountInformation() error {
	sku := "Standard_LRS" // Three copies, all at one site.
	if link := c.Auth.Link(c.r.Account); link.Replicates() && !link.Seeding {
		sku = "Standard_RAGRS"
	}
	c.w.SetHeader("x-ms-sku-name", sku)
	c.w.SetHeader("x-ms-account-kind", "StorageV2")
	c.w.SetBool("x-ms-is-hns-enabled", false)
	return nil
}

// checked returns the container in a request's path, unless its name goes unchecked at this level.
func (at level) checked(container string) string {
	if at < onContainer {
		return ""
	}
	return container
}
