// Package properties serves what all three services offer at the level of an
// account: their properties, their statistics, and the CORS rules among those properties.
//
// Strake has no storage analytics and no static websites. Their sections may be written
// while they are switched off, since tools send back all that they have read.
package properties

import (
	"context"
	"encoding/xml"
	"net/http"

	"strake/internal/base"
	"strake/internal/frontend/auth"
	"strake/internal/frontend/recent"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/settings"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/internal/rpc"
)

const maxDocumentBytes = 64 << 10

// Service serves one service's properties, for all accounts.
type Service struct {
	kind     rest.Kind
	executor partition.Executor
	accounts account.Registry
	auth     *auth.Authorizer
	cors     *recent.Cache[string, corsCopy] // By account.

	defaultVersions *recent.Cache[string, string] // By account.
}

// New makes a Service.
func New(kind rest.Kind, accounts account.Registry, authorizer *auth.Authorizer) *Service {
	s := &Service{kind: kind, executor: accounts.Executor, accounts: accounts, auth: authorizer}
	s.cors = recent.New(s.loadCORS, func(account string) string { return account })
	s.cors.Lasting = func(c corsCopy) bool { return c.version.Scope != nil }
	s.defaultVersions = recent.New(s.loadDefaultVersion, func(account string) string { return account })
	s.defaultVersions.Lasting = func(string) bool { return true }
	return s
}

// Addresses reports whether a request is for Handle to answer.
func Addresses(r *rest.Request) bool {
	return r.Method == http.MethodOptions || r.Path == "" && r.Query("restype") == "service"
}

var operationNames = map[rest.Kind]struct{ preflight, get, set, stats string }{
	rest.Blob:  {"BlobPreflightRequest", "GetBlobServiceProperties", "SetBlobServiceProperties", "GetBlobServiceStats"},
	rest.Queue: {"QueuePreflightRequest", "GetQueueServiceProperties", "SetQueueServiceProperties", "GetQueueServiceStats"},
	rest.Table: {"TablePreflightRequest", "GetTableServiceProperties", "SetTableServiceProperties", "GetTableServiceStats"},
}

// Handle answers a preflight, or a request for the properties or the statistics.
func (s *Service) Handle(w *rest.Response, r *rest.Request) error {
	names := operationNames[s.kind]
	if r.Method == http.MethodOptions {
		r.Labels.Set(names.preflight, "")
		return s.preflight(w, r)
	}
	grant, err := s.auth.Authenticate(r)
	if err != nil {
		return err
	}
	var run rest.Handler
	need := auth.Need{Level: auth.OnService, Account: "r"}
	switch comp := r.Query("comp"); {
	case comp == "properties" && r.Method == http.MethodGet:
		r.Labels.Set(names.get, "")
		run = s.get
	case comp == "properties" && r.Method == http.MethodPut:
		r.Labels.Set(names.set, "")
		run, need.Account = s.set, "w"
	case comp == "stats" && r.Method == http.MethodGet:
		r.Labels.Set(names.stats, "")
		run = s.stats
	case comp == "userdelegationkey" && s.kind == rest.Blob && r.Method == http.MethodPost:
		r.Labels.Set("GetUserDelegationKey", "")
		return s.auth.ServeDelegationKey(w, r, grant)
	case comp == "userdelegationkey" && s.kind == rest.Blob:
		return rest.WrongMethod(http.MethodPost)
	case comp == "properties":
		return rest.WrongMethod(http.MethodGet, http.MethodPut)
	case comp == "stats":
		return rest.WrongMethod(http.MethodGet)
	default:
		return rest.InvalidQuery("comp", comp)
	}
	if err := grant.Allow(need, ""); err != nil {
		return err
	}
	return run(w, r)
}

func (s *Service) load(ctx context.Context, account string) (settings.Sections, error) {
	return settings.Get(ctx, s.executor, account, string(s.kind))
}

func (s *Service) get(w *rest.Response, r *rest.Request) error {
	stored, err := s.load(r.Context(), r.Account)
	if err != nil {
		return err
	}
	if s.kind == rest.Blob {
		policy, err := s.loadSoftDelete(r)
		if err != nil {
			return err
		}
		stored[softDeleteSection], _ = xml.Marshal(policy) // It has only numbers and truth values.
	}
	x := w.XML()
	x.Open("StorageServiceProperties")
	for _, section := range sections {
		if text, found := stored[section.name]; found && !asksForMissingFeature(text, s.kind) {
			w.Body = append(w.Body, text...)
		} else if !section.blobOnly || s.kind == rest.Blob {
			w.Body = append(w.Body, section.initial...)
		}
	}
	x.Close("StorageServiceProperties")
	return nil
}

func (s *Service) set(w *rest.Response, r *rest.Request) error {
	body, err := r.ReadBody(maxDocumentBytes)
	if err == nil {
		err = r.ReserveForXML(body)
	}
	if err != nil {
		return err
	}
	changed, err := parseDocument(body, s.kind)
	if err != nil {
		return err
	}
	w.Status = http.StatusAccepted
	defer s.cors.Forget(r.Account)
	defer s.defaultVersions.Forget(r.Account)
	var begun bool
	if section, given := changed[softDeleteSection]; given {
		delete(changed, softDeleteSection)
		begun, err = s.storeSoftDelete(r, section)
	}
	if err == nil {
		err = settings.Set(r.Context(), s.executor, r.Account, string(s.kind), changed)
	}
	if err != nil && begun {
		return rpc.Errorf(rpc.Unknown, "soft delete has been set, and the rest may not have been: %v", err)
	}
	return err
}

// stats reports how far the account's second site has got. Without one, the secondary name only leads to the account itself.
func (s *Service) stats(w *rest.Response, r *rest.Request) error {
	if !r.Secondary {
		return rest.InvalidQuery("comp", "stats")
	}
	status, lastSync := "unavailable", base.Ticks(0)
	if link := s.auth.Link(r.Account); link.Replicates() {
		var err error
		if lastSync, err = site.LastSync(r.Context(), s.executor, r.Account, *link); err != nil {
			return err
		}
		status = "bootstrap"
	}
	x := w.XML()
	x.Open("StorageServiceStats")
	x.Open("GeoReplication")
	if lastSync == 0 {
		x.Text("Status", status)
	} else {
		x.Text("Status", "live")
		x.Time("LastSyncTime", lastSync.Time())
	}
	x.Close("GeoReplication")
	x.Close("StorageServiceStats")
	return nil
}
