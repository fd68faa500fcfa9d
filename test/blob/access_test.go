package blob_test

import (
	"net/http"
	"strings"
	"time"

	"strake/test/must"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
)

// operations lists each request under a container, with the permissions of a
// service signature that allow it and the least public access that does.
var operations = []struct{ method, path, permissions, public string }{
	{"GET", "/b?", "r", "blob"},
	{"HEAD", "/b?", "r", "blob"},
	{"GET", "/b?comp=metadata", "r", "blob"},
	{"GET", "/b?comp=blocklist", "r", "blob"},
	{"GET", "/b?comp=blocklist&blocklisttype=all", "r", ""},
	{"GET", "/b?comp=pagelist", "r", "blob"},
	{"GET", "/b?comp=tags", "t", ""},
	{"PUT", "/b?comp=tags", "t", ""},
	{"PUT", "/b?", "cw", ""},
	{"PUT", "/b?comp=block", "cw", ""},
	{"PUT", "/b?comp=blocklist", "cw", ""},
	{"PUT", "/b?comp=snapshot", "cw", ""},
	{"PUT", "/b?comp=appendblock", "aw", ""},
	{"PUT", "/b?comp=seal", "w", ""},
	{"PUT", "/b?comp=page", "w", ""},
	{"PUT", "/b?comp=properties", "w", ""},
	{"PUT", "/b?comp=metadata", "w", ""},
	{"PUT", "/b?comp=tier", "w", ""},
	{"PUT", "/b?comp=copy", "w", ""},
	{"PUT", "/b?comp=lease", "wd", ""},
	{"DELETE", "/b?", "d", ""},
	{"GET", "?restype=container&comp=list", "l", "container"},
	{"GET", "?restype=container&comp=blobs", "f", ""},
	{"GET", "?restype=container", "", "container"},
	{"GET", "?restype=container&comp=metadata", "", "container"},
	{"GET", "?restype=container&comp=acl", "", ""},
	{"PUT", "?restype=container", "", ""},
	{"PUT", "?restype=container&comp=metadata", "", ""},
	{"PUT", "?restype=container&comp=acl", "", ""},
	{"PUT", "?restype=container&comp=lease", "", ""},
	{"DELETE", "?restype=container", "", ""},
}

// expectAdmission sends an operation with no arguments, which is enough to learn whether it is let in.
func (f *fixture) expectAdmission(method, path, who string, want bool) {
	f.Helper()
	status, code := f.send(method, path, "")
	if admitted := status != http.StatusForbidden && status != http.StatusUnauthorized && code != "ResourceNotFound"; admitted != want {
		f.Errorf("%s %s with %s gave %d %s", method, path, who, status, code)
	}
}

func testSignaturesGuardEveryOperation(f *fixture) {
	const all = "racwdltf"
	elsewhere := newFixture(f.T, f.cluster)
	for _, op := range operations {
		for _, permission := range strings.Split(all, "") {
			f.expectAdmission(op.method, op.path+"&"+f.signature("", permission, time.Hour), permission, strings.Contains(op.permissions, permission))
		}
		for who, signature := range map[string]string{
			"an expired signature":          f.signature("", all, -time.Hour),
			"a tampered signature":          strings.Replace(f.signature("", "i", time.Hour), "sp=i", "sp="+all, 1),
			"another container's signature": elsewhere.signature("", all, time.Hour),
			"another blob's signature":      f.signature("other", "racwdt", time.Hour),
		} {
			f.expectAdmission(op.method, op.path+"&"+signature, who, false)
		}
	}
}

func testPublicAccess(f *fixture) {
	for _, level := range []string{"", "blob", "container", ""} {
		options := &container.SetAccessPolicyOptions{}
		if level != "" {
			options.Access = to.Ptr(container.PublicAccessType(level))
		}
		f.ok(f.container.SetAccessPolicy(f.Context(), options))
		for _, op := range operations {
			f.expectAdmission(op.method, op.path, "public access "+level, op.public != "" && op.public <= level)
		}
	}
}

func testCreatePermissionCannotOverwrite(f *fixture) {
	path := "/b?" + f.signature("b", "c", time.Hour)
	if status, code := f.send("PUT", path, "first", "x-ms-blob-type", "BlockBlob"); status != http.StatusCreated {
		f.Fatalf("creating gave %d %s", status, code)
	}
	for _, query := range []string{"", "&comp=blocklist"} {
		if status, code := f.send("PUT", path+query, "<BlockList/>", "x-ms-blob-type", "BlockBlob"); status != http.StatusForbidden {
			f.Errorf("overwriting by %q gave %d %s", query, status, code)
		}
	}
	f.expect(f.container.NewBlobClient("b"), []byte("first"))
}

func testADirectorysSignatureStaysWithinIt(f *fixture) {
	key := must.Get(blob.NewSharedKeyCredential(f.cluster.Account, f.cluster.Key))
	values := sas.BlobSignatureValues{ContainerName: f.name, Directory: "a/b", Permissions: "rl", ExpiryTime: time.Now().Add(time.Hour)}
	parameters := must.Get(values.SignWithSharedKey(key))
	const list = "?restype=container&comp=list"
	for path, want := range map[string]bool{
		"/a/b?": true, "/a/b/c/d?": true, "/a?": false, "/a/bc?": false, "/c/a/b?": false,
		list + "&prefix=a/b/": true, list + "&prefix=a/b/c": true, list + "&prefix=a/b": false, list + "&prefix=a/": false, list: false,
		"?restype=container&prefix=a/b/": false,
	} {
		f.expectAdmission("GET", path+"&"+parameters.Encode(), "a directory's signature", want)
		f.expectAdmission("GET", path+"&"+strings.Replace(parameters.Encode(), "sdd=2", "sdd=1", 1), "a shallower one", false)
	}
}
