package table

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
)

// changeSet makes the body of a batch. Each operation is "METHOD path\nheaders\n\nbody".
func changeSet(operations ...string) string {
	body := "--b\nContent-Type: multipart/mixed; boundary=c\n\n"
	for _, operation := range operations {
		line, rest, _ := strings.Cut(operation, "\n")
		body += "--c\nContent-Type: application/http\n\n" + line + " HTTP/1.1\n" + rest + "\n"
	}
	return strings.ReplaceAll(body+"--c--\n--b--\n", "\n", "\r\n")
}

const batchHeader = "Content-Type: multipart/mixed; boundary=b"

// numbered returns count members of a JSON object, each after a comma.
func numbered(count int, prefix, value string) (members string) {
	for i := range count {
		members += fmt.Sprintf(`,"%s%d":%s`, prefix, i, value)
	}
	return members
}

func (s *service) badRequestsChangeNothing(t *testing.T) {
	table := s.newTable(t)
	name := table.name
	longest := `"` + strings.Repeat("x", 32<<10) + `"`
	must(table.AddEntity(t.Context(), []byte(`{"PartitionKey":"p","RowKey":"r"`+numbered(10, "a", longest)+`}`), nil))(t)
	existing, fresh := name+"(PartitionKey='p',RowKey='r')", `{"PartitionKey":"p","RowKey":"new"`
	insert := "POST " + name + "\n\n" + fresh + "}"
	var tooMany []string
	for i := range 101 {
		tooMany = append(tooMany, fmt.Sprintf("PUT %s(PartitionKey='p',RowKey='%d')\n\n{}", name, i))
	}
	before := s.send(t, "GET", name, "", "")

	for story, tc := range map[string]struct {
		method, path, header, body string
		status                     int
		want                       string // The error's code, or for a batch the start of its message.
	}{
		"truncated JSON":          {"POST", name, "", fresh, 400, "InvalidInput"},
		"no body":                 {"PUT", existing, "", "", 400, "InvalidInput"},
		"no RowKey":               {"POST", name, "", `{"PartitionKey":"p"}`, 400, "PropertiesNeedValue"},
		"a slash in a key":        {"PUT", name + "(PartitionKey='p',RowKey='a%2Fb')", "", "{}", 400, "OutOfRangeInput"},
		"a long key":              {"POST", name, "", `{"PartitionKey":"p","RowKey":"` + strings.Repeat("k", 1025) + `"}`, 400, "PropertyValueTooLarge"},
		"a long string":           {"POST", name, "", fresh + `,"a":"x` + longest[1:] + "}", 400, "PropertyValueTooLarge"},
		"a bad name":              {"POST", name, "", fresh + `,"a-b":1}`, 400, "PropertyNameInvalid"},
		"a repeated name":         {"POST", name, "", fresh + `,"a":1,"a":2}`, 400, "DuplicatePropertiesSpecified"},
		"253 properties":          {"POST", name, "", fresh + numbered(253, "b", "1") + "}", 400, "TooManyProperties"},
		"253 after a merge":       {"MERGE", existing, "", fresh + numbered(243, "b", "1") + "}", 400, "TooManyProperties"},
		"over 1 MiB":              {"POST", name, "", fresh + numbered(16, "b", longest) + "}", 400, "EntityTooLarge"},
		"one value of 1 MiB":      {"POST", name, "", fresh + `,"a":"` + strings.Repeat("x", 1<<19) + `"}`, 400, "EntityTooLarge"},
		"over 1 MiB once merged":  {"PATCH", existing, "", fresh + numbered(6, "b", longest) + "}", 400, "EntityTooLarge"},
		"over 4 MiB":              {"POST", name, "", fresh + numbered(130, "b", longest) + "}", 413, "RequestBodyTooLarge"},
		"a delete with no ETag":   {"DELETE", existing, "", "", 400, "MissingRequiredHeader"},
		"a malformed ETag":        {"DELETE", existing, "If-Match: nonsense", "", 400, "InvalidInput"},
		"an empty ETag":           {"PUT", existing, "If-Match: ", "{}", 400, "InvalidInput"},
		"If-None-Match":           {"PUT", existing, "If-None-Match: *", "{}", 400, "InvalidInput"},
		"Atom":                    {"POST", name, "Content-Type: application/atom+xml", "<entry/>", 415, "AtomFormatNotSupported"},
		"a delete of a whole set": {"DELETE", name, "If-Match: *", "", 405, "UnsupportedHttpVerb"},
		"a filtered delete":       {"DELETE", "Tables('" + name + "')?$filter=false", "", "", 400, "InvalidQueryParameterValue"},
		"a merge within a PUT":    {"PUT", existing, "X-HTTP-Method: MERGE", "{}", 400, "UnsupportedHeader"},
		"one key of two":          {"DELETE", name + "(PartitionKey='p')", "If-Match: *", "", 400, "InvalidInput"},
		"a wrong signature":       {"DELETE", existing, "Authorization: SharedKeyLite " + s.cluster.Account + ":AAAA", "", 403, "AuthenticationFailed"},
		"a short table name":      {"POST", "Tables", "", `{"TableName":"ab"}`, 400, "OutOfRangeInput"},
		"a reserved table name":   {"POST", "Tables", "", `{"TableName":"TABLES"}`, 400, "InvalidResourceName"},
		"a malformed filter":      {"GET", name + "?$filter=a%20eq", "", "", 400, "InvalidInput"},
		"a function":              {"GET", name + "?$filter=length(a)%20eq%201", "", "", 501, "NotImplemented"},
		"sorting":                 {"GET", name + "?$orderby=a", "", "", 501, "NotImplemented"},
		"a long page":             {"GET", name + "?$top=1001", "", "", 400, "InvalidInput"},
		"a made-up continuation":  {"GET", name + "?NextPartitionKey=p", "", "", 400, "InvalidInput"},
		"a filter that fails":     {"GET", existing + "?$filter=a0%20eq%201", "", "", 404, "ResourceNotFound"},

		"a truncated batch": {"POST", "$batch", batchHeader, strings.TrimSuffix(changeSet(insert), "--b--\r\n"), 400, "InvalidInput"},
		"101 changes":       {"POST", "$batch", batchHeader, changeSet(tooMany...), 202, "0:The batch request operation exceeds"},
		"one row twice":     {"POST", "$batch", batchHeader, changeSet(insert, insert), 202, "1:The batch request contains multiple"},
		"two partitions":    {"POST", "$batch", batchHeader, changeSet(insert, "PUT "+name+"(PartitionKey='q',RowKey='r')\n\n{}"), 202, "1:All commands"},
		"two tables":        {"POST", "$batch", batchHeader, changeSet(insert, "PUT other(PartitionKey='p',RowKey='r')\n\n{}"), 202, "1:All commands"},
		"a query as well":   {"POST", "$batch", batchHeader, changeSet(insert, "GET "+existing+"\n"), 202, "1:One of the request inputs"},
		"an old ETag":       {"POST", "$batch", batchHeader, changeSet(insert, "DELETE "+existing+"\nIf-Match: W/\"old\"\n"), 202, "1:The update condition"},
		"a blank ETag":      {"POST", "$batch", batchHeader, changeSet(insert, "PUT "+existing+"\nIf-Match: \n\n{}"), 202, "1:One of the request inputs"},
		"a disguised merge": {"POST", "$batch", batchHeader, changeSet(insert, "PUT "+existing+"\nX-HTTP-Method: MERGE\n\n{}"), 202, "1:One of the HTTP headers"},
		"a filtered change": {"POST", "$batch", batchHeader, changeSet(insert, "DELETE "+existing+"?timeout=5&%24filter=false\nIf-Match: *\n"), 202, "1:Value for one of the query"},
		"a missing table":   {"POST", "$batch", batchHeader, changeSet("POST missing\n\n" + fresh + "}"), 202, "0:The table specified"},
	} {
		got := s.send(t, tc.method, tc.path, tc.header, tc.body)
		if got.status != tc.status || !strings.Contains(got.body, `:"`+tc.want) || strings.Count(got.body, "odata.error") != 1 {
			t.Errorf("%s: got %d %.400s; want %d %s", story, got.status, got.body, tc.status, tc.want)
		}
	}
	if unsigned := s.send(t, "DELETE", existing, "Authorization: ", ""); unsigned.status/100 != 4 {
		t.Errorf("an unsigned delete got %d", unsigned.status)
	}
	if after := s.send(t, "GET", name, "", ""); after != before || after.status != http.StatusOK {
		t.Errorf("the table has changed: %d %.400s", after.status, after.body)
	}
}

