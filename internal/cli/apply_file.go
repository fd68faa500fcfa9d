package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"strake/internal/disk"
	"strake/internal/node"
	"strake/internal/secret"
)

// declaration is the file of strake apply. A nil or empty setting is one that it does not mention.
type declaration struct {
	Issuers  []declaredIssuer  `toml:"issuers"`
	Accounts []declaredAccount `toml:"accounts"`
}

type declaredIssuer struct {
	Name     string `toml:"name"`
	URL      string `toml:"url"`
	Audience string `toml:"audience"`
	KeysFile string `toml:"jwks_file"`
}

type declaredAccount struct {
	Name       string          `toml:"name"`
	Keys       []secret.Source `toml:"keys"`
	SharedKeys *bool           `toml:"shared_keys"`
	Quota      *string         `toml:"quota"`

	Versioning      *bool   `toml:"versioning"`
	KeepBlobs       *string `toml:"keep_blobs"`
	KeepContainers  *string `toml:"keep_containers"`
	PermanentDelete *bool   `toml:"permanent_delete"`

	ChangeFeed     *bool   `toml:"change_feed"`
	KeepChangeFeed *string `toml:"keep_change_feed"`
	BlobEndpoint   *string `toml:"blob_endpoint"`

	CopySources   []string               `toml:"copy_sources"`
	Queues        []string               `toml:"queues"`
	Containers    []declaredContainer    `toml:"containers"`
	Tables        []declaredTable        `toml:"tables"`
	Rules         []declaredRule         `toml:"rules"`
	Grants        []declaredGrant        `toml:"grants"`
	Subscriptions []declaredSubscription `toml:"subscriptions"`
}

type declaredContainer struct {
	Name         string  `toml:"name"`
	RetainFor    *string `toml:"retain_for"`
	Locked       *bool   `toml:"locked"`
	AllowAppends *bool   `toml:"allow_appends"`
}

type declaredTable struct {
	Name      string  `toml:"name"`
	RowsAfter *string `toml:"rows_after"`
}

type declaredRule struct {
	Prefix        string  `toml:"prefix"`
	BlobsAfter    *string `toml:"blobs_after"`
	VersionsAfter *string `toml:"versions_after"`
	CoolAfter     *string `toml:"cool_after"`
}

type declaredGrant struct {
	Holder      string  `toml:"holder"`
	Role        string  `toml:"role"`
	Scope       *string `toml:"scope"`
	DelegateFor *string `toml:"delegate_for"`
}

type declaredSubscription struct {
	Name    string        `toml:"name"`
	From    string        `toml:"from"`
	Queue   string        `toml:"queue"`
	Webhook secret.Source `toml:"webhook"`
	Batch   *int          `toml:"batch"`
}

// spot is a setting of the file, or a table of them, such as accounts.0.grants.1.role.
type spot struct {
	file *declaredFile
	key  string
}

// declaredFile knows on which line each setting is, and keeps the first mistake that is found at any.
type declaredFile struct {
	path    string
	lines   map[string]int
	mistake error
}

func readDeclaration(path string) (d declaration, top spot, err error) {
	text, err := disk.ReadText(path)
	if err != nil {
		return d, top, err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&d); err != nil {
		return d, top, node.ExplainTOML(path, err)
	}
	if len(d.Issuers)+len(d.Accounts) == 0 { // As a template that has failed leaves it.
		return d, top, fmt.Errorf("%s declares no account and no issuer", path)
	}
	return d, spot{file: &declaredFile{path: path, lines: findLines(text)}}, nil
}

// findLines takes text that has been decoded.
func findLines(text []byte) map[string]int {
	var parser unstable.Parser
	lines, counts := map[string]int{}, map[string]int{}
	var note func(key string, value *unstable.Node)
	follow := func(key string, n *unstable.Node) string {
		for parts := n.Key(); parts.Next(); {
			key += "." + strings.ToLower(string(parts.Node().Data))
			if n.Kind == unstable.ArrayTable && parts.IsLast() {
				counts[key]++
			}
			if counts[key] > 0 {
				key += fmt.Sprint(".", counts[key]-1)
			}
			lines[key] = cmp.Or(lines[key], parser.Shape(parts.Node().Raw).Start.Line)
		}
		return key
	}
	note = func(key string, value *unstable.Node) {
		if value.Kind == unstable.String || value.Kind == unstable.InlineTable {
			lines[key] = parser.Shape(value.Raw).Start.Line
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
	return lines
}

func (p spot) at(steps ...any) spot {
	for _, step := range steps {
		p.key += fmt.Sprint(".", step)
	}
	return p
}

// String gives the file, and the line of the setting or else of the table that lacks it.
func (p spot) String() string {
	for p.key != "" && p.file.lines[p.key] == 0 {
		p.key = p.key[:strings.LastIndexByte(p.key, '.')]
	}
	return fmt.Sprintf("%s:%d", p.file.path, max(1, p.file.lines[p.key]))
}

// check reports whether err is nil.
func (p spot) check(err error) bool {
	if err != nil && p.file.mistake == nil {
		p.file.mistake = fmt.Errorf("%s: %w", p, err)
	}
	return err == nil
}

func (p spot) need(ok bool, format string, args ...any) bool {
	return ok || p.check(fmt.Errorf(format, args...))
}

// once refuses what has been declared before, and adds it to seen.
func once[T comparable](p spot, seen *[]T, what T) {
	p.need(!slices.Contains(*seen, what), "this has been declared already")
	*seen = append(*seen, what)
}

// period gives the present one if the file mentions none.
func (p spot) period(text *string, present period) period {
	if text != nil {
		p.check(present.Set(*text))
	}
	return present
}

func (p spot) folder() string { return filepath.Dir(p.file.path) }

func (p spot) fetch(source secret.Source) string {
	text, err := source.Fetch(p.folder())
	p.check(err)
	return text
}

// given returns what the file says, or else the present value.
func given[T any](value *T, present T) T {
	if value == nil {
		return present
	}
	return *value
}
