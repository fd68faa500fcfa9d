package blob

import (
	"net/http"
	"slices"
	"strconv"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/blob"
)

const publicAccessHeader = "x-ms-blob-public-access"

// publicNames spells each level of public access.
var publicNames = []string{access.Private: "", access.PublicBlobs: "blob", access.PublicContainer: "container"}

func (c *call) publicAccess() access.Public {
	return access.Public(slices.Index(publicNames, c.choice(publicAccessHeader, publicNames...)))
}

func (c *call) createContainer() error {
	metadata, public := c.metadata(), c.publicAccess()
	if c.invalid != nil {
		return c.invalid
	}
	s, err := c.ref.Container.Create(c.r.Context(), metadata, public)
	c.Auth.Forget(c.r, c.ref.Container.Name)
	c.w.Status = http.StatusCreated
	SetVersion(c.w, s.Modified)
	return err
}

func (c *call) deleteContainer() error {
	k := c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	c.w.Status = http.StatusAccepted
	defer c.Auth.Forget(c.r, c.ref.Container.Name)
	return c.ref.Container.Delete(c.r.Context(), k)
}

// statContainer reads the container, and sets the headers that all its descriptions have.
func (c *call) statContainer() (blob.ContainerStatus, error) {
	leaseID := c.guid("x-ms-lease-id")
	if c.invalid != nil {
		return blob.ContainerStatus{}, c.invalid
	}
	s, err := c.ref.Container.Stat(c.r.Context(), leaseID)
	SetVersion(c.w, s.Modified)
	setOptional(c.w, publicAccessHeader, publicNames[s.Access.Public])
	return s, err
}

func (c *call) getContainerProperties() error {
	s, err := c.statContainer()
	c.w.SetMetadata(s.Metadata)
	setLease(c.w, s.Lease, s.Now)
	c.w.SetBool("x-ms-has-immutability-policy", false)
	c.w.SetBool("x-ms-has-legal-hold", false)
	c.w.SetBool("x-ms-immutable-storage-with-versioning-enabled", false)
	return err
}

func (c *call) setContainerMetadata() error {
	metadata, k := c.metadata(), c.writeConditions()
	if c.invalid != nil {
		return c.invalid
	}
	s, err := c.ref.Container.SetMetadata(c.r.Context(), metadata, k)
	SetVersion(c.w, s.Modified)
	return err
}

func (c *call) getContainerACL() error {
	s, err := c.statContainer()
	auth.WritePolicies(c.w, s.Access.Policies)
	return err
}

func (c *call) setContainerACL() error {
	public, k := c.publicAccess(), c.writeConditions()
	policies, err := auth.ReadPolicies(c.r)
	c.reject(err)
	if c.invalid != nil {
		return c.invalid
	}
	s, err := c.ref.Container.SetAccess(c.r.Context(), access.Rules{Public: public, Policies: policies}, k)
	c.Auth.Forget(c.r, c.ref.Container.Name)
	SetVersion(c.w, s.Modified)
	return err
}

func (c *call) listContainers() error {
	include, limit, list := c.includes("metadata", "deleted", "system"), c.maxResults(), c.Catalog.List
	if slices.Contains(include, "deleted") {
		list = c.Catalog.ListAll
	}
	if c.invalid != nil {
		return c.invalid
	}
	entries, next, err := list(c.r.Context(), c.r.Account, c.r.Query("prefix"), c.r.Query("marker"), limit)
	if err != nil {
		return err
	}
	x := c.w.XML()
	x.Open("EnumerationResults", "ServiceEndpoint", c.r.Endpoint()+"/")
	c.echoParams(x)
	x.Open("Containers")
	for _, entry := range entries {
		s, err := blob.StatusOf(entry)
		if err != nil {
			return err
		}
		writeContainer(x, &s, slices.Contains(include, "metadata"))
	}
	x.Close("Containers")
	x.Text("NextMarker", next)
	x.Close("EnumerationResults")
	return nil
}

func writeContainer(x rest.XML, s *blob.ContainerStatus, withMetadata bool) {
	x.Open("Container")
	x.Text("Name", s.Name)
	if s.Deleted != 0 {
		x.Bool("Deleted", true)
		x.Text("Version", strconv.FormatUint(s.Generation, generationBase))
	}
	x.Open("Properties")
	if s.Deleted != 0 {
		writeRetention(x, s.Deleted, s.KeptUntil, s.Now)
	}
	x.Time("Last-Modified", s.Modified.Time())
	x.Text("Etag", `"`+string(s.Modified.AppendETag(nil))+`"`)
	writeLease(x, s.Lease, s.Now)
	x.Optional("PublicAccess", publicNames[s.Access.Public])
	x.Bool("HasImmutabilityPolicy", false)
	x.Bool("HasLegalHold", false)
	x.Bool("ImmutableStorageWithVersioningEnabled", false)
	x.Close("Properties")
	if withMetadata {
		x.Metadata(s.Metadata)
	}
	x.Close("Container")
}
