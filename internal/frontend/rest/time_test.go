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

func TestThePresentSecondIsReadAndWrittenLikeAnyOther(t *testing.T) {
	now := time.Date(2027, 12, 31, 23, 59, 59, 5e8, time.FixedZone("", 3600))
	for _, noted := range []time.Duration{0, time.Second, -time.Hour} {
		noteTime(now.Add(noted))
		for step := -2 * time.Second; step <= 2*time.Second; step += time.Second / 4 {
			at := now.Add(step)
			text := string(AppendTime(nil, at))
			if parsed, ok := ParseTime(text); text != at.UTC().Format(httpTimeLayout) || !ok || parsed != at.Truncate(time.Second).UTC() {
				t.Errorf("%v is written as %q, and read as %v", at, text, parsed)
			}
		}
	}
}
