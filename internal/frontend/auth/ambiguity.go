package auth

import (
	"strings"

	"strake/internal/frontend/httpd"
	"strake/internal/frontend/rest"
)

// A string to sign is values joined by line feeds, colons and commas, none of which is escaped. Whoever
// chose one of the values could present the same string divided in other places, with the same signature.
// This file refuses all divisions but one.

// policyLine is the place of si among the lines of a service's signature.
const policyLine = 4

var errAmbiguousToken = failed("The signature could be read in another way: a field or the name that it is for holds a line feed, or a field looks like another.")

// checkLines refuses the lines of a shared access signature unless they are the only reading of their text.
// Not even a name may hold a line feed: one in a signed address would push the policy into the name, and so shed it.
func checkLines(r *rest.Request, t *token, lines []string) error {
	if strings.ContainsFunc(r.Query("sp"), func(c rune) bool { return c < 'a' || c > 'z' }) {
		return failed("The signature's permissions, sp, must be letters in lower case.")
	}
	versions := 0
	if isDelegated(r) {
		versions-- // Its key has a version too.
	}
	for i, line := range lines {
		if strings.Contains(line, "\n") {
			return errAmbiguousToken
		}
		if i > policyLine && rest.ValidVersion(line) {
			versions++
		}
	}
	// A later version has more lines. A name could supply those, but would leave the real version behind them.
	if namesPath := r.Service == rest.Blob && t.levels == "" && r.Query("sr") != "c"; namesPath && versions != 1 {
		return errAmbiguousToken
	}
	return nil
}

// checkParameters refuses a query, given in the order in which it is signed, that another would share a signature with.
func checkParameters(sorted []rest.Field) error {
	for i, p := range sorted {
		_, more, _ := strings.Cut(p.Value, "\n")
		if strings.ContainsAny(p.Name, ":\n") || strings.Contains(more, ":") {
			return failed("The signature could be read in another way: a query parameter looks like two.")
		}
		if p.Name == "" { // It would be signed as one is that has no equals sign.
			return failed("The signature could be read in another way: a query parameter has no name.")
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
