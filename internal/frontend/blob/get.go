package blob

import (
	"crypto/md5"
	"io"
	"net/http"
	"strconv"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// maxSummedRangeBytes is the longest range whose checksum may be asked for.
const maxSummedRangeBytes = 4 << 20

func (c *call) stat() (blob.Status, error) {
	snapshot, k := c.in.snapshot("snapshot"), c.in.conditions()
	if c.in.invalid != nil {
		return blob.Status{}, c.in.invalid
	}
	return c.ref.Stat(c.r.Context(), snapshot, k)
}

func (c *call) getProperties() error {
	s, err := c.stat()
	if err != nil {
		return err
	}
	setProperties(c.w, &s, c.IsEncrypted())
	setDigest(c.w, "Content-MD5", s.ContentMD5)
	c.w.SetLength(s.Size)
	c.grant.Override(c.w)
	return nil
}

func (c *call) getMetadata() error {
	s, err := c.stat()
	if err != nil {
		return err
	}
	SetVersion(c.w, s.Modified)
	c.w.SetMetadata(s.Metadata)
	return nil
}

// proof is what a client asks to be given, to check a download by.
type proof struct{ md5, crc64, structured bool }

func (in *parser) proof(within blob.Range) proof {
	p := proof{in.flag("x-ms-range-get-content-md5"), in.flag("x-ms-range-get-content-crc64"), in.structured()}
	switch {
	case p.md5 && p.crc64, p.structured && (p.md5 || p.crc64):
		in.reject(rest.Fail("BothCrc64AndMd5HeaderPresent", ""))
	case (p.md5 || p.crc64) && within == blob.Range{}:
		in.reject(rest.MissingHeader("x-ms-range"))
	}
	return p
}

func (c *call) getBlob() error {
	if c.r.Method == http.MethodHead {
		return c.getProperties()
	}
	snapshot, within, k := c.in.snapshot("snapshot"), c.in.byteRange(), c.in.conditions()
	proof := c.in.proof(within)
	if c.in.invalid != nil {
		return c.in.invalid
	}
	content, err := source{c.ref, snapshot, k}.read(c.r.Context(), within)
	if validator := c.r.Header("If-Range"); validator != "" && within != (blob.Range{}) {
		if whole, wholeErr := c.wholeIfChanged(validator, content, err, snapshot, k); whole != nil || wholeErr != nil {
			content, err, within = whole, wholeErr, blob.Range{}
			proof.md5, proof.crc64 = false, false // Those are for ranges.
		}
	}
	if err != nil {
		return err
	}
	setProperties(c.w, &content.Status, c.IsEncrypted())
	if within == (blob.Range{}) {
		setDigest(c.w, "Content-MD5", content.ContentMD5)
	} else {
		c.w.Status = http.StatusPartialContent
		setContentRange(c.w, content.Range, content.Size)
		setDigest(c.w, "x-ms-blob-content-md5", content.ContentMD5)
	}
	c.grant.Override(c.w)
	return c.sendContent(content, proof)
}

// wholeIfChanged follows the read of a range, which gave part or partErr. It returns the whole blob unless that is
// the one that If-Range names. A date names none, since a blob can change twice in a second.
func (c *call) wholeIfChanged(validator string, part *blob.Content, partErr error, snapshot blob.Ticks, k blob.Conditions) (*blob.Content, error) {
	named := func(content *blob.Content) bool {
		return strings.Trim(validator, `"`) == string(content.Modified.AppendETag(nil))
	}
	if partErr == nil && named(part) || partErr != nil && rest.CodeOf(partErr) != blob.InvalidRange {
		return nil, nil
	}
	whole, err := source{c.ref, snapshot, k}.read(c.r.Context(), blob.Range{})
	if err != nil || partErr != nil && named(whole) {
		return nil, err
	}
	return whole, nil
}

func setContentRange(w *rest.Response, within blob.Range, size int64) {
	var scratch [scratchBytes]byte
	b := strconv.AppendInt(append(scratch[:0], "bytes "...), within.From, 10)
	b = strconv.AppendInt(append(b, '-'), within.To-1, 10)
	w.SetBytes("Content-Range", strconv.AppendInt(append(b, '/'), size, 10))
}

func (c *call) sendContent(content *blob.Content, p proof) error {
	if p == (proof{}) && (content.Served() || isSmall(content)) {
		return c.sendWhole(content)
	}
	c.r.LeaveLoops()
	if p.md5 || p.crc64 {
		return c.sendSummed(content, p)
	}
	length := content.Range.Len()
	source, err := sourceOf(c, content)
	if err != nil {
		return err
	}
	if p.structured {
		c.w.SetHeader(structuredHeader, structuredFormat)
		c.w.SetInt(structuredLengthHeader, length)
		c.w.Stream(structuredLength(length), &structuredDownload{source, length})
	} else {
		c.w.Stream(length, source)
	}
	return nil
}

// sourceOf reads small content before the status is sent, so that a failure can still be told.
func sourceOf(c *call, content *blob.Content) (*download, error) {
	if !isSmall(content) || content.Served() {
		source := openForClient(c, content)
		if err := source.transfer.CountAnswer(content.Range.Len()); err != nil {
			source.Close()
			return nil, err
		}
		return source, nil
	}
	data, err := readSmall(c, content)
	return &download{ready: data, release: func() {}}, err
}

// readWhole reserves so many bytes besides, as open does.
func readWhole(c *call, content *blob.Content, besides int64) ([]byte, error) {
	source, err := c.open(ownSource(c), content, besides)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	data := make([]byte, content.Range.Len())
	_, err = io.ReadFull(source, data)
	return data, err
}

const structuredLengthHeader = "x-ms-structured-content-length"

// IsEmpty reports whether a Get Blob or Get Blob Properties that succeeded was of an empty blob. No range of one can be read.
func IsEmpty(w *rest.Response) bool {
	for name, value := range w.Headers() {
		if name == structuredLengthHeader {
			return string(value) == "0"
		}
	}
	return w.Length() == 0
}

// sendWhole sends what the owner has served. It reads what a busy owner would not before
// the status is sent, so that a failure can still be told.
func (c *call) sendWhole(content *blob.Content) (err error) {
	data, memory := content.Data, content.Buffer
	if !content.Served() {
		if data, err = readSmall(c, content); err != nil {
			return err
		}
		memory = data
	}
	c.w.Send(data)
	c.w.Recycle(memory)
	return nil
}

// sendSummed reads a short range whole, since its checksum goes before it.
func (c *call) sendSummed(content *blob.Content, p proof) error {
	if content.Range.Len() > maxSummedRangeBytes {
		return rest.Fail("OutOfRangeInput", "A checksum can be had for a range of at most 4 MiB.")
	}
	if err := c.r.Cover(int(content.Range.Len())); err != nil {
		return err
	}
	data, err := readWhole(c, content, 0)
	if err != nil {
		return err
	}
	if p.md5 {
		sum := md5.Sum(data)
		setDigest(c.w, "Content-MD5", sum[:])
	} else {
		setDigest(c.w, "x-ms-content-crc64", crc64(0).update(data).bytes())
	}
	c.w.Send(data)
	return nil
}
