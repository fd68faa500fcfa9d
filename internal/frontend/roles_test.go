package frontend

import (
	"go/scanner"
	"go/token"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/test/must"
)

// Azure's documents say which roles may make each call. These stand for them, in the order of access.RoleNames.
const roleLetters = "OCRDqrpsTt"

// roleOperation is a request whose answer is no refusal of access if it is allowed. The names it addresses are box, jobs and rows.
type roleOperation struct {
	request string // A method, a service, and a path with a query.
	roles   string
	more    []string // A body, and then names and values of headers.
}

// needsWholeAccount reports whether a role in one container, queue or table is too little.
func (op roleOperation) needsWholeAccount() bool {
	return !regexp.MustCompile(`box|jobs|rows`).MatchString(op.request + strings.Join(op.more, ""))
}

func roleOperations() []roleOperation {
	const entity, readers, writers = "rows(PartitionKey='p',RowKey='r')", "OCR", "OC"
	json, anyETag := []string{"{}", "Content-Type", "application/json"}, []string{"{}", "Content-Type", "application/json", "If-Match", "*"}
	lease, keyInfo := []string{"", "x-ms-lease-action", "break"}, "<KeyInfo><Expiry>"+time.Now().Add(time.Hour).Format(time.RFC3339)+"</Expiry></KeyInfo>"
	batch := func(operation string) []string {
		set := "--c\r\nContent-Type: application/http\r\n\r\n" + operation + " HTTP/1.1\r\nIf-Match: *\r\n\r\n\r\n--c--\r\n"
		return []string{"--b\r\nContent-Type: multipart/mixed; boundary=c\r\n\r\n" + set + "--b--\r\n", "Content-Type", "multipart/mixed; boundary=b"}
	}
	all := []roleOperation{
		{"GET blob ?comp=list", readers, nil},
		{"GET blob ?comp=blobs", "O", nil},
		{"POST blob ?comp=batch", writers, nil},
		{"POST blob ?restype=service&comp=userdelegationkey", "OCRD", []string{keyInfo}},
		{"GET blob ?restype=account&comp=properties", readers, nil},
		{"PUT blob box?restype=container", writers, nil},
		{"DELETE blob box?restype=container", writers, nil},
		{"GET blob box?restype=container", readers, nil},
		{"PUT blob box?restype=container&comp=undelete", writers, nil},
		{"GET blob box?restype=container&comp=metadata", readers, nil},
		{"PUT blob box?restype=container&comp=metadata", writers, nil},
		{"GET blob box?restype=container&comp=acl", "O", nil},
		{"PUT blob box?restype=container&comp=acl", "O", nil},
		{"PUT blob box?restype=container&comp=lease", writers, lease},
		{"GET blob box?restype=container&comp=list", readers, nil},
		{"GET blob box?restype=container&comp=list&include=tags", "O", nil},
		{"GET blob box?restype=container&comp=blobs", "O", nil},
		{"POST blob box?restype=container&comp=batch", writers, nil},
		{"GET blob box/a", readers, nil},
		{"PUT blob box/a", writers, nil},
		{"PUT blob box/a", "O", []string{"", "x-ms-blob-type", "BlockBlob", "x-ms-tags", "a=b"}},
		{"PUT blob box/a", writers, []string{"", "x-ms-copy-source", blobURL + "box/z"}},
		{"DELETE blob box/a", writers, nil},
		{"DELETE blob box/a?versionid=2020-01-01T00:00:00Z", "O", nil},
		{"DELETE blob box/a?deletetype=permanent", "O", nil},
		{"GET blob box/a?comp=metadata", readers, nil},
		{"GET blob box/a?comp=blocklist", readers, nil},
		{"GET blob box/a?comp=pagelist", readers, nil},
		{"GET blob box/a?comp=tags", "O", nil},
		{"PUT blob box/a?comp=tags", "O", nil},
		{"PUT blob box/a?comp=immutabilityPolicies", "O", nil},
		{"DELETE blob box/a?comp=immutabilityPolicies", "O", nil},

		{"GET blob ?resource=account", readers, nil},
		{"PUT blob box?resource=filesystem", writers, nil},
		{"PATCH blob box?resource=filesystem", writers, nil},
		{"DELETE blob box?resource=filesystem", writers, nil},
		{"HEAD blob box?resource=filesystem", readers, nil},
		{"GET blob box?resource=filesystem", readers, nil},
		{"HEAD blob box?resource=", readers, nil},
		{"HEAD blob box?action=getStatus", readers, nil},
		{"PUT blob box/a?resource=file", writers, nil},
		{"PUT blob box/a?resource=directory", writers, nil},
		{"PUT blob box/a?resource=", writers, []string{"", "x-ms-rename-source", "/box/z"}},
		{"PATCH blob box/a?action=append", writers, nil},
		{"PATCH blob box/a?action=flush", writers, nil},
		{"PATCH blob box/a?action=setProperties", writers, nil},
		{"POST blob box/a?resource=", writers, lease},
		{"GET blob box/a?resource=", readers, nil},
		{"HEAD blob box/a?action=getStatus", readers, nil},
		{"DELETE blob box/a?resource=", writers, nil},

		{"GET queue ?comp=list", "qr", nil},
		{"PUT queue jobs", "q", nil},
		{"DELETE queue jobs", "q", nil},
		{"GET queue jobs?comp=metadata", "qr", nil},
		{"PUT queue jobs?comp=metadata", "q", nil},
		{"GET queue jobs?comp=acl", "", nil},
		{"PUT queue jobs?comp=acl", "", nil},
		{"POST queue jobs/messages", "qs", nil},
		{"GET queue jobs/messages", "qp", nil},
		{"GET queue jobs/messages?peekonly=true", "qrp", nil},
		{"GET queue jobs/messages?comp=peek", "qrp", nil},
		{"DELETE queue jobs/messages", "q", nil},
		{"DELETE queue jobs/messages/id", "qp", nil},
		{"PUT queue jobs/messages/id", "q", nil},

		{"GET table Tables", "Tt", nil},
		{"POST table Tables", "T", []string{`{"TableName":"rows"}`, "Content-Type", "application/json"}},
		{"GET table Tables('rows')", "Tt", nil},
		{"DELETE table Tables('rows')", "T", nil},
		{"GET table rows?comp=acl", "", nil},
		{"PUT table rows?comp=acl", "", nil},
		{"GET table rows", "Tt", nil},
		{"POST table rows", "T", []string{`{"PartitionKey":"p","RowKey":"r"}`, "Content-Type", "application/json"}},
		{"GET table " + entity, "Tt", nil},
		{"PUT table " + entity, "T", json},
		{"PATCH table " + entity, "T", anyETag},
		{"MERGE table " + entity, "T", json},
		{"DELETE table " + entity, "T", anyETag},
		{"POST table $batch", "T", batch("DELETE " + tableURL + entity)},
		{"POST table $batch", "Tt", batch("GET " + tableURL + entity)},
	}
	for comp := range strings.FieldsSeq("undelete properties metadata tier lease snapshot copy block blocklist appendblock seal page legalhold") {
		all = append(all, roleOperation{"PUT blob box/a?comp=" + comp, writers, nil})
	}
	for _, service := range []string{"blob", "queue", "table"} {
		at := " " + service + " ?restype=service&comp="
		all = append(all, roleOperation{request: "GET" + at + "properties"}, roleOperation{request: "PUT" + at + "properties"}, roleOperation{request: "GET" + at + "stats"})
	}
	return all
}

