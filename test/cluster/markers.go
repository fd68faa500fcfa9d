package cluster

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
)

// Markers are random texts in each kind of place that holds a client's data.
type Markers struct {
	name  string // Of the container, the table and the queue.
	texts map[string]string
}

// markedBlobs gives the size of each, so that they lie in a row, are read by the owner, and are read by the front-end.
var markedBlobs = map[string]int{"tiny": 100, "small": 40 << 10, "large": 3 << 20}

// PlantMarkers stores them in the cluster's account.
func (c *Cluster) PlantMarkers() *Markers {
	c.t.Helper()
	m := &Markers{name: "m" + strings.ToLower(rand.Text()), texts: map[string]string{"row": rand.Text(), "message": rand.Text(), "metadata": rand.Text()}}
	ctx, clients := c.t.Context(), c.Clients()
	_, containerErr := clients.Blobs.CreateContainer(ctx, m.name, nil)
	_, tableErr := clients.Tables.CreateTable(ctx, m.name, nil)
	_, queueErr := clients.Queues.CreateQueue(ctx, m.name, nil)
	c.must(errors.Join(containerErr, tableErr, queueErr))
	for name := range markedBlobs {
		m.texts[name] = rand.Text()
		options := &azblob.UploadBufferOptions{Metadata: map[string]*string{"marker": to.Ptr(m.texts["metadata"])}}
		_, err := clients.Blobs.UploadBuffer(ctx, m.name, name, m.blob(name), options)
		c.must(err)
	}
	entity, _ := json.Marshal(map[string]string{"PartitionKey": "p", "RowKey": "r", "Marker": m.texts["row"]})
	_, rowErr := clients.Tables.NewClient(m.name).AddEntity(ctx, entity, &aztables.AddEntityOptions{})
	_, messageErr := clients.Queues.NewQueueClient(m.name).EnqueueMessage(ctx, m.texts["message"], nil)
	c.must(errors.Join(rowErr, messageErr))
	return m
}

func (m *Markers) blob(name string) []byte {
	return bytes.Repeat([]byte(m.texts[name]), markedBlobs[name]/len(m.texts[name]))
}

// ReadBack fails the test unless the cluster serves them all.
func (m *Markers) ReadBack(c *Cluster) {
	c.t.Helper()
	ctx, clients := c.t.Context(), c.Clients()
	for name := range markedBlobs {
		download, err := clients.Blobs.DownloadStream(ctx, m.name, name, nil)
		c.must(err)
		body, err := io.ReadAll(download.Body)
		c.must(errors.Join(err, unless(bytes.Equal(body, m.blob(name)), "the blob "+name+" has changed")))
	}
	row, rowErr := clients.Tables.NewClient(m.name).GetEntity(ctx, "p", "r", nil)
	peeked, peekErr := clients.Queues.NewQueueClient(m.name).PeekMessage(ctx, nil)
	c.must(errors.Join(rowErr, peekErr))
	c.must(unless(bytes.Contains(row.Value, []byte(m.texts["row"])), "the row has changed"))
	c.must(unless(len(peeked.Messages) == 1 && *peeked.Messages[0].MessageText == m.texts["message"], "the message has changed"))
}

// SaidToBeEncrypted is what an answer says of one of the blobs.
func (m *Markers) SaidToBeEncrypted(c *Cluster) bool {
	c.t.Helper()
	properties, err := c.Clients().Blobs.ServiceClient().NewContainerClient(m.name).NewBlobClient("tiny").GetProperties(c.t.Context(), nil)
	c.must(err)
	return *properties.IsServerEncrypted
}

// FindOnDisks lists the markers, and the secrets of the cluster, that some node's disk has in the clear. It passes over files whose path has any of except.
func (m *Markers) FindOnDisks(c *Cluster, except ...string) []string {
	c.t.Helper()
	wanted := maps.Clone(m.texts)
	masterKeys, _ := os.ReadFile(filepath.Join(c.Dir, "master.key")) // Not every cluster has one.
	for _, key := range append(strings.Fields(string(masterKeys)), c.Key) {
		decoded, err := base64.StdEncoding.DecodeString(key)
		c.must(err)
		wanted["the key "+key], wanted["the bytes of the key "+key] = key, string(decoded)
	}
	found := map[string]bool{}
	search := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || slices.ContainsFunc(except, func(part string) bool { return strings.Contains(path, part) }) {
			return nil // The node may just have removed it.
		}
		content, _ := os.ReadFile(path) // Likewise.
		for what, text := range wanted {
			if bytes.Contains(content, []byte(text)) {
				found[what] = true
			}
		}
		return nil
	}
	for _, n := range c.Nodes {
		for _, dir := range n.Dirs() {
			c.must(filepath.WalkDir(dir, search))
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// ExpectHidden fails the test unless the cluster serves them, says that they are encrypted, and has none in the clear.
func (m *Markers) ExpectHidden(c *Cluster, except ...string) {
	c.t.Helper()
	m.ReadBack(c)
	if found := m.FindOnDisks(c, except...); len(found) > 0 {
		c.t.Fatalf("the disks have these in the clear: %q", found)
	}
	c.Await("the blobs to be called encrypted", func() error { return unless(m.SaidToBeEncrypted(c), "they are not") })
}
