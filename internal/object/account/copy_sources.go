package account

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// OriginOf returns a URL's scheme, host and port in one spelling, or "" unless it is a plain HTTP or HTTPS URL.
func OriginOf(address *url.URL) string {
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[address.Scheme]
	if defaultPort == "" || address.Hostname() == "" || address.User != nil {
		return ""
	}
	return address.Scheme + "://" + strings.TrimSuffix(strings.ToLower(address.Host), defaultPort)
}

// ParseOrigin is OriginOf for an operator's text. It refuses a path, which would seem to confine what it does not.
// Its error does not repeat the text, which may hold a signature.
func ParseOrigin(text string) (string, error) {
	const maxBytes = 300
	address, err := url.Parse(strings.TrimSpace(text))
	if err != nil || OriginOf(address) == "" || strings.Trim(address.Path, "/") != "" || strings.ContainsAny(text, "?#*,") || len(text) > maxBytes {
		return "", errors.New("a source is a scheme, one host and perhaps a port, with no path or query, such as https://old.blob.core.windows.net")
	}
	return OriginOf(address), nil
}

// ChangeCopySources changes the outside origins that an account's copies may fetch from. Front-ends read
// those afresh for each copy, so none that begins after the return goes by the old ones.
func (g Registry) ChangeCopySources(ctx context.Context, name string, add, remove []string) (Account, error) {
	if err := g.Settle(ctx); err != nil {
		return Account{}, err
	}
	return g.amend(ctx, name, func(r *record, _ time.Time) error {
		for _, origin := range remove {
			if !slices.Contains(r.CopySources, origin) {
				return fmt.Errorf("%s is not among the sources of the account %s", origin, name)
			}
		}
		all := slices.DeleteFunc(slices.Concat(r.CopySources, add), func(origin string) bool { return slices.Contains(remove, origin) })
		slices.Sort(all)
		r.CopySources = slices.Compact(all)
		return CopySources.Check(len(r.CopySources))
	})
}
