package datalake

import (
	"bytes"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// relabel gives p the properties and the content headers that the rename has, and reports whether that changed it.
func (n *renaming) relabel(p *blob.Properties) (changed bool, err error) {
	was, given := kindOf(p), n.WriteOptions
	if len(given.Metadata) > 0 && was == directory {
		if given.Metadata, err = n.directoryMetadata(); err != nil {
			return false, err
		}
	}
	for field, value := range map[*[]byte][]byte{&p.Metadata: given.Metadata, &p.ContentMD5: given.Headers.ContentMD5} {
		if len(value) > 0 && !bytes.Equal(*field, value) {
			*field, changed = value, true
		}
	}
	for field, value := range map[*string]string{
		&p.ContentType: given.Headers.ContentType, &p.ContentEncoding: given.Headers.ContentEncoding, &p.CacheControl: given.Headers.CacheControl,
		&p.ContentLanguage: given.Headers.ContentLanguage, &p.ContentDisposition: given.Headers.ContentDisposition,
	} {
		if value != "" && *field != value {
			*field, changed = value, true
		}
	}
	if kindOf(p) != was {
		return false, rest.InvalidHeader(propertiesHeader, n.r.Header(propertiesHeader))
	}
	return changed, nil
}

// checkUnchanged is for a destination that the rename does not write. One that an earlier try has made passes.
func (n *renaming) checkUnchanged(p blob.Properties) error {
	changed, err := n.relabel(&p)
	if changed {
		return rest.Fail("InvalidInput", "A rename cannot change the properties of a path that stays where it is.")
	}
	return err
}
