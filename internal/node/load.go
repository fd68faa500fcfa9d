package node

import (
	"cmp"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"strake/internal/secret"
	"strake/internal/tomlfile"
)

// fallbackStateDir is in the data directory.
const fallbackStateDir = "state"

// Overrides take the place of settings, unless they are empty. With them, many nodes can share one file.
type Overrides struct {
	ID, Rack, Host, DataDir, StateDir string

	WorkDir string // It takes the folder's place for all that the node writes, so that the folder's secrets can lie on another disk.
}

// LoadConfig reads and checks a node.toml, makes its paths absolute, and fetches its secrets.
func LoadConfig(path string) (*Config, error) { return Overrides{}.Load(path) }

// ReadConfig reads and checks a node.toml, and leaves its paths and its secrets as they are written.
func ReadConfig(path string) (*Config, error) {
	c, _, err := Overrides{}.read(path)
	return c, err
}

// Load is LoadConfig.
func (o Overrides) Load(path string) (*Config, error) {
	c, file, err := o.read(path)
	if err != nil {
		return nil, err
	}
	if c.path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if o.WorkDir != "" {
		if o.WorkDir, err = filepath.Abs(o.WorkDir); err != nil {
			return nil, err
		}
	}
	c.overrides = o
	paths := []*string{&c.FaultFile}
	if t := c.TLS; t != nil {
		paths = append(paths, &t.CAFile, &t.CertFile, &t.KeyFile, &t.HTTPSCertFile, &t.HTTPSKeyFile, &t.ShortLivedCertFile, &t.IssuerFile)
	}
	resolve(c.folder(), paths...)
	resolve(cmp.Or(o.WorkDir, c.folder()), &c.DataDir, &c.StateDir)
	c.DataDir = cmp.Or(o.DataDir, c.DataDir)
	c.StateDir = cmp.Or(o.StateDir, c.StateDir, o.WorkDir, c.defaultStateDir())
	resolve(c.StateDir, &c.PIDFile)
	if c.AccessLog != nil {
		resolve(c.StateDir, &c.AccessLog.File)
	}
	if err := c.fetchSecrets(file); err != nil {
		return nil, err
	}
	if err := c.check(); err != nil {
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

func (c *Config) fetchSecrets(file tomlfile.File) error {
	fetch := func(value *string, key, what string) error {
		fetched, err := secret.Source(*value).Fetch(c.folder())
		if err != nil {
			return fmt.Errorf("%s: cannot get %s: %w", file.Where(key), what, err)
		}
		if !secret.Source(fetched).IsInline() {
			return fmt.Errorf("%s: %s names another file or command", file.Where(key), what)
		}
		*value = fetched
		return nil
	}
	err := cmp.Or(fetch(&c.Cluster, ".cluster", "cluster"), fetch(&c.AdminToken, ".admin_token", "admin_token"))
	for i, a := range c.Accounts {
		for slot := 0; slot < len(a.Keys) && err == nil; slot++ {
			err = fetch(&a.Keys[slot], fmt.Sprintf(".accounts.%d.keys.%d", i, slot), "a key of the account "+a.Name)
		}
	}
	return err
}

func (o Overrides) read(path string) (*Config, tomlfile.File, error) {
	c := new(Config)
	file, err := tomlfile.Read(path, c)
	// A later format may well have unknown settings. It is the format that check then refuses.
	if err != nil && c.Format <= ConfigFormat {
		return nil, file, err
	}
	c.ID, c.Rack, c.Network.Host = cmp.Or(o.ID, c.ID), cmp.Or(o.Rack, c.Rack), cmp.Or(o.Host, c.Network.Host)
	if err := c.check(); err != nil {
		return nil, file, fmt.Errorf("%s: %w", path, err)
	}
	return c, file, nil
}
