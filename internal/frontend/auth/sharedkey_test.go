package auth

import (
	"strings"
	"testing"
	"time"

	"strake/internal/frontend/rest"
)

// Each text is what follows the standard headers in the string that a client signs, with a bar for a line feed.
func TestEveryCorrectSpellingOfASignatureIsAccepted(t *testing.T) {
	const own, old, recent = "/devstoreaccount1", "2015-04-05", "2016-05-31"
	emptyType := []rest.Field{{Name: "x-ms-blob-content-type"}}
	for story, tc := range map[string]struct {
		service               rest.Kind
		version, target, text string
		headers               []rest.Field
		refused               bool
	}{
		"the secondary as the primary":       {rest.Blob, recent, own + "-secondary/box", "USUAL" + own + own + "/box", nil, false},
		"the secondary as it is":             {rest.Queue, recent, own + "-secondary/box", "USUAL" + own + own + "-secondary/box", nil, false},
		"a table's secondary":                {rest.Table, recent, own + "-secondary/?comp=stats", own + own + "/?comp=stats", nil, false},
		"the primary as the secondary":       {rest.Blob, recent, own + "/box", "USUAL" + own + own + "-secondary/box", nil, true},
		"a container with such a name":       {rest.Blob, recent, own + "-secondary/b", "USUAL" + own + own + "/b", []rest.Field{{Name: "Host", Value: "devstoreaccount1-secondary.blob.example"}}, true},
		"a bare parameter as a value":        {rest.Blob, recent, own + "/b?comp=page&Update", "USUAL" + own + own + "/b|:Update|comp:page", nil, false},
		"a bare parameter as a name":         {rest.Blob, recent, own + "/b?comp=page&update", "USUAL" + own + own + "/b|comp:page|update:", nil, false},
		"an empty parameter as a bare one":   {rest.Blob, recent, own + "/b?update=", "USUAL" + own + own + "/b|:update", nil, true},
		"a bare one loses its name":          {rest.Blob, recent, own + "/b?=update", "USUAL" + own + own + "/b|:update", nil, true},
		"a bare one ahead of its namesake":   {rest.Blob, recent, own + "/b?snapshot&snapshot=1", "USUAL" + own + own + "/b|:snapshot|snapshot:1", nil, true},
		"an empty header is left out":        {rest.Blob, old, own + "/b", "USUAL" + own + own + "/b", emptyType, false},
		"an empty header is signed":          {rest.Blob, old, own + "/b", "x-ms-blob-content-type:|USUAL" + own + own + "/b", emptyType, false},
		"a later version leaves it out":      {rest.Blob, recent, own + "/b", "USUAL" + own + own + "/b", emptyType, true},
		"an empty one ahead of its namesake": {rest.Blob, old, own + "/b", "x-ms-a:1|USUAL" + own + own + "/b", []rest.Field{{Name: "x-ms-a"}, {Name: "x-ms-a", Value: "1"}}, true},
		"all three at once":                  {rest.Blob, old, own + "-secondary/b?update", "USUAL" + own + own + "/b|:update", emptyType, false},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			date := string(rest.AppendTime(nil, time.Now()))
			text := "GET||||||||||||" + strings.Replace(tc.text, "USUAL", "x-ms-date:"+date+"|x-ms-version:"+tc.version+"|", 1)
			if tc.service == rest.Table {
				text = "GET|||" + date + "|" + tc.text
			}
			signature := sign(development.Keys[0], []byte(strings.ReplaceAll(text, "|", "\n")))
			headers := append([]rest.Field{{Name: "x-ms-date", Value: date}, {Name: "x-ms-version", Value: tc.version}, {Name: "Authorization", Value: "SharedKey " + development.Name + ":" + signature}}, tc.headers...)
			if got := w.outcome(request(t, tc.service, tc.target, headers...), Need{}, ""); (got == denied) != tc.refused || got != denied && got != "" {
				t.Errorf("%s: got %q", story, got)
			}
		})
	}
}
