package rest

import (
	"net/url"
	"slices"
	"strings"
	"time"
)

// Each lookup walks a request's parameters, and each of them takes far more memory than it does bytes to send.
const maxParams = 256

// maxHostBytes is the longest name that DNS allows, with a port. A response may repeat the host for each entity.
const maxHostBytes = 255 + len(":65535")

// parse fills in what the request's target and its Headers say.
func (r *Request) parse(target string) error {
	_, target = cutAuthority(target)
	path, query, _ := strings.Cut(target, "?")
	pathErr := r.parsePath(path) // First, so that the access log has it whatever else is wrong.
	if version, found := r.lookupHeader("x-ms-version"); found {
		if !ValidVersion(version) {
			return InvalidHeader("x-ms-version", version)
		}
		r.Version = version
	}
	if host := r.Header("Host"); len(host) > maxHostBytes && r.parent == nil {
		return InvalidHeader("Host", host)
	}
	if pathErr != nil {
		return pathErr
	}
	err := r.parseQuery(query)
	r.DataLake = r.Service == Blob && r.parent == nil && r.speaksDataLake()
	return err
}

// cutAuthority divides an absolute URL into its host and port, and its path and query. Any other target has no host.
func cutAuthority(target string) (host, local string) {
	if !HasPrefixFold(target, "http://") && !HasPrefixFold(target, "https://") {
		return "", target
	}
	_, host, _ = strings.Cut(target, "://")
	if end := strings.IndexAny(host, "/?"); end >= 0 {
		host, local = host[:end], host[end:]
	}
	if !strings.HasPrefix(local, "/") {
		local = "/" + local
	}
	return host, local
}

// takeHostFrom lets the host of an absolute target replace the Host header (RFC 9112, 3.2.2).
func (r *Request) takeHostFrom(target string) {
	if host, _ := cutAuthority(target); host != "" {
		r.Headers = slices.Insert(r.Headers, 0, Field{"Host", host}) // The first header of a name is the one that counts.
	}
}

// parsePath finds the account at the start of the path, unless the host has the
// form of Azure's own, as in acme.blob.example.com.
func (r *Request) parsePath(raw string) error {
	path, err := unescape(raw, url.PathUnescape)
	if err != nil || !strings.HasPrefix(raw, "/") {
		return Fail("InvalidUri", "")
	}
	r.RawPath = raw
	if account, label := cutHost(r.Header("Host")); label != "" && serviceNamed(label) == r.Service {
		r.Account, r.Path, r.accountInHost = account, path[1:], true
	} else {
		r.Account, r.Path, _ = strings.Cut(path[1:], "/")
	}
	r.Account, r.Secondary = strings.CutSuffix(r.Account, secondarySuffix)
	return nil
}

func (r *Request) parseQuery(query string) error {
	for query != "" {
		var pair string
		pair, query, _ = strings.Cut(query, "&")
		if pair == "" {
			continue
		}
		rawName, rawValue, hasValue := strings.Cut(pair, "=")
		name, nameErr := unescape(rawName, url.QueryUnescape)
		value, valueErr := unescape(rawValue, url.QueryUnescape)
		if nameErr != nil || valueErr != nil || len(r.Params) == maxParams {
			return Fail("InvalidUri", "The query is malformed or has too many parameters.")
		}
		r.Params = append(r.Params, Field{strings.ToLower(name), value})
		if !hasValue {
			r.BareParam = name
		}
	}
	return nil
}

// unescape spares most text the slow search that the library begins with.
func unescape(text string, decode func(string) (string, error)) (string, error) {
	if strings.IndexByte(text, '%') < 0 && strings.IndexByte(text, '+') < 0 {
		return text, nil
	}
	return decode(text)
}

// ValidVersion reports whether text has the form of a version of the API. Any
// date will do, so that a new SDK works without a new server.
func ValidVersion(text string) bool {
	if len(text) != len(time.DateOnly) {
		return false
	}
	for i := range len(text) {
		if dash := time.DateOnly[i] == '-'; dash && text[i] != '-' || !dash && (text[i] < '0' || text[i] > '9') {
			return false
		}
	}
	month, day := text[5:7], text[8:]
	return "01" <= month && month <= "12" && "01" <= day && day <= "31"
}
