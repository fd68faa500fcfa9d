package blob

import (
	"encoding/xml"
	"io"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/rpc"
)

// partList is the answer to Get Block List or to Get Page Ranges.
type partList struct {
	XMLName xml.Name
	Blocks  []struct {
		Name string
		Size int64
	} `xml:"CommittedBlocks>Block"`
	Pages      []struct{ Start, End int64 } `xml:"PageRange"`
	NextMarker string
}

var (
	errSourceChanged = rpc.Errorf(rpc.Unavailable, "the copy's source has changed while it was being read")
	errSourceParts   = badSource("Its host lists blocks or pages that are not those of a blob of its size.")
)

// partsOf returns the blocks or the written pages of a source that is being fetched whole. A client that adds
// to a blob by listing its blocks would otherwise lose what was there. Parted is false if the copy is to be of one piece.
func (o *outsideSource) partsOf(source *payload) (parts []blob.Part, parted bool, err error) {
	kind := source.outside.Get("x-ms-blob-type")
	query := map[string]string{"BlockBlob": "comp=blocklist&blocklisttype=committed", "PageBlob": "comp=pagelist&maxresults=10000"}[kind]
	if query == "" || source.length == 0 {
		return nil, false, nil
	}
	o.r.CountAsArrival() // The content has begun to come, though it is read only after the list.

	if err := o.r.Reserve(receiveBytes(source.length)); err != nil { // It must not wait for that while it holds the list's memory.
		return nil, false, err
	}
	list, etag, err := o.fetchParts(query)
	switch unlisted := len(list.Blocks) == 0 && kind == "BlockBlob"; {
	case err != nil:
		return nil, false, err
	case list.XMLName.Local != strings.TrimSuffix(kind, "Blob")+"List":
		return nil, false, errSourceParts
	case strings.Trim(etag, `"`) != strings.Trim(source.outside.Get("ETag"), `"`) && (etag != "" || !unlisted): // Azure gives none for a blob that was put whole.
		return nil, false, errSourceChanged
	case unlisted || list.NextMarker != "":
		return nil, false, nil
	case kind == "PageBlob":
		parts, err = list.pagesOf(source.length)
	default:
		parts, err = list.blocksOf(source.length)
	}
	return parts, true, err
}

func (o *outsideSource) fetchParts(query string) (list partList, etag string, err error) {
	f, err := o.fetchComponent(query)
	if err != nil {
		return list, "", err
	}
	defer f.Close()
	document, err := io.ReadAll(io.LimitReader(f, maxBlockListBytes))
	if err == nil {
		err = o.r.ReserveForXML(document)
	}
	if err == nil && rest.DecodeXML(document, &list) != nil {
		err = errSourceParts
	}
	return list, f.Header.Get("ETag"), err
}

func (l *partList) blocksOf(size int64) (parts []blob.Part, _ error) {
	var reached int64
	for _, block := range l.Blocks {
		id, ok := blob.ParseBlockID(block.Name)
		if !ok || block.Size <= 0 || block.Size > size-reached {
			return nil, errSourceParts
		}
		parts, reached = append(parts, blob.Part{Range: blob.Range{From: reached, To: reached + block.Size}, BlockID: id}), reached+block.Size
	}
	if reached != size || len(parts) > blob.MaxBlocks {
		return nil, errSourceParts
	}
	return parts, nil
}

func (l *partList) pagesOf(size int64) (parts []blob.Part, _ error) {
	var reached int64
	for _, run := range l.Pages {
		if run.Start < reached || run.End < run.Start || run.End >= size || (run.Start|(run.End+1))%blob.PageBytes != 0 {
			return nil, errSourceParts
		}
		parts, reached = append(parts, blob.Part{Range: blob.Range{From: run.Start, To: run.End + 1}}), run.End+1
	}
	return parts, nil
}
