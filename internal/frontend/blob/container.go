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

// containerCall is an operation on a container, or one that lists or searches many.
type containerCall struct {
	*exchange
	container blob.Container // Its name is empty if the service was addressed.
}

// forContainer fits such an operation into the table of all.
func forContainer(run func(*containerCall) error) func(*call) error {
	return func(c *call) error { return run(&containerCall{&c.exchange, c.ref.Container}) }
}

const publicAccessHeader = "x-ms-blob-public-access"

// publicNames spells each level of public access.
var publicNames = []string{access.Private: "", access.PublicBlobs: "blob", access.PublicContainer: "container"}

func (in *parser) publicAccess() access.Public {
	return access.Public(slices.Index(publicNames, in.choice(publicAccessHeader, publicNames...)))
}

// change runs an operation that gives the container a new ETag, and answers with that.
func (c *containerCall) change(run func() (blob.ContainerStatus, error)) error {
	defer c.Auth.Forget(c.r, c.container.Name)
	s, err := run()
	SetVersion(c.w, s.Modified)
	return err
}

func (c *containerCall) createContainer() error {
	metadata, public := c.in.metadata(), c.in.publicAccess()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	c.w.Status = http.StatusCreated
	return c.change(func() (blob.ContainerStatus, error) { return c.container.Create(c.r.Context(), metadata, public) })
}

func (c *containerCall) deleteContainer() error {
	k := c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	c.w.Status = http.StatusAccepted
	defer c.Auth.Forget(c.r, c.container.Name)
	return c.container.Delete(c.r.Context(), k)
}

// statContainer reads the container, and sets the headers that all its descriptions have.
func (c *containerCall) statContainer() (blob.ContainerStatus, error) {
	leaseID := c.in.leaseID("x-ms-lease-id")
	if c.in.invalid != nil {
		return blob.ContainerStatus{}, c.in.invalid
	}
	s, err := c.container.Stat(c.r.Context(), leaseID)
	SetVersion(c.w, s.Modified)
	setOptional(c.w, publicAccessHeader, publicNames[s.Access.Public])
	return s, err
}

func (c *containerCall) getContainerProperties() error {
	s, err := c.statContainer()
	c.w.SetMetadata(s.Metadata)
	setLease(c.w, s.Lease, s.Now)
	c.w.SetBool("x-ms-has-immutability-policy", s.Policy.Retention > 0)
	c.w.SetBool("x-ms-has-legal-hold", false)
	c.w.SetBool("x-ms-immutable-storage-with-versioning-enabled", s.Policy.Guarded)
	return err
}

func (c *containerCall) setContainerMetadata() error {
	metadata, k := c.in.metadata(), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	return c.change(func() (blob.ContainerStatus, error) { return c.container.SetMetadata(c.r.Context(), metadata, k) })
}

func (c *containerCall) getContainerACL() error {
	s, err := c.statContainer()
	auth.WritePolicies(c.w, s.Access.Policies)
	return err
}

func (c *containerCall) setContainerACL() error {
	public, k := c.in.publicAccess(), c.in.writeConditions()
	policies, err := auth.ReadPolicies(c.r)
	c.in.reject(err)
	if c.in.invalid != nil {
		return c.in.invalid
	}
	return c.change(func() (blob.ContainerStatus, error) {
		return c.container.SetAccess(c.r.Context(), access.Rules{Public: public, Policies: policies}, k)
	})
}

func (c *containerCall) listContainers() error {
	include, limit, list := c.in.includes("metadata", "deleted", "system"), c.in.maxResults(), c.Catalog.List
	if slices.Contains(include, "deleted") {
		list = c.Catalog.ListAll
	}
	if c.in.invalid != nil {
		return c.in.invalid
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
		if entry.Name == blob.FeedContainer && !slices.Contains(include, "system") {
			continue
		}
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
	x.Bool("HasImmutabilityPolicy", s.Policy.Retention > 0)
	x.Bool("HasLegalHold", false)
	x.Bool("ImmutableStorageWithVersioningEnabled", s.Policy.Guarded)
	x.Close("Properties")
	if withMetadata {
		x.Metadata(s.Metadata)
	}
	x.Close("Container")
}
