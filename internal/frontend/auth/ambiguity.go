package auth

import (
	"strings"

	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
)

// A string to sign is values joined by line feeds, colons and commas, none of which is escaped. Whoever
// chose one of the values could present the same string divided in other places, with the same signature.
// This file refuses all divisions but one.

// Places among the lines of a service's signature.
const (
	resourceLine = 3
	policyLine   = 4
)

var errAmbiguousToken = failed("The signature could be read in another way: a field holds a line feed, or looks like another field.")

// checkLines refuses the lines of a shared access signature unless they are the only reading of their text.
func checkLines(r *rest.Request, t *token, lines []string) error {
	if strings.ContainsFunc(r.Query("sp"), func(c rune) bool { return c < 'a' || c > 'z' }) {
		return failed("The signature's permissions, sp, must be letters in lower case.")
	}
	namesPath := r.Service == rest.Blob && t.levels == "" && r.Query("sr") != "c"
	for i, line := range lines {
		if strings.Contains(line, "\n") && !(namesPath && i == resourceLine) {
			return errAmbiguousToken
		}
	}
	if namesPath && !endsPlainly(lines) {
		return errAmbiguousToken
	}
	return nil
}

// endsPlainly reports whether it is clear where the path in a blob's or a directory's signature ends, though a
// name may hold line feeds. A path that had swallowed other fields, or had been cut short, would leave the real
// version or the real resource on a line of its own.
func endsPlainly(lines []string) bool {
	_, more, hasLineFeed := strings.Cut(lines[resourceLine], "\n")
	for line := range strings.SplitSeq(more, "\n") {
		if rest.ValidVersion(line) || strings.HasPrefix(line, "/") {
			return false
		}
	}
	versions := 0
	for _, line := range lines[policyLine+1:] {
		if rest.ValidVersion(line) {
			versions++
		}
	}
	return versions == 1 && !(hasLineFeed && rest.ValidVersion(lines[policyLine]))
}

// checkParameters refuses a query, given in the order in which it is signed, that another would share a signature with.
func checkParameters(sorted []rest.Field) error {
	for i, p := range sorted {
		_, more, _ := strings.Cut(p.Value, "\n")
		if strings.ContainsAny(p.Name, ":\n") || strings.Contains(more, ":") {
			return failed("The signature could be read in another way: a query parameter looks like two.")
		}
		// Every include counts, and no timeout does.
		if i > 0 && p.Name == sorted[i-1].Name && p.Name != "include" && p.Name != "timeout" {
			return failed("The signature could be read in another way: a query parameter is repeated.")
		}
	}
	return nil
}

// checkHeaders is checkParameters for the x-ms- headers, without that prefix. Two of one name are signed
// as one with a comma, but only the first is obeyed. Repeated metadata gets a refusal of its own.
func checkHeaders(sorted []rest.Field) error {
	for i, h := range sorted {
		if i > 0 && httpd.SameName(h.Name, sorted[i-1].Name) && !rest.HasPrefixFold(h.Name, "meta-") && !httpd.SameName(h.Name, "client-request-id") {
			return failed("The signature could be read in another way: an x-ms- header is repeated.")
		}
	}
	return nil
}
