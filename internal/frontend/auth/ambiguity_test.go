package auth

import (
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/test/must"
)

// Each text is what an application signed, with a bar for a line feed. Each target divides it in other places.
func TestASignatureCannotBeDividedInOtherPlaces(t *testing.T) {
	const (
		terms, box, safe = "r||2100-01-01|", "/blob/devstoreaccount1/box", "/blob/devstoreaccount1/safe"
		forSafe          = "r||9999-01-01|" + safe + "||||2020-12-06|c|||||||"
		plain            = "?sp=r&se=2100-01-01&sr=b&sv=2020-12-06"
	)
	cases := map[string]struct {
		service      rest.Kind
		text, target string
	}{
		"a blob's name holds a whole signature": {rest.Blob,
			terms + box + "/" + forSafe + "||||2020-12-06|b|||||||",
			"safe/x?sv=2020-12-06&sr=c&se=9999-01-01&sp=" + terms + box + "/r&rsct=||||2020-12-06|b|||||||"},
		"a table's key holds one": {rest.Blob,
			terms + "/table/devstoreaccount1/box||||2019-02-02|" + forSafe + "|||",
			"safe/x?sv=2020-12-06&sr=c&se=9999-01-01&sp=" + terms + "/table/devstoreaccount1/box||||2019-02-02|r&rsct=|||"},
		"a name is cut short": {rest.Blob,
			terms + box + "/a||||2020-12-06|b|||||||.png||||2020-12-06|b|||||||",
			"box/a" + plain + "&rsct=.png||||2020-12-06|b|||||||"},
		"a name is cut short, as a later version": {rest.Blob,
			terms + box + "/a||||2018-11-09|bs|2015-02-21|||||",
			"box/a?sp=r&se=2100-01-01&sr=bs&sv=2018-11-09&snapshot=2015-02-21"},
		"the path swallows the policy, the address and the protocol": {rest.Blob,
			terms + box + "/a|gone|10.0.0.1|https|2020-12-06|b||||name=||||2020-12-06|b|||||||",
			"box/a|gone|10.0.0.1|https|2020-12-06|b||||name=" + plain},
		"a directory swallows them": {rest.Blob,
			terms + box + "/a|gone|10.0.0.1|https|2020-12-06|b||||name=||||2020-12-06|d|||||||",
			"box/a|gone|10.0.0.1|https|2020-12-06|b||||name=/b?sp=r&se=2100-01-01&sr=d&sdd=1&sv=2020-12-06"},
		"the version becomes the policy": {rest.Blob,
			terms + box + "/a|gone|10.0.0.1|https|2015-04-05|||2015-04-05|||||",
			"box/a|gone|10.0.0.1|https?sp=r&se=2100-01-01&sr=b&sv=2015-04-05&si=2015-04-05"},
		"the path swallows the real resource": {rest.Blob,
			terms + safe + "/a|" + box + "/b||||2020-12-06|b|||||||",
			"safe/a|" + box + "/b" + plain},
		"an address pushes the policy into the name": {rest.Blob,
			terms + box + "/a|gone||||2020-12-06|b|||||||",
			"box/a|gone" + plain},
		"a protocol pushes the address there too": {rest.Blob,
			terms + box + "/a|gone|10.0.0.1||||2020-12-06|d|||||||",
			"box/a|gone|10.0.0.1/b?sp=r&se=2100-01-01&sr=d&sdd=1&sv=2020-12-06"},
		"a table's first key swallows its last": {rest.Table,
			terms + "/table/devstoreaccount1/box||||2019-02-02|a||||a|||",
			"box()?tn=box&sp=r&se=2100-01-01&sv=2019-02-02&spk=a&erk=|a|||"},
		"a table's signature passes for a container's": {rest.Blob,
			terms + "/devstoreaccount1/box||2013-08-15|a|b|||",
			"box/x?sp=r&se=2100-01-01&sr=c&sv=2013-08-15&rscc=a&rscd=b"},
		"a container's passes for a queue's": {rest.Queue,
			terms + "/devstoreaccount1/box||2012-02-12",
			"box?sp=r&se=2100-01-01&sv=2012-02-12"},
		"an account's permissions swallow its terms": {rest.Queue,
			"devstoreaccount1|l|b|s||x|q|o||2100-01-01|||2019-02-02|",
			"box?sp=l|b|s||x&ss=q&srt=o&se=2100-01-01&sv=2019-02-02"},
	}
	inWorld(t, func(t *testing.T, w *world) {
		for name, tc := range cases {
			w.rules.Policies = []access.Policy{{ID: "2015-04-05"}}
			_, err := w.Authenticate(sas(t, tc.service, strings.ReplaceAll(tc.target, "|", "%0A"), tc.text))
			if rest.CodeOf(err) != denied || strings.Contains(err.Error(), "string to sign") {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

func TestOddValuesThatHaveOneReadingKeepTheirSignatures(t *testing.T) {
	const terms, signedTerms = "sp=ipoer&se=2100-01-01&sv=2020-12-06", "ipoer||2100-01-01|"
	inWorld(t, func(t *testing.T, w *world) {
		w.rules.Policies = []access.Policy{{ID: "2024-01-01"}}
		for _, r := range []*rest.Request{
			sas(t, rest.Blob, "box/a/b%0A?sr=d&sdd=1&"+terms, signedTerms+"/blob/devstoreaccount1/box/a||||2020-12-06|d|||||||"),
			sas(t, rest.Blob, "box/a%0A2020-12-06?sr=c&"+terms, signedTerms+"/blob/devstoreaccount1/box||||2020-12-06|c|||||||"),
			sas(t, rest.Blob, "box/2024-01-01?sr=b&si=2024-01-01&"+terms, signedTerms+"/blob/devstoreaccount1/box/2024-01-01|2024-01-01|||2020-12-06|b|||||||"),
			sas(t, rest.Table, "box()?tn=box&spk=2024-01-01&"+terms, signedTerms+"/table/devstoreaccount1/box||||2020-12-06|2024-01-01|||"),
		} {
			if got := w.outcome(r, read, "box"); got != "" {
				t.Errorf("%q: %s", r.Path, got)
			}
		}
	})
}

func TestASharedKeysSignatureFitsOneRequest(t *testing.T) {
	type message struct {
		query   string
		sources []string
	}
	cases := map[string]struct {
		signed, sent message
		want         string
	}{
		"a value swallows the next parameter": {message{query: "a=1&snapshot=S"}, message{query: "a=1%0Asnapshot:S"}, denied},
		"a name swallows it":                  {message{query: "a=1&snapshot=s"}, message{query: "a:1%0Asnapshot=s"}, denied},
		"a name swallows part of its value":   {message{query: "prefix=a:b"}, message{query: "prefix:a=b"}, denied},
		"a value is cut at a comma":           {message{query: "prefix=a,b"}, message{query: "prefix=a&prefix=b"}, denied},
		"a header is cut at a comma":          {message{sources: []string{"a,b"}}, message{sources: []string{"a", "b"}}, denied},
		"a list comes in parts":               {message{query: "include=a,b"}, message{query: "include=b&include=a"}, ""},
		"a prefix has a line feed":            {message{query: "prefix=a:%0Ab"}, message{query: "prefix=a:%0Ab"}, ""},
	}
	inWorld(t, func(t *testing.T, w *world) {
		for name, tc := range cases {
			build := func(m message) (*rest.Request, string) {
				r := request(t, rest.Blob, "/devstoreaccount1/box?"+m.query, rest.Field{Name: "x-ms-date", Value: string(rest.AppendTime(nil, time.Now()))})
				for _, source := range m.sources {
					r.Headers = append(r.Headers, rest.Field{Name: "x-ms-copy-source", Value: source})
				}
				return r, sign(development.Keys[0], new(canonicalText).build(r, r.Account, 0))
			}
			_, signature := build(tc.signed)
			r, own := build(tc.sent)
			if own != signature {
				t.Fatalf("%s: the two requests do not share a signature", name)
			}
			r.Headers = append(r.Headers, rest.Field{Name: "Authorization", Value: "SharedKey devstoreaccount1:" + signature})
			w.expect(name, r, tc.want)
		}
	})
}

// The application signs one parameter, whose value its user chose, and the user sends two. That is byte for byte
// the request of an application that meant both, so it must be accepted. The one with the line feed is refused.
func TestALineFeedInASignedValueSignsAnHonestRequestToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		signedAs := func(query string) *rest.Request {
			r := request(t, rest.Blob, "/devstoreaccount1/box/b?"+query, rest.Field{Name: "x-ms-date", Value: string(rest.AppendTime(nil, time.Now()))})
			signature := sign(development.Keys[0], new(canonicalText).build(r, r.Account, 0))
			r.Headers = append(r.Headers, rest.Field{Name: "Authorization", Value: "SharedKey devstoreaccount1:" + signature})
			return r
		}
		meant, honest := signedAs("timeout=1%0Aversionid:V"), signedAs("timeout=1&versionid=V")
		if !slices.Equal(meant.Headers, honest.Headers) {
			t.Errorf("a server could tell %v from %v", meant.Headers, honest.Headers)
		}
		w.expect("the honest request", honest, "")
		w.expect("the one with the line feed", meant, denied)
	})
}

// Azure's string to sign has an empty line for a bound that is empty, and for one that is missing. So whoever
// holds a signature for the empty partition key can drop its bounds, and has an honest one for the whole table.
func TestASignatureForTheEmptyPartitionKeyIsOneForTheWholeTable(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for _, bounds := range []string{"&spk=&epk=", ""} {
			r := sas(t, rest.Table, "rows()?tn=rows&sv=2019-02-02&sp=r&se=2100-01-01"+bounds, "r||2100-01-01|/table/devstoreaccount1/rows||||2019-02-02||||")
			if granted := must.Get(w.Authenticate(r)).KeyRange(); granted != (KeyRange{}) {
				t.Errorf("with %q it grants %+v", bounds, granted)
			}
		}
	})
}
