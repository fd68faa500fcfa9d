package frontend

import (
	"cmp"
	"net/http"
	"strings"

	"strake/internal/frontend/properties"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
)

// handler does for a service's requests what is the same in all three.
type handler struct {
	*Frontend
	own    rest.Handler
	codes  rest.Codes
	common *properties.Service
}

// withCommonParts puts a handler in front of the service's own.
func (f *Frontend) withCommonParts(service rest.Service) rest.Service {
	accounts := account.Registry{Executor: f.config.Executor, Configured: f.config.Accounts}
	h := &handler{f, service.Handle, service.Codes, properties.New(service.Kind, accounts, f.auth)}
	service.Handle, service.Finish = h.handle, h.common.AddCORSHeaders
	return service
}

// handle may be called again for a request that found no memory for its answer.
func (h *handler) handle(w *rest.Response, r *rest.Request) (err error) {
	if isFromSite(r) {
		return h.receiveFromSite(w, r)
	}
	if err := h.admitAtSite(r); err != nil {
		return err
	}
	r.Credentials().Clear()
	h.common.LookUpCORS(r)
	h.common.ApplyDefaultVersion(r)
	if properties.Addresses(r) {
		err = h.common.Handle(w, r)
	} else if err = h.own(w, r); err == nil && changesRules(r) { // This front-end need not wait to be told by an owner.
		name, _, _ := strings.Cut(r.Path, "/")
		h.auth.Forget(r, name)
	}
	if err == nil && !r.OnlyReads() && r.Credentials().Used() { // It may have changed something, so it cannot be refused.
		return nil
	}
	return h.confirm(r, err)
}

// confirm keeps a request that ended in err, which may be nil, from being answered by what has been revoked: a key, rules,
// or this site's role. A command that succeeds or is refused has confirmed the credentials that it carried. For any others an empty read is sent.
func (h *handler) confirm(r *rest.Request, err error) error {
	if status := h.statusOf(err); status != http.StatusForbidden && status < http.StatusInternalServerError {
		err = cmp.Or(h.auth.Confirm(r), err)
	}
	err = h.auth.ExplainToAnonymous(r, err)
	// A change of role revokes this front-end's copy of the account, so it may only now have heard. A 4xx is a read too.
	if r.OnlyReads() || err != nil && h.statusOf(err) < http.StatusInternalServerError {
		return cmp.Or(h.admitAtSite(r), err)
	}
	return err
}

func (h *handler) statusOf(err error) int {
	if err == nil {
		return http.StatusOK
	}
	return h.codes.Explain(err).Status
}
