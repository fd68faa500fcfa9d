package rest

import (
	"net/http"
	"strings"
)

// dataLakeLabel is the Data Lake API's place in a host's name, as in acme.dfs.example.com.
const dataLakeLabel = "dfs"

// HostLabels are what may follow the account in a host's name.
var HostLabels = []string{string(Blob), string(Queue), string(Table), dataLakeLabel}

// cutHost returns the first two labels of a host that has more, as Azure's own do. Case does not count in a host's name.
func cutHost(host string) (account, label string) {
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
// Accept decides nothing: it says what a client can read, and SDKs change it between releases.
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
	switch r.Method {
	case http.MethodPut:
		return dataLake || r.Header("x-ms-rename-source") != ""
	case http.MethodPost:
		return dataLake || r.Header("x-ms-lease-action") != ""
	}
	_, label := cutHost(r.Header("Host"))
	return dataLake || label == dataLakeLabel
}
