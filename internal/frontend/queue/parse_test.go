package queue

import (
	"bytes"
	"strings"
	"testing"

	"strake/internal/frontend/rest"
)

func inMessage(text string) []byte {
	return []byte("<QueueMessage><MessageText>" + text + "</MessageText></QueueMessage>")
}

func FuzzTheTwoMessageParsersAgree(f *testing.F) {
	for _, text := range []string{"", "plain", "&lt;&amp;lt;&#34;&#xA;", "&bad;", "é", "é&amp;😀\x7f\"\ufffd", "12345678\uffff", "1234567\xc3", "\xed\xa0\x80", "\u0085\u2028", "a\r\nb", "<![CDATA[<]]>", "]]>", "<b/>"} {
		f.Add(inMessage(text))
	}
	for _, declaration := range usualDeclarations {
		f.Add(append([]byte(declaration+"\n"), inMessage("text")...))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		want, err := parseAnyMessage(document)
		if got, usual := parseUsualMessage(document); usual && (err != nil || got == nil || !bytes.Equal(got, want)) {
			t.Fatalf("got %q; the general parser says %q, %v", got, want, err)
		}
	})
}

func FuzzTarget(f *testing.F) {
	f.Add("jobs/messages/00112233-4455-6677-8899-aabbccddeeff")
	f.Add("a--b/")
	f.Fuzz(func(t *testing.T, path string) {
		target, err := parseTarget("acct", path)
		if err == nil && strings.ContainsAny(target.name.Queue, "/\x00\x01") {
			t.Fatalf("the name %q was let through", target.name.Queue)
		}
		if id := parseID(target.message); parseID(string(rest.AppendGUID(nil, id))) != id {
			t.Fatalf("%x does not read back", id)
		}
		_, _ = readReceipt(&rest.Request{Params: []rest.Field{{Name: "popreceipt", Value: path}}}) // It must only not panic.
	})
}

func BenchmarkParseMessage(b *testing.B) {
	document := inMessage(strings.Repeat("x", 512))
	b.Run("usual", func(b *testing.B) {
		for b.Loop() {
			parseUsualMessage(document)
		}
	})
	b.Run("beyond ASCII", func(b *testing.B) {
		for document := inMessage(strings.Repeat("To Zürich, now. ", 30)); b.Loop(); {
			if _, usual := parseUsualMessage(document); !usual {
				_, _ = parseAnyMessage(document)
			}
		}
	})
	b.Run("any", func(b *testing.B) {
		for b.Loop() {
			if _, err := parseAnyMessage(document); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestAMessageIsReadWholeOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		`<order id="1">x</order>`:       "",
		`a<b>c</b>d`:                    "",
		`1</MessageText><MessageText>2`: "",
		`1</MessageText>2<MessageText>`: "",
		`1</MessageText></QueueMessage><QueueMessage><MessageText>2`: "",
		`&#xD83D;&#xDE00;`:              "",
		`a&amp;&#55296;`:                "",
		`<![CDATA[<a>&#xD83D;]]>b`:      "<a>&#xD83D;b",
		`&amp;#xD83D;&#xFFFD;&#x1F600;`: "&#xD83D;\ufffd\U0001f600",
	} {
		document := "\ufeff<?xml version='1.0'?>\r\n<QueueMessage xmlns='x'>\n\t<MessageText>" + text + "</MessageText><!-- -->\n</QueueMessage>\n"
		if got, err := parseAnyMessage([]byte(document)); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %q, %v; want %q", text, got, err, want)
		}
	}
}
