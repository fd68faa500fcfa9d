package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/frontend/rest"
)

// maxClockSkew is how far a signed request's date may be from the front-end's clock.
const maxClockSkew = 15 * time.Minute

func (a *Authorizer) bySharedKey(r *rest.Request, authorization string) (Grant, error) {
	scheme, credentials, _ := strings.Cut(authorization, " ")
	name, signature, complete := strings.Cut(credentials, ":")
	switch {
	case !complete || scheme != "SharedKey" && scheme != "SharedKeyLite":
		return Grant{}, failed("The Authorization header is not of the form 'SharedKey account:signature'.")
	case name != r.Account:
		return Grant{}, failed("The Authorization header names another account than the URL does.")
	default:
		k, err := a.checkSharedKey(r, formOf(scheme), signature)
		if err != nil {
			return Grant{}, err
		}
		t, err := a.checkTimes(r.Context(), func(t times) error {
			// Either time may be the right one, and whoever has the key could sign with any date.
			if err := checkDate(requestDate(r), t.now); err != nil && checkDate(requestDate(r), t.byClocks) != nil {
				return err
			}
			return nil
		})
		if err != nil {
			return Grant{}, err
		}
		k.use.note(t.now)
		return Grant{owner: true, key: k}, nil
	}
}

func (a *Authorizer) checkSharedKey(r *rest.Request, base form, signature string) (*key, error) {
	text := texts.Get().(*canonicalText)
	defer texts.Put(text)
	used, err := a.directory.verify(r, rest.ByKey, func(k *key) bool {
		if k.signed(text.build(r, r.Account, base), signature) {
			return true
		}
		open := choicesIn(r, base)
		for chosen := open; chosen != 0; chosen = (chosen - 1) & open { // Each combination of them.
			if k.signed(text.build(r, r.Account, base|chosen), signature) {
				return true
			}
		}
		return false
	})
	if err != nil || used != nil {
		return used, cmp.Or(err, text.ambiguity)
	}
	return nil, failed("The signature is not that of any of the account's keys. The string to sign was '" +
		string(text.build(r, r.Account, base)) + "'.")
}

// Authorization returns the header with which a client signs a request that it is about to send.
func Authorization(r *rest.Request, account string, secret []byte) string {
	s := keyState{mac: hmac.New(sha256.New, secret)}
	return "SharedKey " + account + ":" + string(s.sign(new(canonicalText).build(r, account, 0)))
}

func requestDate(r *rest.Request) string {
	if date := r.Header("x-ms-date"); date != "" {
		return date
	}
	return r.Header("Date")
}

func checkDate(text string, now time.Time) error {
	date, ok := rest.ParseTime(text)
	if !ok {
		return failed("The request has no valid x-ms-date or Date header.")
	}
	if now.Sub(date).Abs() > maxClockSkew {
		return failed("The request's date, " + text + ", is more than 15 minutes from the server's.")
	}
	return nil
}

// form picks one of the ways in which a request may have been signed.
type form uint8

const (
	lite          form = 1 << iota // The scheme says so. The others are a client's choices.
	byteOrder                      // Older clients sort headers as bytes, and not as Azure does.
	asPrimary                      // The path lacks the account's suffix -secondary, as Azure prescribes.
	bareAsValue                    // A parameter with no equals sign is a value with no name, as in the older .NET SDKs.
	noEmptyHeader                  // An empty x-ms- header is left out, as Azure prescribes before emptyHeadersSince.
)

const (
	serviceHeaderPrefix = "x-ms-"
	emptyHeadersSince   = "2016-05-31"
)

func formOf(scheme string) form {
	if scheme == "SharedKeyLite" {
		return lite
	}
	return 0
}

// choicesIn returns those that can change a request's string to sign.
func choicesIn(r *rest.Request, base form) (open form) {
	if r.Secondary && !r.AccountInHost() {
		open |= asPrimary
	}
	if r.Service == rest.Table {
		return open
	}
	if r.BareParam != "" && base&lite == 0 {
		open |= bareAsValue
	}
	isEmpty := func(h rest.Field) bool { return h.Value == "" && rest.HasPrefixFold(h.Name, serviceHeaderPrefix) }
	if r.Version < emptyHeadersSince && slices.ContainsFunc(r.Headers, isEmpty) {
		open |= noEmptyHeader
	}
	return open | byteOrder
}

// canonicalText is the memory in which the string to sign is built.
type canonicalText struct {
	b      []byte
	fields []rest.Field

	ambiguity error // Set if another request has the same string.
}

var texts = sync.Pool{New: func() any { return new(canonicalText) }}

