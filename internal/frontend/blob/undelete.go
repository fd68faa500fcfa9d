package blob

import (
	"net/http"
	"strconv"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// Container names one of an account's containers, with what the account keeps of its deletes.
func (s *Service) Container(account, name string) blob.Container {
	return blob.Container{
		Catalog: s.Catalog, Account: account, Name: name, Protection: s.Auth.Protection(account), Protections: s.Auth, Format: s.Format,
	}
}

// addressVersion finds which version, if any, the request is about. Anonymous callers see only what is
// current, so that deleting a public blob withdraws it.
func (c *call) addressVersion() error {
	c.ref.Version = c.in.snapshot("versionid")
	switch {
	case c.ref.Version == 0:
	case c.r.Query("snapshot") != "":
		c.in.reject(rest.Fail("MutuallyExclusiveQueryParameters", ""))
	case c.grant.Anonymous():
		c.in.reject(c.grant.Allow(keyHolder, ""))
	}
	return c.in.invalid
}

func (c *call) undeleteBlob() error { return c.ref.Undelete(c.r.Context()) }

// deleteNeed is what each kind of delete must have been granted.
func (c *call) deleteNeed() string {
	switch {
	case c.r.Query("deletetype") != "":
		return "y"
	case c.ref.Version != 0:
		return "x"
	}
	return "d"
}

func (c *call) purge(snapshot blob.Ticks, k blob.Conditions) error {
	switch kind := c.r.Query("deletetype"); {
	case !rest.HasPrefixFold(kind, "permanent") || len(kind) != len("permanent"):
		return rest.InvalidQuery("deletetype", kind)
	case snapshot == 0 && c.ref.Version == 0:
		return rest.Fail("InvalidOperation", "Only a snapshot or a version can be deleted permanently.")
	}
	c.w.SetBool("x-ms-delete-type-permanent", true)
	return c.ref.Purge(c.r.Context(), snapshot, k)
}

// A deleted container's version is its generation, in hexadecimal.
const generationBase = 16

func (c *containerCall) restoreContainer() error {
	const nameHeader, versionHeader = "x-ms-deleted-container-name", "x-ms-deleted-container-version"
	if c.in.required(nameHeader) != c.container.Name {
		c.in.reject(rest.Fail("InvalidHeaderValue", "A container is restored under its own name."))
	}
	generation, err := strconv.ParseUint(c.in.required(versionHeader), generationBase, 64)
	if err != nil {
		c.in.rejectHeader(versionHeader)
	}
	if c.in.invalid != nil {
		return c.in.invalid
	}
	defer c.Auth.Forget(c.r, c.container.Name)
	c.w.Status = http.StatusCreated
	_, err = c.Catalog.Restore(c.r.Context(), c.r.Account, c.container.Name, generation)
	return err
}

func setVersionID(w *rest.Response, version blob.Ticks) {
	if version != 0 {
		w.SetBytes("x-ms-version-id", rest.AppendISOTime(nil, version.Time()))
	}
}

// writeRetention writes the properties of something that has been soft-deleted.
func writeRetention(x rest.XML, deleted, keptUntil, now blob.Ticks) {
	x.Time("DeletedTime", deleted.Time())
	x.Int("RemainingRetentionDays", remainingDays(keptUntil.Time().Sub(now.Time())))
}

// remainingDays counts whole days. It leaves out the seconds by which a timer starts late, so that it cannot end early.
func remainingDays(left time.Duration) int64 {
	const day, lateStart = 24 * time.Hour, time.Minute
	return max(0, int64((left-lateStart)/day))
}
