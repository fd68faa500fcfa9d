package upgrade_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"

	"strake/test/must"
)

const (
	blockBlob = "x-ms-blob-type: BlockBlob"
	leaseID   = "0f8fad5b-d9cb-469f-a165-70867728950e"
	jsonBody  = "Content-Type: application/json"
	jsonReply = "Accept: application/json;odata=minimalmetadata"

	// manyBlobs takes a migration several steps.
	manyBlobs = 1200
)

// contents is one of everything that an account can hold.
type contents struct {
	*caller
	reads []string // The requests whose answers describe it.

	snapshot, version     string
	messageID, popReceipt string
}

func noise(seed byte, length int) string {
	data := make([]byte, length)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
	return string(data)
}

func (c *contents) note(reads ...string) { c.reads = append(c.reads, reads...) }

func (c *contents) lease(target string) {
	c.do("PUT "+target+"comp=lease", "", "x-ms-lease-action: acquire", "x-ms-lease-duration: -1", "x-ms-proposed-lease-id: "+leaseID)
}

// writeBlobs is for an account that keeps nothing of what is deleted.
func (c *contents) writeBlobs() {
	c.do("PUT blob/box?restype=container", "", "x-ms-meta-owner: depot")
	c.do("PUT blob/box/small", "small", blockBlob, "x-ms-meta-colour: red", "x-ms-tags: kind=scan", "x-ms-blob-content-type: text/plain")
	c.do("PUT blob/box/large", noise(1, 5<<20), blockBlob)
	c.do("PUT blob/box/copy", "", "x-ms-copy-source: "+c.endpoints["blob"]+"/box/large")
	c.do("PUT blob/box/cool", "cool", blockBlob, "x-ms-access-tier: Cool")
	c.do("PUT blob/box/leased", "leased", blockBlob)
	c.lease("blob/box/leased?")

	c.do("PUT blob/box/blocks?comp=block&blockid=AAAA", noise(2, 70_000))
	c.do("PUT blob/box/blocks?comp=blocklist", "<BlockList><Latest>AAAA</Latest></BlockList>")
	c.do("PUT blob/box/blocks?comp=block&blockid=BBBB", noise(3, 70_000))
	c.do("PUT blob/box/staged?comp=block&blockid=AAAA", "staged")

	c.do("PUT blob/box/log", "", "x-ms-blob-type: AppendBlob")
	for i := range byte(150) { // Enough for its first pieces to move to rows of their own.
		c.do("PUT blob/box/log?comp=appendblock", noise(i, 3000))
	}
	c.do("PUT blob/box/disk", "", "x-ms-blob-type: PageBlob", "x-ms-blob-content-length: 1048576", "x-ms-blob-sequence-number: 7")
	c.do("PUT blob/box/disk?comp=page", noise(4, 8192), "x-ms-page-write: update", "x-ms-range: bytes=0-8191")
	c.snapshot = url.QueryEscape(c.do("PUT blob/box/disk?comp=snapshot", "").header.Get("x-ms-snapshot"))
	c.do("PUT blob/box/disk?comp=page", "", "x-ms-page-write: clear", "x-ms-range: bytes=512-1023")
	c.do("PUT blob/box/disk?comp=page", noise(5, 512), "x-ms-page-write: update", "x-ms-range: bytes=65536-66047")

	c.do("PUT blob/box/dir?resource=directory", "")
	c.do("PUT blob/box/dir/file?resource=file", "")
	c.do("PATCH blob/box/dir/file?action=append&position=0", "first")
	c.do("PATCH blob/box/dir/file?action=flush&position=5", "")
	c.do("PATCH blob/box/dir/file?action=append&position=5", "second")

	c.do("PUT blob/held?restype=container", "")
	c.lease("blob/held?restype=container&")
	c.do("PUT blob/?restype=service&comp=properties", "<StorageServiceProperties><Cors><CorsRule><AllowedOrigins>https://depot.example</AllowedOrigins>"+
		"<AllowedMethods>GET</AllowedMethods><AllowedHeaders/><ExposedHeaders/><MaxAgeInSeconds>5</MaxAgeInSeconds></CorsRule></Cors></StorageServiceProperties>")

	for _, name := range []string{"small", "large", "copy", "cool", "leased", "blocks", "log", "disk", "disk?snapshot=" + c.snapshot, "dir/file"} {
		c.note("GET blob/box/" + name)
	}
	c.note("GET blob/?comp=list&include=metadata", "GET blob/?restype=service&comp=properties", "GET blob/?comp=blobs&where=kind%3D'scan'",
		"GET blob/box?restype=container&comp=list&include=metadata,tags,snapshots,uncommittedblobs,copy",
		"GET blob/box/blocks?comp=blocklist&blocklisttype=all", "GET blob/box/disk?comp=pagelist", "GET blob/box/disk?comp=pagelist&prevsnapshot="+c.snapshot)
}

