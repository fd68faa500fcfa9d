package rest

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"strake/internal/frontend/httpd"
)

func TestSubrequestsStayInTheirAccount(t *testing.T) {
	outer := &Request{Service: Blob, Account: "acct", state: newState(t.Context(), nil, nil)}
	for message, want := range map[string]string{
		"DELETE /acct/c/b HTTP/1.1\r\nA: b\r\n\r\n":                                  "c/b|",
		"DELETE /c/b? HTTP/1.1\r\n":                                                  "c/b|",
		"DELETE /other/c/b HTTP/1.1\n\n":                                             "other/c/b|",
		"PUT http://h:1/acct/t(k='a b') HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}\r\n": "t(k='a b')|{}",
	} {
		sub, err := outer.Subrequest([]byte(message))
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := sub.ReadBody(10); sub.Account != "acct" || sub.Path+"|"+string(body) != want {
			t.Errorf("%q: got %s, %s, %s", message, sub.Account, sub.Path, body)
		}
	}
}

func TestAHostMayNameTheAccount(t *testing.T) {
	for host, want := range map[string]string{
		"127.0.0.1:10000":                 "first second http://127.0.0.1:10000/first",
		"storage.example.com":             "first second http://storage.example.com/first",
		"acme.blob.example.com:10000":     "acme first/second http://acme.blob.example.com:10000",
		"acme-secondary.blob.example.com": "acme first/second http://acme-secondary.blob.example.com",
	} {
		r, err := NewRequest(t.Context(), Blob, "GET", "/first/second", Field{"Host", host})
		if got := r.Account + " " + r.Path + " " + r.Endpoint(); err != nil || got != want {
			t.Errorf("%s: got %s, %v", host, got, err)
		}
	}
}

func TestADeleteThatNamesADataLakeSDKIsThatAPIs(t *testing.T) {
	const pathStyle, json, java = "127.0.0.1:10000", "application/json", "azsdk-java-azure-storage-file-datalake/12.28.0 (17.0.15; Linux)"
	for _, tc := range []struct {
		host, agent, accept string
		want                bool
	}{
		{pathStyle, "azsdk-python-storage-dfs/12.12.0 Python/3.11.7", json, true},
		{pathStyle, "loader/2 azsdk-python-storage-dfs/12.27.0 Python/3.11.7", "*/*", true},
		{pathStyle, "azsdk-js-storagedatalake/12.12.0 (NODE-VERSION v20.20.2; Linux)", json, true},
		{pathStyle, "azsdk-net-Storage.Files.DataLake/12.20.0 (.NET 8.0.1; Linux)", json, true},
		{pathStyle, java, json, true},
		{pathStyle, java, "application/xml", false},
		{"acme.blob.example.com", java, json, false},
		{pathStyle, "azsdk-js-storageblob/12.35.0 core-rest-pipeline/1.26.0", json, false},
		{pathStyle, "our-datalake/1 azsdk-js-storageblob/12.35.0", json, false},
	} {
		r, err := NewRequest(t.Context(), Blob, "DELETE", "/first/second/third", Field{"Host", tc.host}, Field{"User-Agent", tc.agent}, Field{"Accept", tc.accept})
		if err != nil || r.DataLake != tc.want {
			t.Errorf("%+v: got %t, %v", tc, r.DataLake, err)
		}
	}
}

func TestADeleteIsTheDataLakesByItsHostOrItsParameters(t *testing.T) {
	for _, tc := range []struct {
		host, query string
		want        bool
	}{
		{"acme.blob.example.com", "", false},
		{"acme.dfs.example.com", "", true},
		{"127.0.0.1:10000", "", false},
		{"127.0.0.1:10000", "?timeout=30", false},
		{"127.0.0.1:10000", "?recursive=false", true},
		{"127.0.0.1:10000", "?paginated=false", true},
		{"127.0.0.1:10000", "?continuation=x", true},
	} {
		for _, accept := range []string{"application/json", "application/xml"} {
			r, err := NewRequest(t.Context(), Blob, "DELETE", "/first/second/third"+tc.query, Field{"Host", tc.host}, Field{"Accept", accept})
			if err != nil || r.DataLake != tc.want {
				t.Errorf("%+v, accepting %s: got %t, %v", tc, accept, r.DataLake, err)
			}
		}
	}
}

func TestMetadataIsChecked(t *testing.T) {
	for headers, want := range map[string]string{
		"x-ms-meta-_a1: v":                          "",
		"x-ms-meta-: v":                             "EmptyMetadataKey",
		"x-ms-meta-1a: v":                           "InvalidMetadata",
		"x-ms-meta-a-b: v":                          "InvalidMetadata",
		"x-ms-meta-a: v\nx-ms-meta-A: w":            "InvalidMetadata",
		"x-ms-meta-a: " + strings.Repeat("v", 8191): "",
		"x-ms-meta-b: " + strings.Repeat("v", 8192): "MetadataTooLarge",
	} {
		var r Request
		var err error
		if r.Headers, err = httpd.AppendHeaders(nil, headers); err != nil {
			t.Fatal(err)
		}
		if _, err := r.Metadata(); CodeOf(err) != want {
			t.Errorf("%.40q: got %v, want %q", headers, err, want)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add("GET /acct/c/b?a=1&b=%20 HTTP/1.1\r\nx-ms-version: 2020-01-01\r\nx-ms-meta-a: b\r\n\r\nbody")
	f.Add("PUT https://h?x HTTP/1.1\nContent-Length: -1\n\n")
	f.Fuzz(func(t *testing.T, message string) {
		outer := &Request{Account: "acct", Version: LatestVersion, state: newState(t.Context(), nil, nil)}
		_, _ = outer.Source(message) // It must only not panic.
		r, err := outer.Subrequest([]byte(message))
		if err != nil {
			if status := (Codes{}).Explain(err).Status; status != http.StatusBadRequest {
				t.Fatalf("status %d for %v", status, err)
			}
			return
		}
		if _, err := r.ReadBody(len(message)); err != nil || r.Account != "acct" || !ValidVersion(r.Version) {
			t.Fatalf("got %+v, %v", r, err)
		}
		if metadata, err := r.Metadata(); err == nil {
			for name, value := range metadata.All() {
				if r.Header(MetadataPrefix+name) != value {
					t.Fatalf("metadata %q is %q", name, value)
				}
			}
		}
	})
}

func FuzzEscapedTextReadsBack(f *testing.F) {
	f.Add("a<b>&\"'\r\n\t é😀]]>")
	f.Add("\x00\xff\uffff")
	f.Fuzz(func(t *testing.T, text string) {
		var got string
		if err := xml.Unmarshal(append(AppendEscaped([]byte("<a>"), text), "</a>"...), &got); err != nil {
			t.Fatal(err)
		}
		if got != text && !strings.ContainsRune(got, utf8.RuneError) {
			t.Fatalf("got %q", got)
		}
	})
}

func FuzzTimeReadsBack(f *testing.F) {
	f.Add(uint64(1_800_000_000))
	f.Fuzz(func(t *testing.T, seconds uint64) {
		const year10000 = 253402300800
		want := time.Unix(int64(seconds%year10000), 0).UTC()
		text := string(AppendTime(nil, want))
		if got, ok := ParseTime(text); !ok || !got.Equal(want) || text != want.Format(http.TimeFormat) {
			t.Fatalf("%s is written %s and read as %s", want, text, got)
		}
	})
}
