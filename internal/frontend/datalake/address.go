package datalake

import (
	"context"
	"strings"

	"strake/internal/frontend/auth"
	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// This file finds the path that a request names. SDKs differ in whether that starts with the account, or with a slash.

var (
	errSlashInDoubt   = rest.Fail("InvalidUri", "There are paths of this name both with and without the slash that it starts with. Use the Blob API for the first.")
	errAccountInDoubt = rest.Fail("InvalidSourceUri", "A file system is named like its account, and the source could be read with or without that. Name the account in the host.")
)

// authenticate allows for JavaScript's SDK, which at a path-style address leaves the account out of a rename's
// destination, and puts it in the source. The signature settles which account is meant, or else where a token's holder has roles.
func (c *call) authenticate() (auth.Grant, error) {
	r := c.r
	grant, err := c.blobs.Auth.Authenticate(r)
	account, _, _ := strings.Cut(strings.TrimPrefix(r.Header(renameSourceHeader), "/"), "/")
	if !isForAnotherAccount(err) || r.AccountInHost() || account == "" || account == r.Account {
		return grant, err
	}
	named, path := r.Account, r.Path
	r.Account, r.Path = account, r.WholePath()
	grant, otherErr := c.blobs.Auth.Authenticate(r)
	if code := rest.CodeOf(otherErr); code == "AuthenticationFailed" || code == rest.CodeOf(err) {
		r.Account, r.Path = named, path
		return grant, err
	}
	return grant, otherErr
}

func isForAnotherAccount(err error) bool {
	code := rest.CodeOf(err)
	return code == "AuthenticationFailed" || code == "AuthorizationPermissionMismatch"
}

// resolve finds the path that r names. A directory is the same with or without a final slash.
func (c *call) resolve(r *rest.Request, grant auth.Grant) (blob.Ref, error) {
	fileSystem, name, _ := strings.Cut(r.Path, "/")
	name = rest.StoredName(name)
	ref := blob.Ref{Container: c.blobs.Container(r.Account, fileSystem), Name: strings.TrimRight(name, "/")}
	if ref.Name != name && grant.OneObject() {
		return ref, errBeyondSignature
	}
	if err := blobapi.CheckNames(ref); err != nil || !strings.HasPrefix(ref.Name, "/") || grant.OneObject() {
		return ref, err
	}
	if grant.Anonymous() && grant.Allow(seeDirectories, fileSystem) != nil || !grant.MayLookInto(fileSystem) { // It may not learn which names exist.
		return ref, nil
	}
	return withoutLeadingSlashes(c.life.Context(), ref)
}

// withoutLeadingSlashes takes /a for a, unless the Blob API has made a path of just that name.
func withoutLeadingSlashes(ctx context.Context, literal blob.Ref) (blob.Ref, error) {
	trimmed := literal
	trimmed.Name = strings.TrimLeft(literal.Name, "/")
	existing, err := lookUp(ctx, literal)
	if err != nil || existing.kind == absent {
		return trimmed, unlessNoFileSystem(err)
	}
	other, err := lookUp(ctx, trimmed)
	if err == nil && other.kind != absent { // A delete that was sent twice would take both.
		return literal, errSlashInDoubt
	}
	return literal, err
}

// unlessNoFileSystem leaves that refusal to the operation, which first checks its permissions.
func unlessNoFileSystem(err error) error {
	if isNoFileSystem(err) {
		return nil
	}
	return err
}

// dropAccount takes the account off the path of a rename's source. At a path-style address
// the SDKs for Go and JavaScript put it there, and others start with the file system.
func (c *call) dropAccount(source *rest.Request) error {
	path, named := strings.CutPrefix(source.Path, c.r.Account+"/")
	fileSystem, name, _ := strings.Cut(path, "/")
	if !named || c.r.AccountInHost() || name == "" {
		return nil
	}
	switch namesake, err := c.hasFileSystem(c.r.Account); {
	case err != nil:
		return err
	case !namesake:
		source.Path = path
		return nil
	}
	both, err := c.hasFileSystem(fileSystem)
	if both {
		return errAccountInDoubt
	}
	return err
}

func (c *call) hasFileSystem(name string) (bool, error) {
	_, err := c.blobs.Container(c.r.Account, name).Stat(c.life.Context(), "")
	return err == nil, unlessNoFileSystem(err)
}
