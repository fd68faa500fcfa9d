package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"strake/internal/disk"
	"strake/internal/secret"
)

// fallbackStateDir is in the data directory.
const fallbackStateDir = "state"

// Overrides take the place of settings, unless they are empty. With them, many nodes can share one file.
type Overrides struct{ ID, Rack, Host, DataDir, StateDir string }

// LoadConfig reads and checks a node.toml, makes its paths absolute, and fetches its secrets.
func LoadConfig(path string) (*Config, error) { return Overrides{}.Load(path) }

// ReadConfig reads and checks a node.toml, and leaves its paths and its secrets as they are written.
func ReadConfig(path string) (*Config, error) { return Overrides{}.read(path) }

// Load is LoadConfig.
func (o Overrides) Load(path string) (*Config, error) {
	c, err := o.read(path)
	if err != nil {
		return nil, err
	}
	if c.path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	c.overrides = o
	paths := []*string{&c.StateDir, &c.FaultFile}
	if t := c.TLS; t != nil {
		paths = append(paths, &t.CAFile, &t.CertFile, &t.KeyFile, &t.HTTPSCertFile, &t.HTTPSKeyFile, &t.ShortLivedCertFile, &t.IssuerFile)
	}
	resolve(c.folder(), paths...)
	resolve(cmp.Or(o.StateDir, c.StateDir, c.folder()), &c.DataDir) // A state directory takes the data away from the folder's secrets.
	c.DataDir = cmp.Or(o.DataDir, c.DataDir)
	c.StateDir = cmp.Or(o.StateDir, c.StateDir, c.defaultStateDir())
	resolve(c.StateDir, &c.PIDFile)
	if c.AccessLog != nil {
		resolve(c.StateDir, &c.AccessLog.File)
	}
	if err := c.fetchSecrets(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func resolve(dir string, paths ...*string) {
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) && secret.Source(*p).IsInline() {
			*p = filepath.Join(dir, *p)
		}
	}
}

// folder is where relative paths start from.
func (c *Config) folder() string { return filepath.Dir(c.path) }

func (c *Config) stateDir() string { return cmp.Or(c.StateDir, c.folder()) }

// defaultStateDir never leaves a folder in which the node has kept its state, so that one which is read-only for a while makes it forget nothing.
func (c *Config) defaultStateDir() string {
	fallback := filepath.Join(c.DataDir, fallbackStateDir)
	if !exists(filepath.Join(c.folder(), KnownFile)) && unix.Access(c.folder(), unix.W_OK) != nil {
		return fallback
	}
	return c.folder()
}

func (c *Config) fetchSecrets() error {
	secrets := map[*string]string{&c.Cluster: "cluster", &c.AdminToken: "admin_token"}
	for _, a := range c.Accounts {
		for i := range a.Keys {
			secrets[&a.Keys[i]] = "a key of the account " + a.Name
		}
	}
	for value, what := range secrets {
		fetched, err := secret.Source(*value).Fetch(c.folder())
		if err != nil {
			return fmt.Errorf("cannot get %s: %w", what, err)
		}
		if !secret.Source(fetched).IsInline() {
			return fmt.Errorf("%s names another file or command", what)
		}
		*value = fetched
	}
	return c.check()
}

func (o Overrides) read(path string) (*Config, error) {
	text, err := disk.ReadText(path)
	if err != nil {
		return nil, err
	}
	c := new(Config)
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c)
	// A later format may well have unknown settings. It is the format that check then refuses.
	if err != nil && c.Format <= ConfigFormat {
		return nil, ExplainTOML(path, err)
	}
	c.ID, c.Rack, c.Network.Host = cmp.Or(o.ID, c.ID), cmp.Or(o.Rack, c.Rack), cmp.Or(o.Host, c.Network.Host)
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// wrongType matches the decoder's words for a value of the wrong type, which name Go's.
var wrongType = regexp.MustCompile(`^cannot decode TOML (.+?) into .*`)

// ExplainTOML puts a decoder's error in one line, which says where to look.
func ExplainTOML(path string, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: unknown setting %q", path, line, strings.Join(first.Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		reason := strings.TrimPrefix(malformed.Error(), "toml: ")
		return fmt.Errorf("%s:%d: %s", path, line, wrongType.ReplaceAllString(reason, "this setting takes no $1"))
	}
	return fmt.Errorf("%s: %w", path, err)
}
