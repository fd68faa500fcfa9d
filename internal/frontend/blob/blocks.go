package blob

import (
	"bytes"
	"encoding/xml"
	"net/http"
	"strings"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

const (
	maxBlockBytes     = 4000 << 20
	maxBlockListBytes = 8 << 20
)

// MaxAppendBytes is the size of the largest block of an append blob.
const MaxAppendBytes = 100 << 20

// openBlock is openPayload for bytes that must not be none.
func (c *call) openBlock(limit int64) (*payload, error) {
	p, err := c.openPayload(limit)
	if err == nil && p.length == 0 {
		p.Close()
		return nil, rest.InvalidHeader("Content-Length", "0")
	}
	return p, err
}

func (c *call) putBlock() error {
	c.checkNewName()
	text, given := c.r.LookupQuery("blockid")
	if !given {
		return rest.MissingQuery("blockid")
	}
	id, ok := blob.ParseBlockID(text)
	if !ok {
		return rest.InvalidQuery("blockid", text)
	}
	k := blob.Conditions{LeaseID: c.in.leaseID("x-ms-lease-id"), CreateOnly: !c.grant.Has('w')}
	p, err := c.openBlock(maxBlockBytes)
	if err != nil {
		return err
	}
	defer p.Close()
	return c.receive(p, func(body blob.Body) error { return c.ref.PutBlock(c.r.Context(), id, body, k) })
}

var blockSources = map[string]blob.BlockSource{"Committed": blob.Committed, "Uncommitted": blob.Uncommitted, "Latest": blob.Latest}

var blockListShape = rest.Shape{"BlockList": {"Latest*", "Committed*", "Uncommitted*"}}

// parseBlockList keeps the order of the entries, whatever their kinds.
func parseBlockList(document []byte) ([]blob.BlockChoice, error) {
	const maxTags = 2*blob.MaxBlocks + 3 // Two for each block and for the list, and the declaration.
	if bytes.Count(document, []byte("<")) > maxTags {
		return nil, rest.Fail("BlockListTooLong", "") // Before it costs memory.
	}
	var list struct {
		XMLName xml.Name `xml:"BlockList"`
		Entries []struct {
			XMLName xml.Name
			ID      string `xml:",chardata"`
		} `xml:",any"`
	}
	if err := blockListShape.Decode(document, &list); err != nil {
		return nil, err
	}
	if len(list.Entries) > blob.MaxBlocks {
		return nil, rest.Fail("BlockListTooLong", "")
	}
	choices := make([]blob.BlockChoice, len(list.Entries))
	for i, entry := range list.Entries {
		id, ok := blob.ParseBlockID(strings.TrimSpace(entry.ID))
		if !ok {
			return nil, rest.Fail("InvalidBlockList", "A block's ID is not valid Base64 of 1 to 64 bytes.")
		}
		choices[i] = blob.BlockChoice{ID: id, From: blockSources[entry.XMLName.Local]}
	}
	return choices, nil
}

func (c *call) putBlockList() error {
	c.checkNewName()
	c.parseImmutability()
	attributes, k := c.in.attributes(blob.Headers{}), c.in.writeConditions()
	document, sums, err := c.document(maxBlockListBytes)
	if rest.CodeOf(err) == "RequestBodyTooLarge" { // The most blocks fit, with the longest IDs.
		return rest.Fail("BlockListTooLong", "")
	} else if err != nil {
		return err
	}
	choices, err := parseBlockList(document)
	if err != nil {
		return err
	}
	c.ref = blob.WithBaseline(c.ref)
	receipt, err := blob.Renewing(c.ref, c.goOn).PutBlockList(c.r.Context(), choices, attributes, k)
	sums.report(c.w)
	c.w.SetBool("x-ms-request-server-encrypted", c.IsEncrypted())
	return c.answer(http.StatusCreated, receipt, err)
}

var blockListTypes = map[string]blob.BlockSource{"": blob.Committed, "committed": blob.Committed, "uncommitted": blob.Uncommitted, "all": blob.Latest}

func (c *call) getBlockList() error {
	snapshot, k := c.in.snapshot("snapshot"), c.in.conditions()
	which, known := blockListTypes[strings.ToLower(c.r.Query("blocklisttype"))]
	if !known {
		c.in.reject(rest.InvalidQuery("blocklisttype", c.r.Query("blocklisttype")))
	}
	if which&blob.Uncommitted != 0 { // These are never public.
		c.in.reject(c.grant.Allow(auth.ToBlob("r"), c.ref.Container.Name))
	}
	if c.in.invalid != nil {
		return c.in.invalid
	}
	list, err := blob.Renewing(c.ref, c.goOn).BlockList(c.r.Context(), snapshot, which, k)
	if err != nil {
		return err
	}
	if list.Modified != 0 {
		SetVersion(c.w, list.Modified)
	}
	c.w.SetInt("x-ms-blob-content-length", list.Size)
	x := c.w.XML()
	x.Open("BlockList")
	writeBlocks(x, "CommittedBlocks", list.Committed)
	writeBlocks(x, "UncommittedBlocks", list.Uncommitted)
	x.Close("BlockList")
	return nil
}

func writeBlocks(x rest.XML, element string, blocks []blob.Block) {
	x.Open(element)
	for _, block := range blocks {
		x.Open("Block")
		x.Text("Name", blob.FormatBlockID(block.ID))
		x.Int("Size", block.Size)
		x.Close("Block")
	}
	x.Close(element)
}

const appendPositionHeader = "x-ms-blob-condition-appendpos"

func (c *call) appendBlock() error {
	appendix := &blob.Appendix{
		Conditions: c.in.writeConditions(), Position: c.in.number(appendPositionHeader), MaxSize: c.in.number("x-ms-blob-condition-maxsize"),
	}
	p, err := c.openBlock(MaxAppendBytes)
	if err != nil {
		return err
	}
	defer p.Close()
	return c.receive(p, func(body blob.Body) error {
		appendix.Body = body
		receipt, err := c.ref.Append(c.r.Context(), appendix)
		if err == nil {
			c.Packer.Notice(c.ref, receipt)
		}
		SetVersion(c.w, receipt.Modified)
		c.w.SetInt("x-ms-blob-append-offset", receipt.Size-body.Len())
		c.w.SetInt("x-ms-blob-committed-block-count", receipt.Blocks)
		return err
	})
}

func (c *call) seal() error {
	position, k := c.in.number(appendPositionHeader), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	receipt, err := c.ref.Seal(c.r.Context(), position, k)
	c.w.SetBool("x-ms-blob-sealed", true)
	return c.answer(http.StatusOK, receipt, err)
}
