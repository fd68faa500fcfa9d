package cli

import (
	"fmt"
	"path/filepath"
	"slices"

	"strake/internal/secret"
	"strake/internal/tomlfile"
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

// declaredFile keeps the first mistake that is found at any of its settings.
type declaredFile struct {
	tomlfile.File
	mistake error
}

func readDeclaration(path string) (d declaration, top spot, err error) {
	file, err := tomlfile.Read(path, &d)
	if err != nil {
		return d, top, err
	}
	if len(d.Issuers)+len(d.Accounts) == 0 { // As a template that has failed leaves it.
		return d, top, fmt.Errorf("%s declares no account and no issuer", path)
	}
	return d, spot{file: &declaredFile{File: file}}, nil
}

func (p spot) at(steps ...any) spot {
	for _, step := range steps {
		p.key += fmt.Sprint(".", step)
	}
	return p
}

// String gives the file, and the line of the setting or else of the table that lacks it.
func (p spot) String() string { return p.file.Where(p.key) }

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

func (p spot) folder() string { return filepath.Dir(p.file.Path) }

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
