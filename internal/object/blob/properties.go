package blob

import (
	"strconv"
	"strings"
	"time"

	"strake/internal/base"
	"strake/internal/format"
)

// Ticks is a time in units of 100 ns since 1970. Zero stands for none.
type Ticks base.Ticks

const (
	ticksPerSecond Ticks = base.TicksPerSecond
	tick                 = base.Tick

	// ticksBefore1970 makes ETags look like Azure's, which count from the year 1.
	ticksBefore1970 = 62_135_596_800 * ticksPerSecond
)

// TicksOf converts t, rounding down.
func TicksOf(t time.Time) Ticks { return Ticks(base.TicksOf(t)) }

// Time converts t to UTC.
func (t Ticks) Time() time.Time { return base.Ticks(t).Time() }

// AppendETag appends, without quotes, the ETag of something last changed at t.
func (t Ticks) AppendETag(dst []byte) []byte {
	dst = append(dst, "0x"...)
	digits := len(dst)
	dst = strconv.AppendUint(dst, uint64(t+ticksBefore1970), 16)
	for i := digits; i < len(dst); i++ {
		if dst[i] >= 'a' {
			dst[i] -= 'a' - 'A'
		}
	}
	return dst
}

// TicksOfETag reverses AppendETag for a header's value, which a proxy may have made weak.
func TicksOfETag(etag string) (t Ticks, ok bool) {
	digits, found := strings.CutPrefix(strings.Trim(strings.TrimPrefix(etag, "W/"), `"`), "0x")
	n, err := strconv.ParseInt(digits, 16, 64)
	return Ticks(n) - ticksBefore1970, found && err == nil
}

// Type is the way in which a blob is written.
type Type uint8

// The numbers are stored.
const (
	BlockBlob  Type = 1
	AppendBlob Type = 2
	PageBlob   Type = 3
)

// String is Azure's name for the type.
func (t Type) String() string {
	switch t {
	case AppendBlob:
		return "AppendBlob"
	case PageBlob:
		return "PageBlob"
	}
	return "BlockBlob"
}

// Tier is an access tier. In a cluster that has hard disks, the bytes of all but Hot move there without waiting for their age.
type Tier string

// Archive is the one tier that changes an answer: its blobs cannot be read.
const Hot, Cool, Cold, Archive Tier = "Hot", "Cool", "Cold", "Archive"

func (t Tier) isCool() bool { return t == Cool || t == Cold || t == Archive }

// Tag is a label by which a blob can be found.
type Tag struct{ Name, Value string }

func (t *Tag) code(c *codec) {
	text(c, &t.Name)
	text(c, &t.Value)
}

// Headers are the HTTP headers that a blob is served with.
type Headers struct {
	ContentType, ContentEncoding, ContentLanguage, ContentDisposition, CacheControl string

	ContentMD5 []byte
}

func (h *Headers) code(c *codec) {
	text(c, &h.ContentType)
	text(c, &h.ContentEncoding)
	text(c, &h.ContentLanguage)
	text(c, &h.ContentDisposition)
	text(c, &h.CacheControl)
	c.bytes(&h.ContentMD5)
}

// Attributes are what a client chooses when it creates a blob.
type Attributes struct {
	Headers
	Metadata []byte // Opaque here, but to keepingMark.
	Tags     []Tag
	Tier     Tier // Empty for the account's default.
}

func (a *Attributes) code(c *codec) {
	a.Headers.code(c)
	c.bytes(&a.Metadata)
	list(c, &a.Tags, (*Tag).code)
	text(c, &a.Tier)
}

// Origin records the copy that made a blob. A copy is complete once it exists.
type Origin struct {
	ID, Source string // Empty if the blob is no copy.
	Completed  Ticks
	Size       int64

	Delivery string // If not empty, it tells which rename made the blob, and of what. See Movable.DeliveryTo. An import keeps its Provenance here.
}

// forgetCopy follows a write after which Azure shows no copy's properties. A rename must still know its own work.
func (o *Origin) forgetCopy() { *o = Origin{Delivery: o.Delivery} }

// deliverySeparator comes between the stored ID and a delivery, if there is one.
const deliverySeparator = "\x00"

func (o *Origin) code(c *codec) {
	stored := o.ID
	if o.Delivery != "" {
		stored += deliverySeparator + o.Delivery
	}
	text(c, &stored)
	if c.decoding {
		o.ID, o.Delivery, _ = strings.Cut(stored, deliverySeparator)
	}
	if o.ID != "" {
		text(c, &o.Source)
		number(c, &o.Completed)
		number(c, &o.Size)
	}
}