func (s *service) aBatchMayBeOneQuery(t *testing.T) {
	table := s.newTable(t)
	table.fill(t, "p", "r")
	body := "--b\r\nContent-Type: application/http\r\n\r\nGET " + s.endpoint + "/" + table.name +
		"(PartitionKey='p',RowKey='r')?$select=a HTTP/1.1\r\nAccept: application/json;odata=nometadata\r\n\r\n--b--\r\n"
	got := s.send(t, "POST", "$batch", batchHeader, body)
	if got.status != http.StatusAccepted || !strings.Contains(got.body, "HTTP/1.1 200 OK") || !strings.Contains(got.body, "\r\n"+`{"a":true}`+"\r\n") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

// signed returns a client for a table that has only a shared access signature.
func (s *service) signed(t *testing.T, name string, values aztables.SASSignatureValues) table {
	token := must(values.Sign(must(aztables.NewSharedKeyCredential(s.cluster.Account, s.cluster.Key))(t)))(t)
	token += "&" + url.Values{ // The SDK signs these, but leaves them out.
		"spk": {values.StartPartitionKey}, "srk": {values.StartRowKey}, "epk": {values.EndPartitionKey}, "erk": {values.EndRowKey},
	}.Encode()
	return table{must(aztables.NewClientWithNoCredential(s.endpoint+"/"+name+"?"+token, nil))(t), name}
}

func (s *service) aSignatureAllowsOnlyWhatItNames(t *testing.T) {
	table, elsewhere, ctx := s.newTable(t), s.newTable(t), t.Context()
	for _, partition := range []string{"a", "b", "c", "d"} {
		table.fill(t, partition, "1", "2", "3")
	}
	values := aztables.SASSignatureValues{
		TableName: table.name, Permissions: "ra", ExpiryTime: time.Now().Add(time.Hour),
		StartPartitionKey: "b", StartRowKey: "3", EndPartitionKey: "c", EndRowKey: "2",
	}
	tenant := s.signed(t, table.name, values)
	if got, want := tenant.dump(t), "b/3{a} c/1{a} c/2{a}"; got != want {
		t.Errorf("the signature shows %q, want %q", got, want)
	}
	before := table.dump(t)
	_, err := tenant.GetEntity(ctx, "c", "3", nil)
	wantCode(t, err, "ResourceNotFound")
	_, err = tenant.AddEntity(ctx, row("b", "0"), nil)
	wantCode(t, err, "AuthorizationFailure")
	_, err = tenant.SubmitTransaction(ctx, []aztables.TransactionAction{
		{ActionType: aztables.TransactionTypeAdd, Entity: row("b", "4")}, {ActionType: aztables.TransactionTypeAdd, Entity: row("b", "0")},
	}, nil)
	wantCode(t, err, "AuthorizationFailure")
	_, err = tenant.UpsertEntity(ctx, row("b", "4"), nil)
	wantCode(t, err, "AuthorizationPermissionMismatch")
	_, err = tenant.DeleteEntity(ctx, "c", "1", nil)
	wantCode(t, err, "AuthorizationPermissionMismatch")
	_, err = tenant.Delete(ctx, nil)
	wantCode(t, err, "AuthorizationFailure")
	_, err = tenant.GetAccessPolicy(ctx, nil)
	wantCode(t, err, "AuthorizationFailure")
	_, err = s.signed(t, elsewhere.name, values).AddEntity(ctx, row("b", "4"), nil)
	wantCode(t, err, "AuthorizationFailure")
	values.ExpiryTime = time.Now().Add(-time.Hour)
	_, err = s.signed(t, table.name, values).AddEntity(ctx, row("b", "4"), nil)
	wantCode(t, err, "AuthenticationFailed")
	if table.dump(t) != before || elsewhere.dump(t) != "" {
		t.Errorf("a refused request left %q and %q", table.dump(t), elsewhere.dump(t))
	}
	must(tenant.AddEntity(ctx, row("b", "4"), nil))(t)
}

func (s *service) aSignaturesRowKeyNeedsItsPartitionKey(t *testing.T) {
	table, ctx := s.newTable(t), t.Context()
	table.fill(t, "b", "1")
	before := table.dump(t)
	for _, values := range []aztables.SASSignatureValues{
		{StartRowKey: "2", EndRowKey: "2"},
		{StartRowKey: "2", EndPartitionKey: "b"},
		{StartPartitionKey: "b", EndRowKey: "0"},
	} {
		values.TableName, values.Permissions, values.ExpiryTime = table.name, "rd", time.Now().Add(time.Hour)
		tenant := s.signed(t, table.name, values)
		_, err := tenant.NewListEntitiesPager(nil).NextPage(ctx)
		wantCode(t, err, "AuthenticationFailed")
		_, err = tenant.DeleteEntity(ctx, "b", "1", nil)
		wantCode(t, err, "AuthenticationFailed")
	}
	if after := table.dump(t); after != before {
		t.Errorf("a refused request left %q", after)
	}
}
