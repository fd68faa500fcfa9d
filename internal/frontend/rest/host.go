package rest

import (
	"net/http"
	"strings"
)

// dataLakeLabel is the Data Lake API's place in a host's name, as in acme.dfs.example.com.
const dataLakeLabel = "dfs"

// HostLabels are what may follow the account in a host's name.
var HostLabels = []string{string(Blob), string(Queue), string(Table), dataLakeLabel}

// cutHost returns the first two labels of a host that has more and may name a service, as Azure's own do. Case does not count in a host's name.
func cutHost(host string) (account, label string) {
	if dot := strings.IndexByte(host, '.'); dot < 0 || dot+1 < len(host) && host[dot+1] <= '9' { // No service's label begins with a digit, as in an address.
		return "", ""
	}
	account, domain, _ := strings.Cut(strings.ToLower(host), ".")
	if label, _, more := strings.Cut(domain, "."); more {
		return account, label
	}
	return "", ""
}

// serviceNamed returns the service that a host's second label stands for, or "".
func serviceNamed(label string) Kind {
	switch label {
	case string(Blob), dataLakeLabel:
		return Blob
	case string(Queue):
		return Queue
	case string(Table):
		return Table
	}
	return ""
}

// speaksDataLake tells the Blob service's two APIs apart. The form of a request decides, since a
// path-style address has one host for both. The host decides the forms that both have.
// That a client accepts JSON decides nothing, since some Blob SDKs do too.
func (r *Request) speaksDataLake() bool {
	dataLake := r.Method == http.MethodPatch
	for _, p := range r.Params {
		switch p.Name {
		case "comp", "restype":
			return false
		case "resource", "action", "recursive":
			dataLake = true
		case "paginated", "continuation":
			dataLake = dataLake || r.Method == http.MethodDelete
		}
	}
	_, label := cutHost(r.Header("Host"))
	switch r.Method {
	case http.MethodPut:
		return dataLake || r.Header("x-ms-rename-source") != ""
	case http.MethodPost:
		return dataLake || r.Header("x-ms-lease-action") != ""
	case http.MethodDelete:
		dataLake = dataLake || label != string(Blob) && isFromDataLakeSDK(r)
	}
	return dataLake || label == dataLakeLabel
}

// isFromDataLakeSDK is for the delete of a file, which most of those SDKs send in just the form of Delete Blob. Their older releases take
// only this API's 200 for success. A Blob client that has borrowed such an SDK's pipeline still asks for XML, which this API never sends.
func isFromDataLakeSDK(r *Request) bool {
	for product := range strings.FieldsSeq(r.Header("User-Agent")) {
		name, _, _ := strings.Cut(product, "/")
		if strings.HasPrefix(name, "azsdk-") && (strings.HasSuffix(name, "datalake") || strings.HasSuffix(name, ".DataLake") || strings.HasSuffix(name, "-dfs")) {
			return r.Header("Accept") != "application/xml"
		}
	}
	return false
}
