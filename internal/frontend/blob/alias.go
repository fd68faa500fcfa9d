package blob

import (
	"net/http"
	"slices"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// fileComponents are the values of comp in the writes that Data Lake SDKs send to this API.
var fileComponents = []string{"metadata", "properties", "lease", "tags", "tier"}

// followAlias lets a path that the Data Lake API has written answer to its name with slashes before it, unless
// a blob has that name. That API takes /a for a, and JavaScript's SDK for it then reads /a through this one.
// Blobs that this API has written have only their own names, and nothing is created or deleted through an alias.
func (c *call) followAlias() error {
	trimmed := c.ref
	trimmed.Name = strings.TrimLeft(c.ref.Name, "/")
	sentForFiles := c.in.onlyReads() || c.r.Method == http.MethodPut && slices.Contains(fileComponents, c.r.Query("comp"))
	if trimmed.Name == c.ref.Name || trimmed.Name == "" || !sentForFiles || c.grant.OneObject() || c.r.Query("snapshot")+c.r.Query("versionid") != "" {
		return nil
	}
	_, err := c.ref.Stat(c.r.Context(), 0, blob.Conditions{})
	if rest.CodeOf(err) != "BlobNotFound" {
		return err
	}
	status, err := trimmed.Stat(c.r.Context(), 0, blob.Conditions{})
	if err == nil && status.IsFile() {
		c.ref = trimmed
	}
	if rest.CodeOf(err) == "BlobNotFound" {
		return nil
	}
	return err
}
