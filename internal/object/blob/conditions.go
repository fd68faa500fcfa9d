package blob

import (
	"cmp"
	"strings"
)

// Conditions are what a request demands of a blob before it may go ahead.
type Conditions struct {
	IfMatch, IfNoneMatch               string   // As sent: "*", or a list of ETags.
	IfModifiedSince, IfUnmodifiedSince Optional // In Ticks.
	IfTags                             string   // A valid TagCondition.
	LeaseID                            string

	// CreateOnly means that the sender may create the blob, but not replace it.
	CreateOnly bool
}

func (k *Conditions) code(c *codec) {
	text(c, &k.IfMatch)
	text(c, &k.IfNoneMatch)
	k.IfModifiedSince.code(c)
	k.IfUnmodifiedSince.code(c)
	text(c, &k.IfTags)
	text(c, &k.LeaseID)
	c.flag(&k.CreateOnly)
}

// admitRead decides whether p may be read.
func (k *Conditions) admitRead(p *Properties, now Ticks) error {
	if k.IfNoneMatch == "*" {
		return errUnsatisfiable
	}
	if k.IfMatch != "" && !matches(k.IfMatch, p.Modified) ||
		k.IfUnmodifiedSince.Set && modifiedSince(p.Modified, k.IfUnmodifiedSince) || !k.tagsHold(p.Tags) {
		return errCondition
	}
	if k.IfNoneMatch != "" || k.IfModifiedSince.Set {
		changed := k.IfNoneMatch != "" && !matches(k.IfNoneMatch, p.Modified) ||
			k.IfModifiedSince.Set && modifiedSince(p.Modified, k.IfModifiedSince)
		if !changed {
			return notModified(p.Modified)
		}
	}
	return p.Lease.admit(k.LeaseID, false, onBlob, now)
}

// admitFirst decides whether a blob may be made where there is none, though uncommitted blocks may have a lease.
func (k *Conditions) admitFirst(staged Lease, now Ticks) error {
	if k.IfMatch != "" || k.IfTags != "" {
		return errCondition
	}
	return staged.admit(k.LeaseID, true, onBlob, now)
}

// admitCreate decides whether a new blob may take the place of old.
func (k *Conditions) admitCreate(old *Properties, now Ticks) error {
	switch {
	case k.CreateOnly:
		return errOverwrite
	case k.IfNoneMatch == "*" && k.LeaseID != "":
		// Azure lets a lease's holder through, and its Python SDK relies on that.
		others := *k
		others.IfNoneMatch = ""
		return others.admitWrite(old, now)
	case k.IfNoneMatch == "*": // Azure tells of a lease first.
		return cmp.Or(old.Lease.admit("", true, onBlob, now), error(errAlreadyExists))
	}
	return k.admitWrite(old, now)
}

// admitWrite decides whether p may be changed.
func (k *Conditions) admitWrite(p *Properties, now Ticks) error {
	if err := k.check(p.Modified, p.Tags); err != nil {
		return err
	}
	return p.Lease.admit(k.LeaseID, true, onBlob, now)
}

// AdmitUnleased decides whether something that has no blob, and so no lease and no tags, may be changed.
func (k *Conditions) AdmitUnleased(modified Ticks) error {
	return k.admitWrite(&Properties{Modified: modified}, modified)
}

// AdmitShown decides whether something that has no blob may be read, by the status that it is shown with.
func (k *Conditions) AdmitShown(s *Status) error { return k.admitRead(&s.Properties, s.Now) }

// check applies the conditions of a write, but for its lease, to something that
// exists. An ETag condition overrides the date condition of the same sense.
func (k *Conditions) check(modified Ticks, tags []Tag) error {
	switch {
	case k.IfMatch != "" && !matches(k.IfMatch, modified),
		k.IfMatch == "" && k.IfUnmodifiedSince.Set && modifiedSince(modified, k.IfUnmodifiedSince),
		k.IfNoneMatch != "" && matches(k.IfNoneMatch, modified),
		k.IfNoneMatch == "" && k.IfModifiedSince.Set && !modifiedSince(modified, k.IfModifiedSince),
		!k.tagsHold(tags):
		return errCondition
	}
	return nil
}

func (k *Conditions) tagsHold(tags []Tag) bool {
	if k.IfTags == "" {
		return true
	}
	filter, err := ParseTagCondition(k.IfTags)
	return err == nil && filter.Matches(tags)
}

// modifiedSince compares whole seconds, which are all that HTTP dates have.
func modifiedSince(modified Ticks, since Optional) bool {
	return modified-modified%ticksPerSecond > Ticks(since.Value)
}

func matches(etags string, modified Ticks) bool {
	var buffer [20]byte
	current := modified.AppendETag(buffer[:0])
	for etag := range strings.SplitSeq(etags, ",") {
		etag = strings.TrimSpace(etag)
		if etag == "*" || strings.Trim(etag, `"`) == string(current) {
			return true
		}
	}
	return false
}