func (c *contents) writeManyBlobs(prefix string) {
	c.do("PUT blob/many?restype=container", "")
	var writing errgroup.Group
	writing.SetLimit(16)
	for i := range manyBlobs {
		writing.Go(func() error {
			if a := c.send(fmt.Sprintf("PUT blob/many/%s%04d", prefix, i), fmt.Sprint(i), blockBlob); a.status != 201 {
				return fmt.Errorf("blob %d: %d %s", i, a.status, a.body)
			}
			return nil
		})
	}
	must.Succeed(c.t, writing.Wait())
	c.note("GET blob/many?restype=container&comp=list")
}

func (c *contents) useBlobs() {
	c.wantRefusal("SnapshotsPresent", "DELETE blob/box/disk")
	c.do("DELETE blob/box/disk", "", "x-ms-delete-snapshots: include")
	c.wantRefusal("BlobNotFound", "GET blob/box/disk?snapshot="+c.snapshot)
	c.wantRefusal("LeaseIdMissing", "DELETE blob/box/leased")
	c.do("DELETE blob/box/leased", "", "x-ms-lease-id: "+leaseID)
	c.wantRefusal("LeaseIdMissing", "DELETE blob/held?restype=container")
	c.do("DELETE blob/held?restype=container", "", "x-ms-lease-id: "+leaseID)
	c.do("PUT blob/box/small", "again", blockBlob, "If-Match: "+c.do("HEAD blob/box/small", "").header.Get("ETag"))
	c.do("PUT blob/box/log?comp=appendblock", "more", "x-ms-blob-condition-appendpos: 450000")
	c.do("PUT blob/box/blocks?comp=blocklist", "<BlockList><Uncommitted>BBBB</Uncommitted><Committed>AAAA</Committed></BlockList>")
	c.wantBody(noise(3, 70_000)+noise(2, 70_000), "GET blob/box/blocks")
	c.do("PATCH blob/box/dir/file?action=flush&position=11", "")
	c.do("PUT blob/box/moved", "", "x-ms-rename-source: /box/dir")
	c.wantBody("firstsecond", "GET blob/box/moved/file")
}

// writeKeptBlobs is for an account with versioning and both kinds of soft delete.
func (c *contents) writeKeptBlobs() {
	c.do("PUT blob/box?restype=container", "")
	c.version = url.QueryEscape(c.do("PUT blob/box/doc", noise(6, 50_000), blockBlob).header.Get("x-ms-version-id"))
	c.do("PUT blob/box/doc", "second", blockBlob)
	c.snapshot = url.QueryEscape(c.do("PUT blob/box/doc?comp=snapshot", "").header.Get("x-ms-snapshot"))
	c.do("DELETE blob/box/doc?snapshot="+c.snapshot, "")
	c.do("DELETE blob/box/doc?versionid="+c.version, "")

	c.do("PUT blob/gone?restype=container", "")
	c.do("PUT blob/gone/inside", "inside", blockBlob)
	c.do("DELETE blob/gone?restype=container", "")
	c.note("GET blob/box/doc", "GET blob/box?restype=container&comp=list&include=snapshots,versions,deleted")
}

func (c *contents) useKeptBlobs() {
	c.do("PUT blob/box/doc?comp=undelete", "")
	c.wantBody(noise(6, 50_000), "GET blob/box/doc?versionid="+c.version)
	c.wantRefusal("SnapshotsPresent", "DELETE blob/box/doc")
	c.do("DELETE blob/box/doc?snapshot="+c.snapshot, "")
	c.do("DELETE blob/box/doc", "")

	deleted := c.do("GET blob/?comp=list&prefix=gone&include=deleted", "").element("Version")
	c.do("PUT blob/gone?restype=container&comp=undelete", "", "x-ms-deleted-container-name: gone", "x-ms-deleted-container-version: "+deleted)
	c.wantBody("inside", "GET blob/gone/inside")
}

