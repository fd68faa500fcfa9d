package queue

import (
	"bytes"
	"encoding/xml"
	"strconv"
	"unicode/utf8"

	"strake/internal/frontend/rest"
)

const (
	maxTextBytes = 64 << 10
	// maxDocumentBytes leaves room for every character to be escaped.
	maxDocumentBytes = len("&quot;")*maxTextBytes + 1<<10
)

// readText returns the text of the message in the request's body, or nil if there is no body.
func readText(r *rest.Request) ([]byte, error) {
	document, err := r.ReadBody(maxDocumentBytes)
	if err != nil || len(document) == 0 {
		return nil, err
	}
	text, usual := parseUsualMessage(document)
	if !usual {
		if err := r.ReserveForXML(document); err != nil {
			return nil, err
		}
		if text, err = parseAnyMessage(document); err != nil {
			return nil, err
		}
	}
	if len(text) > maxTextBytes {
		return nil, &rest.Error{Code: "RequestBodyTooLarge", Fields: []rest.Field{{Name: "MaxLimit", Value: strconv.Itoa(maxTextBytes)}}}
	}
	return text, nil
}

var messageShape = rest.Shape{"QueueMessage": {"MessageText"}}

func parseAnyMessage(document []byte) ([]byte, error) {
	var message struct {
		XMLName     xml.Name `xml:"QueueMessage"`
		MessageText *string
	}
	if err := messageShape.Decode(document, &message); err != nil {
		return nil, err
	}
	if message.MessageText == nil {
		return nil, rest.Fail("InvalidXmlDocument", "The message has no MessageText.")
	}
	return append([]byte{}, *message.MessageText...), nil
}

// usualDeclarations are what XML writers commonly put first.
var usualDeclarations = []string{
	`<?xml version="1.0" encoding="UTF-8"?>`,
	`<?xml version="1.0" encoding="utf-8"?>`,
	`<?xml version='1.0' encoding='utf-8'?>`,
	`<?xml version='1.0' encoding='UTF-8'?>`,
	"\ufeff", // A byte order mark.
	`<?xml version="1.0" encoding="UTF-8" standalone="yes"?>`,
}

// parseUsualMessage reads a document of the form that the SDKs send,
// at a small part of parseAnyMessage's cost. Where it succeeds, the two agree.
func parseUsualMessage(document []byte) (text []byte, ok bool) {
	for _, declaration := range usualDeclarations {
		if after, found := bytes.CutPrefix(document, []byte(declaration)); found {
			document = bytes.TrimPrefix(after, []byte("\n"))
			break
		}
	}
	document, opened := bytes.CutPrefix(document, []byte("<QueueMessage><MessageText>"))
	document, closed := bytes.CutSuffix(document, []byte("</MessageText></QueueMessage>"))
	if !opened || !closed {
		return nil, false
	}
	escaped := false
	for left := document[rest.PlainLength(document):]; len(left) > 0; left = left[rest.PlainLength(left):] {
		c, size := utf8.DecodeRune(left)
		if c != '&' && c != '"' && (size == 1 || !rest.FitsXML(string(left[:size]))) {
			return nil, false
		}
		escaped, left = escaped || c == '&', left[size:]
	}
	if escaped {
		return unescape(document)
	}
	return document, true
}

var usualEntities = map[string]byte{
	"lt": '<', "gt": '>', "amp": '&', "quot": '"', "apos": '\'', "#34": '"', "#39": '\'', "#xA": '\n',
}

func unescape(escaped []byte) (text []byte, ok bool) {
	text = make([]byte, 0, len(escaped))
	for {
		plain, after, found := bytes.Cut(escaped, []byte("&"))
		text = append(text, plain...)
		if !found {
			return text, true
		}
		entity, after, ended := bytes.Cut(after, []byte(";"))
		c, known := usualEntities[string(entity)]
		if !ended || !known {
			return nil, false
		}
		text, escaped = append(text, c), after
	}
}