// Properties are all that is known of a blob or a snapshot, but for its content.
type Properties struct {
	History
	Attributes
	Type        Type
	Size        int64
	Created     Ticks
	Modified    Ticks // Also its ETag.
	TierChanged Ticks
	Lease       Lease
	Origin      Origin

	Immutability Immutability

	Blocks   int64 // How many have been appended or flushed.
	Sealed   bool  // Of an append blob.
	Sequence int64 // Of a page blob.

	// File is set on a block blob that the Data Lake API has created, flushed or renamed, here or where it was imported from.
	// No blob from before format 8 has it. Format 8 left it on a copy of a file, and overrode it with NoFile.
	File, NoFile bool

	// modifiedOffset is how far Modified is ahead of the run time from which the blob's age counts.
	modifiedOffset Ticks

	// relabelledAfter is how long after that its tags or its tier last changed, or it was undeleted, from format 8.
	relabelledAfter Ticks
}

// IsFile reports whether the blob is marked as one that the Data Lake API has written.
func (p *Properties) IsFile() bool { return p.File && !p.NoFile }

// MarkAsFile sets or clears that mark. A front-end of format 8 takes an empty or a flushed blob for a file unless it has NoFile.
func (p *Properties) MarkAsFile(is bool, gate *format.Gate) {
	p.File = is && p.Type == BlockBlob
	p.NoFile = !is && p.Type == BlockBlob && (p.Size == 0 || p.Blocks > 0) && !gate.AtLeast(format.V9)
}

// These are set in a stored Type if modifiedOffset, Immutability or relabelledAfter follows it. Properties with none are as in format 6.
const (
	offsetFollows       Type = 1 << 6
	immutabilityFollows Type = 1 << 5
	relabellingFollows  Type = 1 << 4

	// Nothing follows these.
	noFile Type = 1 << 3
	isFile Type = 1 << 2
)

func (p *Properties) codeType(c *codec) {
	stored := p.Type
	if p.modifiedOffset != 0 {
		stored |= offsetFollows
	}
	if p.Immutability != (Immutability{}) {
		stored |= immutabilityFollows
	}
	if p.relabelledAfter != 0 {
		stored |= relabellingFollows
	}
	if p.NoFile {
		stored |= noFile
	}
	if p.File {
		stored |= isFile
	}
	number(c, &stored)
	if c.decoding {
		p.Type = stored &^ (offsetFollows | immutabilityFollows | relabellingFollows | noFile | isFile)
		p.NoFile, p.File = stored&noFile != 0, stored&isFile != 0
		p.modifiedOffset, p.Immutability, p.relabelledAfter = 0, Immutability{}, 0
	}
	if stored&immutabilityFollows != 0 {
		p.Immutability.code(c)
	}
	if stored&offsetFollows != 0 {
		number(c, &p.modifiedOffset)
	}
	if stored&relabellingFollows != 0 {
		number(c, &p.relabelledAfter)
	}
}

func (p *Properties) code(c *codec) {
	p.History.code(c)
	p.Attributes.code(c)
	p.codeType(c)
	number(c, &p.Size)
	number(c, &p.Created)
	number(c, &p.Modified)
	number(c, &p.TierChanged)
	p.Lease.code(c)
	p.Origin.code(c)
	number(c, &p.Blocks)
	c.flag(&p.Sealed)
	number(c, &p.Sequence)
}

// Status is a blob's properties as its owner saw them at one time.
type Status struct {
	Properties
	Now Ticks // In run time.
}

func (s *Status) code(c *codec) {
	s.Properties.code(c)
	number(c, &s.Now)
}

// Receipt describes a blob just after a write.
type Receipt struct {
	Type     Type
	Modified Ticks
	Size     int64
	Blocks   int64
	Sequence int64
	Snapshot Ticks // The snapshot that was taken, if any.
	Version  Ticks // The version that was made, if any.
	Lease    Lease
	Now      Ticks // In run time.
}

func (r *Receipt) code(c *codec) {
	number(c, &r.Type)
	number(c, &r.Modified)
	number(c, &r.Size)
	number(c, &r.Blocks)
	number(c, &r.Sequence)
	number(c, &r.Snapshot)
	number(c, &r.Version)
	r.Lease.code(c)
	number(c, &r.Now)
}