// build returns r's string to sign, which is good until the next call.
func (t *canonicalText) build(r *rest.Request, account string, f form) []byte {
	t.b, t.ambiguity = t.b[:0], nil
	switch {
	case r.Service == rest.Table && f&lite != 0:
		t.lines(requestDate(r))
	case r.Service == rest.Table:
		t.lines(r.Method, r.Header("Content-MD5"), r.Header("Content-Type"), requestDate(r))
	case f&lite != 0:
		t.lines(r.Method, r.Header("Content-MD5"), r.Header("Content-Type"), standardDate(r))
		t.serviceHeaders(r, f)
	default:
		t.lines(r.Method, r.Header("Content-Encoding"), r.Header("Content-Language"), signedLength(r),
			r.Header("Content-MD5"), r.Header("Content-Type"), standardDate(r), r.Header("If-Modified-Since"),
			r.Header("If-Match"), r.Header("If-None-Match"), r.Header("If-Unmodified-Since"), r.Header("Range"))
		t.serviceHeaders(r, f)
	}
	path := r.RawPath
	if f&asPrimary != 0 {
		path = r.PrimaryPath()
	}
	t.b = append(append(append(t.b, '/'), account...), path...)
	if r.Service != rest.Table && f&lite == 0 {
		t.parameters(r, f)
	} else if comp, found := r.LookupQuery("comp"); found {
		t.b = append(append(t.b, "?comp="...), comp...)
	}
	return t.b
}

func (t *canonicalText) lines(values ...string) {
	for _, value := range values {
		t.b = append(append(t.b, value...), '\n')
	}
}

// standardDate is the Date header, which x-ms-date overrides.
func standardDate(r *rest.Request) string {
	if r.Header("x-ms-date") != "" {
		return ""
	}
	return r.Header("Date")
}

func signedLength(r *rest.Request) string {
	const zeroSignsAsEmptySince = "2015-02-21"
	length := r.Header("Content-Length")
	if length == "0" && cmp.Or(r.Version, rest.LatestVersion) >= zeroSignsAsEmptySince {
		return ""
	}
	return length
}

// serviceHeaders adds a line for each x-ms- header.
func (t *canonicalText) serviceHeaders(r *rest.Request, f form) {
	const prefix = serviceHeaderPrefix
	t.fields = t.fields[:0]
	for _, h := range r.Headers {
		if rest.HasPrefixFold(h.Name, prefix) {
			t.fields = append(t.fields, rest.Field{Name: h.Name[len(prefix):], Value: h.Value})
		}
	}
	order := compareAsAzure
	if f&byteOrder != 0 {
		order = compareAsBytes
	}
	slices.SortStableFunc(t.fields, order)
	t.ambiguity = checkHeaders(t.fields) // With the empty ones, or one could be put ahead of its namesake.
	if f&noEmptyHeader != 0 {
		t.fields = slices.DeleteFunc(t.fields, func(h rest.Field) bool { return h.Value == "" })
	}
	for i, h := range t.fields {
		if i > 0 && strings.EqualFold(h.Name, t.fields[i-1].Name) {
			t.b[len(t.b)-1] = ','
		} else {
			t.b = append(appendLower(append(t.b, prefix...), h.Name), ':')
		}
		t.lines(h.Value)
	}
}

// parameters adds the query, sorted by name and then by value.
func (t *canonicalText) parameters(r *rest.Request, f form) {
	t.fields = append(t.fields[:0], r.Params...)
	slices.SortFunc(t.fields, func(a, b rest.Field) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
	t.ambiguity = cmp.Or(t.ambiguity, checkParameters(t.fields))
	if f&bareAsValue != 0 {
		if i := slices.Index(t.fields, rest.Field{Name: strings.ToLower(r.BareParam)}); i >= 0 {
			t.fields = slices.Insert(slices.Delete(t.fields, i, i+1), 0, rest.Field{Value: r.BareParam})
		}
	}
	for i, p := range t.fields {
		if i > 0 && p.Name == t.fields[i-1].Name {
			t.b = append(t.b, ',')
		} else {
			t.b = append(append(append(t.b, '\n'), p.Name...), ':')
		}
		t.b = append(t.b, p.Value...)
	}
}

func appendLower(b []byte, s string) []byte {
	for i := range len(s) {
		b = append(b, lower(s[i]))
	}
	return b
}

func lower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}

func compareAsBytes(a, b rest.Field) int {
	return strings.Compare(strings.ToLower(a.Name), strings.ToLower(b.Name))
}

// collationRank orders the characters of header names as Azure does. Those of
// rank 0, hyphens above all, only break ties.
var collationRank = func() (rank [256]int) {
	for i, c := range "!#$%&*.^_`|~+0123456789abcdefghijklmnopqrstuvwxyz" {
		rank[c] = i + 1
	}
	return rank
}()

func compareAsAzure(first, second rest.Field) int {
	a, b := first.Name, second.Name
	for {
		var rankA, rankB int
		rankA, a = nextRank(a)
		rankB, b = nextRank(b)
		if rankA != rankB {
			return rankA - rankB
		}
		if rankA == 0 {
			return breakTie(first.Name, second.Name)
		}
	}
}

// nextRank returns the rank of the first character that has one, or 0, and what follows it.
func nextRank(name string) (rank int, after string) {
	for ; rank == 0 && name != ""; name = name[1:] {
		rank = collationRank[lower(name[0])]
	}
	return rank, name
}

// breakTie orders names that differ only in their hyphens: the one whose hyphen
// comes earlier sorts later.
func breakTie(a, b string) int {
	for i := range min(len(a), len(b)) {
		switch x, y := lower(a[i]), lower(b[i]); {
		case x == y:
		case collationRank[x] == 0 && collationRank[y] == 0:
			return cmp.Compare(x, y)
		default:
			return collationRank[y] - collationRank[x]
		}
	}
	return len(a) - len(b)
}
