package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"

	"strake/internal/admin"
	"strake/internal/frontend/rest"
	"strake/internal/secret"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName accepts a name that is fit for a node or a rack.
func CheckName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be up to 63 letters, digits, dots, dashes and underscores", what, name)
	}
	return nil
}

func checkClusterID(id string) error {
	if !secret.Source(id).IsInline() { // It is checked once it has been fetched.
		return nil
	}
	return CheckName("cluster", id)
}

// CheckRoles accepts a list of known roles.
func CheckRoles(roles []admin.Role) error {
	if len(roles) == 0 {
		return errors.New("a node needs at least one role")
	}
	for _, role := range roles {
		if !slices.Contains([]admin.Role{admin.Frontend, admin.Partition, admin.Extent, admin.Coordinator}, role) {
			return fmt.Errorf("unknown role %q: the roles are frontend, partition, extent and coordinator", role)
		}
	}
	return nil
}

// check returns the first thing that is wrong.
func (c *Config) check() error {
	need := func(ok bool, format string, args ...any) error {
		if ok {
			return nil
		}
		return fmt.Errorf(format, args...)
	}
	listen, members := net.ParseIP(c.Network.Listen), len(c.Coordinators.Members)
	problems := []error{
		need(c.Format == ConfigFormat, "format is %d, and this version of strake knows only %d", c.Format, ConfigFormat),
		checkClusterID(c.Cluster), CheckName("id", c.ID), CheckName("rack", c.Rack), CheckRoles(c.Roles),
		need(c.DataDir != "" && c.PIDFile != "", "data_dir and pid_file must be set"),
		need(c.AccessLog == nil || c.AccessLog.File != "" && c.AccessLog.SlowMillis >= 0, "access_log needs a file, and a slow_ms that is not negative"),
		c.Tracing.Check(),
		need(c.MasterKey == "" || !c.MasterKey.IsInline(), "master_key must start with file: or command:"),
		need(!c.mixesClasses(), "hard_disks must not name data_dir, log_disk or any of disks, and no entry may be empty"),
		need(c.CPUs >= 0, "cpus must not be negative"),
		need(c.Memory == 0 || c.Memory >= MinMemory, "memory must be at least %s", MinMemory),
		need(c.Network.Host != "", "network.host must be set"),
		need(listen != nil, "network.listen must be an IP address, such as 0.0.0.0"),
		need(net.ParseIP(c.Network.ForClients().Listen) != nil, "network.client_listen must be an IP address, such as 0.0.0.0"),
		need(c.AdminToken != "" || listen.IsLoopback(), "admin_token must be set, unless network.listen is a loopback address"),
		need(members == 3 || members == 5, "coordinators.seats must list 3 or 5 coordinators, not %d", members),
		need(!c.Has(admin.Coordinator) || c.Coordinators.Index(c.ID) >= 0, "%s is a coordinator, but not among coordinators.seats", c.ID),
	}
	if _, err := rest.ParseTrustedProxies(c.TrustedProxies); err != nil {
		problems = append(problems, fmt.Errorf("trusted_proxies: %w", err))
	}
	for _, p := range c.Ports() {
		problems = append(problems, need(p.Number > 0 && p.Number < 1<<16, "network.%s must be between 1 and 65535", p.Name))
	}
	for i, a := range c.Accounts {
		_, err := a.decode()
		isRepeated := slices.ContainsFunc(c.Accounts[:i], func(earlier Account) bool { return earlier.Name == a.Name })
		problems = append(problems, err, need(!isRepeated, "the account %s is listed twice", a.Name))
	}
	if t := c.TLS; t != nil {
		problems = append(problems,
			need(t.CAFile != "" && t.CertFile != "" && t.KeyFile != "", "tls needs ca_file, cert_file and key_file"),
			need((t.HTTPSCertFile == "") == (t.HTTPSKeyFile == ""), "tls.https_cert_file and tls.https_key_file go together"))
	}
	return cmp.Or(problems...)
}
