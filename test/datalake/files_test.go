package datalake_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admin"
)

func testAFlushTakesExactlyWhatIsContiguous(f *fixture) {
	f.expect("PathNotFound", "PATCH f?action=append&position=0", "abc")
	f.expect("", "PUT f?resource=file", "", "x-ms-content-type", "text/csv", "x-ms-properties", "depot=TGVpdGg=")
	f.expect("", "PATCH f?action=append&position=6", "ghi")
	f.expect("", "PUT f?action=append&position=0", "abc", "X-HTTP-Method-Override", "PATCH")
	f.holds("f", "")
	for _, length := range []string{"2", "6", "9"} {
		f.expect("InvalidFlushPosition", "PATCH f?action=flush&position="+length, "")
	}
	f.expect("", "PATCH f?action=flush&position=3&retainUncommittedData=true", "")
	f.holds("f", "abc")
	f.expect("InvalidFlushPosition", "PATCH f?action=append&position=2", "x")
	f.expect("", "PATCH f?action=append&position=3", "def")
	f.expect("", "PATCH f?action=append&position=9", "dropped")
	f.expect("ConditionNotMet", "PATCH f?action=flush&position=9", "", "If-Match", `"0x1"`)
	f.expect("", "PATCH f?action=flush&position=9", "")
	f.holds("f", "abcdefghi")
	f.expect("InvalidFlushPosition", "PATCH f?action=flush&position=16", "")

	if h := f.expect("", "HEAD f", "").header; h.Get("Content-Type") != "text/csv" || h.Get("x-ms-properties") != "depot=TGVpdGg=" {
		f.Errorf("flushes lost the file's properties: %v", h)
	}
}

func testABlobCanBeExtendedAsAFile(f *fixture) {
	want := "put whole"
	f.putBlob("f", want)
	for i := range 150 { // More pieces than a blob's first row holds.
		f.expect("", "PATCH f?action=append&flush=true&position="+strconv.Itoa(len(want)), strconv.Itoa(i))
		want += strconv.Itoa(i)
	}
	f.holds("f", want)
	if sum := f.expect("", "HEAD f", "").header.Get("Content-MD5"); sum != "" {
		f.Errorf("the blob kept the MD5 %s of its first content", sum)
	}
}

func testDirectoriesOutliveTheirFilesAndNeverReplaceOne(f *fixture) {
	f.write("a/b/f", "data")
	f.expect("PathConflict", "PUT a/b/f?resource=directory", "")
	f.expect("PathConflict", "PUT a/b/f/g/h?resource=file", "")
	f.expect("PathConflict", "PUT a/b?resource=file", "")
	f.expect("PathConflict", "PATCH a/b?action=append&position=0", "x")
	f.expect("PathAlreadyExists", "PUT a/b/f?resource=file", "", "If-None-Match", "*")
	f.expect("DirectoryNotEmpty", "DELETE a?recursive=false", "")
	f.expect("ConditionNotMet", "DELETE a?recursive=true", "", "If-Match", `"0x1"`)
	f.holds("a/b/f", "data")

	f.expect("", "DELETE a/b/f", "")
	f.lists("recursive=true", "a/ a/b/")
	f.putBlob("ab", "a neighbour")
	f.expect("", "DELETE a?recursive=true", "")
	f.lists("recursive=true", "ab")
	f.expect("PathNotFound", "GET ?resource=filesystem&directory=a", "")
}

// Between a directory's blob and what lies beneath it come the names that go on with less than a slash.
func testADirectoryIsListedOnceAtAnyPageSize(f *fixture) {
	f.write("d/marked/f", "x")
	for _, name := range []string{"d/marked.1", "d/marked.2", "d/implicit/f", "d/implicit.1", "d/slashed/", "d/"} {
		f.putBlob(name, "")
	}
	for size := 1; size < 9; size++ {
		f.lists("directory=d&maxResults="+strconv.Itoa(size), "d/implicit.1 d/implicit/ d/marked.1 d/marked.2 d/marked/ d/slashed/")
	}
	f.lists("directory=d/marked/f", "d/marked/f")
	if is := f.expect("", "HEAD d/implicit", "").header.Get("x-ms-resource-type"); is != "directory" {
		f.Errorf("a common prefix is a %q", is)
	}
}

func testASignatureReachesNoFurtherThanItsPath(f *fixture) {
	f.write("mine/f", "mine")
	f.write("theirs/f", "theirs")
	const refused, mismatch = "AuthenticationFailed", "AuthorizationResourceTypeMismatch"

	mine := f.signedAs(sas.BlobSignatureValues{Directory: "mine", Permissions: "racwdl"})
	mine.lists("directory=mine", "mine/f")
	mine.expect("", "PUT mine/g", "", f.from("mine/f")...)
	mine.expect(refused, "GET ?resource=filesystem&recursive=true", "")
	mine.expect(refused, "GET ?resource=filesystem&directory=theirs&prefix=mine/", "")
	mine.expect(refused, "GET ?restype=container&comp=list&resource=filesystem&directory=mine", "")
	mine.expect(refused, "PUT mine/stolen", "", f.from("theirs/f")...)
	mine.expect("AuthorizationFailure", "DELETE ?resource=filesystem&directory=mine", "")

	one := f.signedAs(sas.BlobSignatureValues{BlobName: "theirs", Permissions: "racwd"})
	one.expect(mismatch, "DELETE theirs?recursive=true", "")
	one.expect(mismatch, "DELETE theirs?recursive=true&continuation=AA", "")
	f.expect(mismatch, "PUT moved", "", f.from("theirs?"+one.signature)...)

	f.signedAs(sas.BlobSignatureValues{Permissions: "wd"}).expect("AuthorizationPermissionMismatch", "PUT moved", "", f.from("theirs/f")...)
	f.signedAs(sas.BlobSignatureValues{Permissions: "rl"}).expect("AuthorizationPermissionMismatch", "DELETE theirs/f", "")
	f.lists("recursive=true", "mine/ mine/g theirs/ theirs/f")
}

// Hadoop learns from the first of these that the account has no hierarchical namespace.
func testAccessControlGetsAzuresRefusal(f *fixture) {
	const code = "HierarchicalNamespaceNotEnabled"
	f.expect(code, "HEAD /?action=getAccessControl", "")
	f.expect(code, "PUT f?resource=file", "", "x-ms-permissions", "0600")
	if a := f.expect(code, "PATCH f?action=setAccessControl", ""); a.status != 400 || !strings.HasPrefix(a.body, `{"error":{"code":"`+code) {
		f.Errorf("got %d %s", a.status, a.body)
	}
}

func TestAnAppendSurvivesItsFrontendAndItsOwner(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	f := newFixture(t, c)
	owner, _ := c.Node(c.Locate("blob", f.name, "f").Owner)
	f = f.via(owner)
	f.expect("", "PUT f?resource=file", "")
	content := strings.Repeat("0123456789", 1<<20) // Several chunks.
	f.expect("", "PATCH f?action=append&position=0", content)

	c.Kill(owner.ID)
	others := slices.DeleteFunc(c.With(admin.Frontend), func(n admin.Node) bool { return n.ID == owner.ID })
	f = f.via(others[0])
	f.holds("f", "") // A read waits out the failover, so that the flush has an owner.
	f.expect("", "PATCH f?action=flush&position="+strconv.Itoa(len(content)), "")
	if f.expect("", "GET f", "").body != content {
		t.Error("the file is not what was appended")
	}
}
