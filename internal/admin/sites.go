package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"strake/internal/certs"
	"strake/internal/disk"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/object/site"
	"strake/internal/partition"
)

// siteLate is far longer than a failover at each site.
const siteLate = time.Minute

// SiteStatus describes an account that has a second site.
type SiteStatus struct {
	Account string `json:"account"`
	Role    string `json:"role"` // This cluster's.

	// These describe the changes that the other site has yet to get.
	Changes    int64   `json:"changes"`
	LagSeconds float64 `json:"lag_seconds"`
	Error      string  `json:"error,omitempty"`
}

func describeSites(reported []partition.Backlog) []SiteStatus {
	totals := map[string]SiteStatus{}
	for _, b := range reported {
		if b.Channel != partition.ReplicaChannel {
			continue
		}
		s := totals[b.Lane]
		if b.Role != partition.Alone {
			s.Role = b.Role.String()
		}
		totals[b.Lane] = SiteStatus{b.Lane, s.Role, s.Changes + b.Entries, max(s.LagSeconds, b.Age.Seconds()), cmp.Or(s.Error, b.Failure)}
	}
	sites := []SiteStatus{}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		sites = append(sites, totals[name])
	}
	return sites
}

func sitesLagging(s *Status) string {
	var texts []string
	for _, one := range s.Sites {
		switch {
		case len(texts) == maxNamed:
		case site.NeedsOperator(one.Error):
			texts = append(texts, fmt.Sprintf("The replication of %s has stopped (%q).", one.Account, one.Error))
		case one.LagSeconds > siteLate.Seconds():
			texts = append(texts, fmt.Sprintf("The other site of %s is %v behind (%q).", one.Account, time.Duration(one.LagSeconds)*time.Second, cmp.Or(one.Error, "no error")))
		}
	}
	return strings.Join(texts, " ")
}

func sitesFrozen(s *Status) string {
	var names []string
	for _, one := range s.Sites {
		if one.Role == partition.Draining.String() || one.Role == partition.Frozen.String() {
			names = append(names, one.Account)
		}
	}
	return sentence(names, "The account %s is frozen here, and takes no writes.", "The accounts %s are frozen here, and take no writes.")
}

// Site describes the cluster as one of an account's two sites, which the other reaches at its front-ends.
func (c *Cluster) Site(accounts account.Registry, name string) (s site.Site, err error) {
	const maxEndpoints = 64
	s.Accounts = accounts
	staying, _ := c.siteEndpoints(name)
	for some := range slices.Chunk(staying, 1+len(staying)/maxEndpoints) {
		s.Endpoints = append(s.Endpoints, some[0])
	}
	s.RevokedKeys = c.Removal(name).Keys
	if len(staying) == 0 {
		return s, errors.New("the cluster has no front-end")
	}
	s.Authority, err = c.authorityOfFrontends()
	return s, err
}

// authorityOfFrontends is empty if they show a certificate from another authority, which the other site's machines must then trust.
func (c *Cluster) authorityOfFrontends() ([]byte, error) {
	if c.CAFile == "" {
		return nil, nil
	}
	authority, err := os.ReadFile(filepath.Join(c.Dir, CAFile))
	if own, noneErr := disk.ReadText(filepath.Join(c.Dir, OwnCertificateFile)); noneErr == nil && !certs.LeadsTo(own, authority) {
		return nil, err
	}
	return authority, err
}

// siteEndpoints lists an account's URLs. Front-ends behind one balancer share theirs, which stays for as long as any of them does.
func (c *Cluster) siteEndpoints(name string) (staying, removed []string) {
	for _, n := range c.With(Frontend) {
		if url := strings.TrimSuffix(n.Blob, c.Account) + name; c.Coordinators.Removes(n.ID) {
			removed = append(removed, url)
		} else if !slices.Contains(staying, url) {
			staying = append(staying, url)
		}
	}
	return staying, slices.DeleteFunc(removed, func(url string) bool { return slices.Contains(staying, url) })
}

// Removal describes to an account's other site all keys that have been revoked, and those removed front-ends that the description still has.
func (c *Cluster) Removal(name string) (removal replication.Removal) {
	_, removal.Endpoints = c.siteEndpoints(name)
	for _, removed := range c.Coordinators.Removed {
		if removed.KeyID != "" {
			removal.Keys = append(removal.Keys, removed.KeyID)
		}
	}
	return removal
}

// Described returns the cluster's description with the latest membership that the client has heard.
func (c *Client) Described() *Cluster {
	described := *c.Cluster
	described.Coordinators = c.Membership.Current()
	return &described
}