// answerTo returns the status and the error code of an operation that is sent with a token.
func (s *site) answerTo(op roleOperation, token string) (int, string) {
	words := strings.SplitN(op.request, " ", 3)
	more := append(slices.Clone(op.more), "")[:max(1, len(op.more))]
	response := s.open(words[0]+" http://"+words[1]+"/acme/"+words[2], more[0], append(more[1:], "Authorization", "Bearer "+token)...)
	defer response.Body.Close()
	must.Get(io.Copy(io.Discard, response.Body))
	return response.StatusCode, response.Header.Get("x-ms-error-code")
}

func TestEveryOperationUnderEveryRole(t *testing.T) {
	atSite(t, func(s *site) {
		issuer := s.trust()
		for i, letter := range roleLetters {
			role := access.Roles(1 << i)
			own := map[byte]string{'B': "box", 'Q': "jobs", 'T': "rows"}[role.Name()[len("Storage ")]]
			for _, scope := range []string{"", own, "other"} {
				subject := role.Name() + scope
				s.grant(subject, role, scope)
				token := issuer.Token(subject, nil)
				for _, op := range roleOperations() {
					want := strings.ContainsRune(op.roles, letter) && (scope == "" || scope == own && !op.needsWholeAccount())
					status, code := s.answerTo(op, token)
					if want && (status == http.StatusForbidden || status == http.StatusUnauthorized || status >= 500) || !want && code != "AuthorizationPermissionMismatch" {
						s.Errorf("%s, by a %s of %q, got %d %s", op.request, role.Name(), scope, status, code)
					}
				}
			}
		}
	})
}

