package auth

import (
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/test/must"
)

func TestAWebPageCannotUseTheEmulatorsKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		acme := must.Get(w.registry.Create(t.Context(), "acme"))
		for host, want := range map[string]string{
			"127.0.0.1:10000": "", "[::1]:10000": "", "127.1": "", "LocalHost:10000": "", "strake": "", "a.localhost.": "", "host.docker.internal": "",
			"attacker.com:10000": denied, "attacker.com.": denied, "localhost.attacker.com": denied, "127.0.0.1.attacker.com": denied, "0.0.0.0:10000": denied,
		} {
			r, other := signed(t, development.Name, development.Keys[0], time.Now()), signed(t, "acme", acme.Keys[0], time.Now())
			r.Headers, other.Headers = append(r.Headers, rest.Field{Name: "Host", Value: host}), append(other.Headers, rest.Field{Name: "Host", Value: host})
			w.expect(host, r, want)
			w.expect(host+" with a secret key", other, "")
			r.TLS = true
			w.expect(host+" with TLS", r, "")
		}
		for origin, want := range map[string]string{"http://localhost:3000": "", "https://attacker.com": denied, "http://192.0.2.1": denied, "null": denied, "": denied} {
			r := sas(t, rest.Queue, "box/messages?sv=2020-12-06&sp=r&se=2100-01-01", "r||2100-01-01|/queue/devstoreaccount1/box||||2020-12-06")
			r.Headers = []rest.Field{{Name: "Host", Value: "127.0.0.1"}, {Name: "Sec-Fetch-Site", Value: "cross-site"}, {Name: "Origin", Value: origin}}
			if got := w.outcome(r, read, "box"); got != want {
				t.Errorf("from %q: got %q, want %q", origin, got, want)
			}
		}
	})
}

func TestABrowserThatDoesNotNameItsSiteCannotUseTheEmulatorsKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for _, tc := range []struct{ agent, header, value, want string }{
			{"Mozilla/5.0", "Accept", "image/*", denied},
			{"Mozilla/5.0", "Origin", "http://attacker.com", denied},
			{"Mozilla/5.0", "Origin", "http://localhost:3000", ""},
			{"Mozilla/5.0", "Sec-Fetch-Site", "none", ""},
			{"Mozilla/5.0 PowerShell/7.4", "x-ms-version", "2020-12-06", ""},
			{"curl/8.0", "Accept", "*/*", ""},
		} {
			r := sas(t, rest.Queue, "box/messages?sv=2020-12-06&sp=r&se=2100-01-01", "r||2100-01-01|/queue/devstoreaccount1/box||||2020-12-06")
			r.Headers = []rest.Field{{Name: "Host", Value: "[::ffff:7f00:1]:10001"}, {Name: "User-Agent", Value: tc.agent}, {Name: tc.header, Value: tc.value}}
			if got := w.outcome(r, read, "box"); got != tc.want {
				t.Errorf("%+v: got %q", tc, got)
			}
		}
	})
}
