package rest

import (
	"testing"
	"time"
)

func FuzzParseHTTPTime(f *testing.F) {
	for _, text := range []string{
		"Fri, 01 Jan 2027 04:05:06 GMT", "Tue, 29 Feb 2028 23:59:59 GMT", "Mon, 29 Feb 2027 00:00:00 GMT",
		"Fri, 01 anF 2027 04:05:06 GMT", "Fri, 01 Jan 2027 24:05:06 GMT", "Fri, 00 Jan 0000 04:05:06 GMT",
		"Fri, 01 Jan :027 04:05:06 GMT", "Fri, 01 Jan 2027 04:05:06 PST", "",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := time.Parse(httpTimeLayout, text)
		canonical := err == nil && want.Format(httpTimeLayout) == text
		if got, ok := parseHTTPTime(text); ok != canonical || ok && !got.Equal(want) {
			t.Errorf("%q: got %v, %t; want %v, %t", text, got, ok, want, canonical)
		}
	})
}
