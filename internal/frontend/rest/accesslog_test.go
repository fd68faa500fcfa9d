package rest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTheAccessLogNamesEveryObjectThatARequestActsOn(t *testing.T) {
	for _, tc := range []struct {
		request                   Request
		source, snapshot, version string
	}{
		{request: Request{DataLake: true, Headers: []Field{{Name: "x-ms-rename-source", Value: "/scans/17?sig=secret"}}}, source: "/scans/17"},
		{request: Request{Headers: []Field{{Name: "x-ms-copy-source", Value: "https://me:secret@host/acme/scans/a%3Fb?sig=secret"}}}, source: "host/acme/scans/a%3Fb"},
		{request: Request{Headers: []Field{{Name: "x-ms-copy-source", Value: "://?sig=secret"}}}},
		{request: Request{Params: []Field{{Name: "snapshot", Value: "2027"}}}, snapshot: "2027"},
		{request: Request{Params: []Field{{Name: "versionid", Value: "2027"}}}, version: "2027"},
	} {
		if e := describe(&Response{}, &tc.request); e.Source != tc.source || e.Snapshot != tc.snapshot || e.Version != tc.version {
			t.Errorf("%v %v is logged as %+v", tc.request.Headers, tc.request.Params, e)
		}
	}
}

func TestNoSignatureIsLoggedThatWasJoinedOnByMistake(t *testing.T) {
	for _, target := range []string{
		"/acme/box?comp=list?sig=secret", "/acme/box/a?snapshot=1?sig=secret", "/acme/box/a%3Fsp%3Dr%26sig%3Dsecret", "/acme/box/a&sp=r&sig=secret", "/acme&sig=secret",
	} {
		r, err := NewRequest(t.Context(), Blob, "GET", target, Field{"x-ms-copy-source", "http://localhost" + target})
		if line := fmt.Sprint(describe(&Response{}, r)); err != nil || strings.Contains(line, "secret") {
			t.Errorf("%s is logged as %s: %v", target, line, err)
		}
	}
}

func TestNoEscapingHidesASignature(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		text := []string{"a?sp=r&sig=", "a/SIG=", "sig=", `a\u0026sig=`, "100%&sig=", `a\u0026sig\u003d`, `a&\u0073ig\\u003D`}[i%7]
		for range random.IntN(5) {
			var escaped []byte
			for _, b := range []byte(text) {
				if b == '%' || random.IntN(3) == 0 {
					escaped = fmt.Appendf(escaped, "%%%02X", b)
				} else {
					escaped = append(escaped, b)
				}
			}
			text = string(escaped)
		}
		if got := withoutSignature(text + "secret"); got != text {
			t.Fatalf("%ssecret is logged as %s", text, got)
		}
	}
	var parts PartLog
	parts.AddOperation(&Request{Headers: []Field{{"x-ms-client-request-id", "a?sig=secret"}}}, "PUT", "a&sig=secret", 204, "")
	if line := fmt.Sprint(parts.entries); strings.Contains(line, "secret") {
		t.Errorf("an operation is logged as %s", line)
	}
}

func TestARequestWithABadVersionIsLoggedWithItsPath(t *testing.T) {
	r, err := NewRequest(t.Context(), Blob, "GET", "/acme/box/design=1", Field{"x-ms-version", "bad"})
	if e := describe(&Response{}, r); err == nil || e.Account != "acme" || e.Key != "box/design=1" {
		t.Errorf("it is logged as %+v: %v", e, err)
	}
}
