// Package tomlfile reads the TOML files that people type, and names each mistake with its line.
//
// Invariant: a file is taken only if each of its keys is known, and is spelled as its field's tag, which is in lower case.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"strake/internal/disk"
)

// File knows on which line each setting is.
type File struct {
	Path  string
	lines map[string]int
}

// Read decodes a file into a struct, which may be partly filled if that fails.
func Read(path string, into any) (File, error) {
	f := File{Path: path, lines: map[string]int{}}
	text, err := disk.ReadText(path)
	if err != nil {
		return f, err
	}
	if err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into); err != nil {
		err = f.explain(text, err)
	}
	return f, cmp.Or(f.noteKeys(text), err)
}

// Where gives the file, and the line of a setting such as ".accounts.0.name", or else of the table that lacks it.
func (f File) Where(key string) string {
	for key != "" && f.lines[key] == 0 {
		key = key[:max(0, strings.LastIndexByte(key, '.'))]
	}
	return fmt.Sprintf("%s:%d", f.Path, max(1, f.lines[key]))
}

// noteKeys goes as far as the text can be parsed. The decoder matches a key in any case, but tells by its exact spelling whether
// it has seen it. So a second spelling would overwrite a value, or begin a list afresh.
func (f File) noteKeys(text []byte) (misspelled error) {
	var parser unstable.Parser
	counts := map[string]int{}
	var note func(key string, value *unstable.Node)
	follow := func(key string, n *unstable.Node) string {
		for parts := n.Key(); parts.Next(); {
			part, line := string(parts.Node().Data), parser.Shape(parts.Node().Raw).Start.Line
			if lower := strings.ToLower(part); lower != part && misspelled == nil {
				misspelled = fmt.Errorf("%s:%d: unknown setting %q; it is spelled %q", f.Path, line, part, lower)
			}
			key += "." + part
			if n.Kind == unstable.ArrayTable && parts.IsLast() {
				counts[key]++
			}
			if counts[key] > 0 {
				key += fmt.Sprint(".", counts[key]-1)
			}
			f.lines[key] = cmp.Or(f.lines[key], line)
		}
		return key
	}
	note = func(key string, value *unstable.Node) {
		if value.Kind == unstable.String || value.Kind == unstable.InlineTable {
			f.lines[key] = parser.Shape(value.Raw).Start.Line
		}
		for i, children := 0, value.Children(); children.Next(); i++ {
			if child := children.Node(); child.Kind == unstable.KeyValue {
				note(follow(key, child), child.Value())
			} else {
				note(fmt.Sprint(key, ".", i), child)
			}
		}
	}
	var table string
	for parser.Reset(text); parser.NextExpression(); {
		if n := parser.Expression(); n.Kind == unstable.KeyValue {
			note(follow(table, n), n.Value())
		} else {
			table = follow("", n)
		}
	}
	return misspelled
}

// wrongType matches the decoder's words for a value of the wrong type, which name Go's.
var wrongType = regexp.MustCompile(`^cannot decode TOML (.+?) into .*`)

// explain puts a decoder's error in one line, which says where to look.
func (f File) explain(text []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: unknown setting %q", f.Path, line, strings.Join(first.Key(), "."))
	}
	malformed, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	line, column := malformed.Position()
	reason := wrongType.ReplaceAllString(strings.TrimPrefix(malformed.Error(), "toml: "), "this setting takes no $1")
	if r := runeAt(text, line, column); r >= utf8.RuneSelf && r != utf8.RuneError { // The decoder would describe its first byte.
		reason = fmt.Sprintf("the character %+q cannot stand here; type the line again with plain spaces, quotes and dashes", r)
	}
	return fmt.Errorf("%s:%d: %s", f.Path, line, reason)
}

// runeAt counts lines, and bytes within them, from 1. It gives utf8.RuneError if no character begins there.
func runeAt(text []byte, line, column int) rune {
	lines := bytes.Split(text, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 || column > len(lines[line-1]) {
		return utf8.RuneError
	}
	r, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return r
}
