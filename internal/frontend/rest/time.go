package rest

import (
	"strings"
	"sync/atomic"
	"time"
)

const (
	httpTimeLayout = "Mon, 02 Jan 2006 15:04:05 GMT"
	isoTimeLayout  = "2006-01-02T15:04:05.0000000Z"
)

// second is an instant and its text as an HTTP date.
type second struct {
	unix int64
	text string
}

// present is the second of the latest response. Nearly every date that is read or written is that one.
var present atomic.Pointer[second]

func noteTime(now time.Time) {
	if known := present.Load(); known == nil || known.unix != now.Unix() {
		present.Store(&second{now.Unix(), string(AppendTime(nil, now))})
	}
}

// AppendTime appends t as HTTP writes dates. Its year must have four digits.
func AppendTime(b []byte, t time.Time) []byte {
	if known := present.Load(); known != nil && known.unix == t.Unix() {
		return append(b, known.text...)
	}
	t = t.UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	b = append(append(b, t.Weekday().String()[:3]...), ", "...)
	b = append(appendTwoDigits(b, day), ' ')
	b = append(append(b, month.String()[:3]...), ' ')
	b = append(appendTwoDigits(appendTwoDigits(b, year/100), year%100), ' ')
	b = append(appendTwoDigits(b, hour), ':')
	b = append(appendTwoDigits(b, minute), ':')
	return append(appendTwoDigits(b, second), " GMT"...)
}

func appendTwoDigits(b []byte, n int) []byte { return append(b, byte('0'+n/10), byte('0'+n%10)) }

// ParseTime reads a date as HTTP writes it, or as some clients do. It refuses the name of any other zone,
// which says nothing certain about its offset, and which time.Parse would take for UTC.
func ParseTime(text string) (t time.Time, ok bool) {
	if known := present.Load(); known != nil && known.text == text {
		return time.Unix(known.unix, 0).UTC(), true
	}
	if t, ok = parseHTTPTime(text); ok {
		return t, true
	}
	if strings.HasSuffix(text, " GMT") || strings.HasSuffix(text, " UTC") {
		return parseAny(text, "Mon, 2 Jan 2006 15:04:05 MST", time.RFC850)
	}
	return parseAny(text, "Mon, 2 Jan 2006 15:04:05 -0700", "Mon, 2 Jan 2006 15:04:05 GMT-0700", time.ANSIC)
}

// parseHTTPTime reads exactly what AppendTime writes. Nearly every request has such
// a date, and time.Parse is several times slower.
func parseHTTPTime(text string) (time.Time, bool) {
	if len(text) != len(httpTimeLayout) {
		return time.Time{}, false
	}
	twoDigits := func(at int) int { return int(text[at]-'0')*10 + int(text[at+1]-'0') }
	month := time.Month(strings.Index("JanFebMarAprMayJunJulAugSepOctNovDec", text[8:11])/3 + 1)
	t := time.Date(100*twoDigits(12)+twoDigits(14), month, twoDigits(5), twoDigits(17), twoDigits(20), twoDigits(23), 0, time.UTC)
	var written [len(httpTimeLayout)]byte
	return t, t.Year() <= 9999 && string(AppendTime(written[:0], t)) == text
}

// AppendISOTime appends t as ISO 8601, to the 100 ns tick.
func AppendISOTime(b []byte, t time.Time) []byte { return t.UTC().AppendFormat(b, isoTimeLayout) }

// ParseISOTime reads the forms of ISO 8601 that Azure accepts. A time without a zone is in UTC.
func ParseISOTime(text string) (t time.Time, ok bool) {
	return parseAny(text, time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly, "2006-01-02T15:04:05", "2006-01-02T15:04")
}

func parseAny(text string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t.UTC(), true
		}
	}
	return time.Time{}, false
}
