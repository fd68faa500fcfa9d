package blob

import "testing"

func TestConditions(t *testing.T) {
	// Half a second past a whole one, which is all that a client is told.
	p := &Properties{Modified: second(50) + ticksPerSecond/2, Attributes: Attributes{Tags: []Tag{{"depot", "Leeds"}}}}
	etag := `"` + string(p.Modified.AppendETag(nil)) + `"`
	at := func(n int64) Optional { return Optional{true, int64(second(n))} }
	const unmet = "ConditionNotMet"
	for name, tc := range map[string]struct {
		k                            Conditions
		read, write, replace, create string
	}{
		"none":                   {Conditions{}, "", "", "", ""},
		"match":                  {Conditions{IfMatch: etag}, "", "", "", unmet},
		"match without quotes":   {Conditions{IfMatch: etag[1 : len(etag)-1]}, "", "", "", unmet},
		"match one of several":   {Conditions{IfMatch: `"0x1", ` + etag}, "", "", "", unmet},
		"match any":              {Conditions{IfMatch: "*"}, "", "", "", unmet},
		"match another":          {Conditions{IfMatch: `"0x1"`}, unmet, unmet, unmet, unmet},
		"none match":             {Conditions{IfNoneMatch: etag}, NotModified, unmet, unmet, ""},
		"none match another":     {Conditions{IfNoneMatch: `"0x1"`}, "", "", "", ""},
		"none match any":         {Conditions{IfNoneMatch: "*"}, "UnsatisfiableCondition", unmet, "BlobAlreadyExists", ""},
		"modified since earlier": {Conditions{IfModifiedSince: at(49)}, "", "", "", ""},
		"modified since then":    {Conditions{IfModifiedSince: at(50)}, NotModified, unmet, unmet, ""},
		"unmodified since then":  {Conditions{IfUnmodifiedSince: at(50)}, "", "", "", ""},
		"unmodified since early": {Conditions{IfUnmodifiedSince: at(49)}, unmet, unmet, unmet, ""},
		"ETag overrides date":    {Conditions{IfMatch: etag, IfUnmodifiedSince: at(49)}, unmet, "", "", unmet},
		"either change is read":  {Conditions{IfNoneMatch: etag, IfModifiedSince: at(49)}, "", unmet, unmet, ""},
		"tags hold":              {Conditions{IfTags: `depot = 'Leeds'`}, "", "", "", unmet},
		"tags do not":            {Conditions{IfTags: `depot = 'York'`}, unmet, unmet, unmet, unmet},
		"may only create":        {Conditions{CreateOnly: true}, "", "", "UnauthorizedBlobOverwrite", ""},
	} {
		got := [...]string{
			codeOf(tc.k.admitRead(p, present)), codeOf(tc.k.admitWrite(p, present)),
			codeOf(tc.k.admitCreate(p, present)), codeOf(tc.k.admitFirst(Lease{}, present)),
		}
		if want := [...]string{tc.read, tc.write, tc.replace, tc.create}; got != want {
			t.Errorf("%s: read, write, replace and create gave %q, want %q", name, got, want)
		}
	}
}