func message(text string) string {
	return "<QueueMessage><MessageText>" + text + "</MessageText></QueueMessage>"
}

func (c *contents) writeQueuesAndTables() {
	c.do("PUT queue/jobs", "", "x-ms-meta-owner: depot")
	c.do("PUT queue/empty", "")
	for _, text := range []string{"received", "waiting", "last"} {
		c.do("POST queue/jobs/messages", message(text))
	}
	c.do("POST queue/jobs/messages?visibilitytimeout=3600", message("delayed"))
	received := c.do("GET queue/jobs/messages?visibilitytimeout=3600", "")
	c.messageID, c.popReceipt = received.element("MessageId"), url.QueryEscape(received.element("PopReceipt"))
	// This one expires while its cluster is being upgraded.
	c.do("PUT queue/brief", "")
	c.do("POST queue/brief/messages?messagettl=1", message("brief"))

	c.do("POST table/Tables", `{"TableName":"Parcels"}`, jsonBody, jsonReply)
	for i := range 20 {
		entity := map[string]any{"PartitionKey": fmt.Sprint("depot", i%4), "RowKey": fmt.Sprint(i), "Weight": 1.5, "Note": "für dich", "Big": "9007199254740993", "Big@odata.type": "Edm.Int64"}
		c.do("POST table/Parcels", string(must.Get(json.Marshal(entity))), jsonBody, jsonReply)
	}
	c.note("GET queue/?comp=list&include=metadata", "GET queue/jobs?comp=metadata", "GET queue/jobs/messages?peekonly=true&numofmessages=32", "GET table/Parcels()")
}

func (c *contents) useQueuesAndTables() {
	c.do("DELETE queue/jobs/messages/"+c.messageID+"?popreceipt="+c.popReceipt, "")
	c.do("POST queue/jobs/messages", message("new"))
	for _, want := range []string{"waiting", "last", "new"} {
		if got := c.do("GET queue/jobs/messages", "").element("MessageText"); got != want {
			c.t.Errorf("want the message %q, got %q", want, got)
		}
	}
	const entity = "table/Parcels(PartitionKey='depot1',RowKey='1')"
	c.do("PUT "+entity, `{"Weight":2}`, jsonBody, jsonReply, "If-Match: "+c.do("GET "+entity, "", jsonReply).header.Get("ETag"))
}

// storedElements are those parts of an XML answer that repeat what is stored. Builds may differ in the others.
var storedElements = regexp.MustCompile(`<(Name|Etag|Last-Modified|Creation-Time|Content-Length|BlobType|Snapshot|VersionId|Deleted|LeaseState|CopyId|` +
	`Key|Value|owner|colour|hdi_isfolder|Size|Start|End|AllowedOrigins|MessageId|InsertionTime|ExpirationTime|DequeueCount|MessageText)>[^<]*`)

var storedHeaders = []string{
	"ETag", "Last-Modified", "x-ms-blob-type", "x-ms-lease-state", "x-ms-meta-colour", "x-ms-meta-owner", "x-ms-version-id", "x-ms-copy-id",
	"x-ms-blob-sequence-number", "x-ms-blob-committed-block-count", "x-ms-tag-count", "x-ms-approximate-messages-count",
}

// describe returns what the answers to its reads say, as one line for each fact.
func (c *contents) describe() (facts []string) {
	for _, line := range c.reads {
		var headers []string
		if strings.HasPrefix(line, "GET table/") {
			headers = []string{jsonReply}
		}
		a := c.do(line, "", headers...)
		add := func(fact string) { facts = append(facts, c.account+" "+line+": "+fact) }
		for _, name := range storedHeaders {
			add(name + " " + a.header.Get(name))
		}
		switch {
		case headers != nil:
			var page struct{ Value []map[string]any }
			must.Succeed(c.t, json.Unmarshal([]byte(a.body), &page))
			for _, entity := range page.Value {
				add(fmt.Sprint(entity))
			}
		case strings.HasPrefix(a.body, "<?xml"):
			for _, element := range storedElements.FindAllString(a.body, -1) {
				add(element)
			}
		default:
			add(fmt.Sprintf("%d bytes of %s, %x", len(a.body), a.header.Get("Content-Type"), sha256.Sum256([]byte(a.body))))
		}
	}
	return facts
}
