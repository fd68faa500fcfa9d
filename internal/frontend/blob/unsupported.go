package blob

import (
	"strake/internal/frontend/rest"
)

// unsupportedHeaders maps the start of a header's name to the feature that it asks for.
var unsupportedHeaders = []struct{ prefix, feature string }{
	{"x-ms-encryption-", "customer-provided keys or encryption scopes"},
	{"x-ms-source-encryption-", "customer-provided keys"},
	{"x-ms-default-encryption-scope", "encryption scopes"},
	{"x-ms-immutab", "immutability policies"},
	{"x-ms-legal-hold", "legal holds"},
	{"x-ms-expiry-", "expiry of blobs"},
	{"x-ms-copy-source-authorization", "Entra ID authorization"},
	{"x-ms-previous-snapshot-url", "managed disks"},
}

// RefuseUnsupported fails if the request asks for a feature that Strake does not have.
func RefuseUnsupported(r *rest.Request) error {
	for _, h := range r.Headers {
		for _, u := range unsupportedHeaders {
			if rest.HasPrefixFold(h.Name, u.prefix) && h.Value != "" && h.Value != "false" {
				return unsupported(u.feature)
			}
		}
	}
	return nil
}