// selectors returns every word that the front-end's tables of operations could compare a parameter with.
func selectors() (words []string) {
	word := regexp.MustCompile(`^"[a-z][a-zA-Z]+"$`)
	for _, path := range must.Get(filepath.Glob("*/*.go")) {
		source := must.Get(os.ReadFile(path))
		if strings.HasSuffix(path, "_test.go") || !regexp.MustCompile(`Query\("(comp|action)"\)`).Match(source) {
			continue
		}
		var s scanner.Scanner
		s.Init(token.NewFileSet().AddFile(path, -1, len(source)), source, nil, 0)
		for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
			if kind == token.STRING && word.MatchString(text) {
				words = append(words, strings.Trim(text, `"`))
			}
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// This tries every method and selector at every kind of address. Whatever is not refused as no operation must be in roleOperations.
func TestEveryOperationIsListedWithItsRoles(t *testing.T) {
	addresses := []string{
		"blob ?comp=", "blob ?restype=service&comp=", "blob ?restype=account&comp=", "blob box?restype=container&comp=", "blob box/a?comp=",
		"blob ?resource=", "blob box?resource=", "blob box/a?resource=",
		"queue ?comp=", "queue ?restype=service&comp=", "queue jobs?comp=", "queue jobs/messages?comp=", "queue jobs/messages/id?comp=",
		"table ?comp=", "table ?restype=service&comp=", "table Tables?comp=", "table Tables('rows')?comp=", "table $batch?comp=",
		"table rows?comp=", "table rows(PartitionKey='p',RowKey='r')?comp=",
	}
	noOperation := []string{"UnsupportedHttpVerb", "InvalidQueryParameterValue", "InvalidUri", "FeatureNotSupported", "FeatureNotEnabled", "HierarchicalNamespaceNotEnabled"}
	atSite(t, func(s *site) {
		listed := map[string]bool{}
		for _, op := range roleOperations() {
			request := strings.Replace(op.request, "action=", "resource=", 1) // The two are one selector.
			listed[request], listed[strings.Replace(request, "GET", "HEAD", 1)] = true, true
		}
		token, found := s.trust().Token("anybody", nil), 0
		s.grant("anybody", access.BlobDelegator, "")
		for _, selector := range append(selectors(), "") {
			for _, address := range addresses {
				for method := range strings.FieldsSeq("GET HEAD PUT POST PATCH MERGE DELETE") {
					request := strings.TrimRight(strings.TrimSuffix(method+" "+address+selector, "comp="), "?&")
					if listed[request] {
						found++
					} else if status, code := s.answerTo(roleOperation{request: request, more: []string{"{}"}}, token); !slices.Contains(noOperation, code) {
						s.Errorf("%s is not listed, and got %d %s", request, status, code)
					}
				}
			}
		}
		if found < len(listed)*9/10 {
			s.Errorf("the search met only %d of the %d listed operations", found, len(listed))
		}
	})
}
