package frontend

import (
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	objectsite "strake/internal/object/site"
	"strake/internal/partition"
)

var (
	errSecondaryIsReadOnly = rest.Fail("InsufficientAccountPermissions", "Write operations are not allowed at the account's secondary name.")
	errStillSeeding        = rest.Fail("ServerBusy", "This site does not have all of the account yet.")
)

// admitAtSite keeps clients from taking a secondary for the primary.
func (f *Frontend) admitAtSite(r *rest.Request) error {
	switch link := f.auth.Link(r.Account); {
	case link == nil || link.Site.Role == partition.Alone:
		return nil
	case r.Secondary && !r.OnlyReads() && r.Method != http.MethodOptions:
		return errSecondaryIsReadOnly
	case link.ServesClients(r.Secondary) || r.Secondary && r.Path == "" && r.Query("comp") == "stats":
		return nil
	}
	if err := f.auth.Refresh(r.Context()); err != nil { // It may just have been promoted.
		return err
	}
	switch link := f.auth.Link(r.Account); {
	case link.ServesClients(r.Secondary):
		return nil
	case r.Secondary && link.Seeding:
		return errStillSeeding
	}
	return partition.ErrNotPrimary
}

// isFromSite reports whether r claims to be a message of its account's other site.
func isFromSite(r *rest.Request) bool {
	return r.Method == http.MethodPost && r.Path == "" && r.Query("comp") == objectsite.Component
}

func (f *Frontend) receiveFromSite(w *rest.Response, r *rest.Request) error {
	r.Labels.Set("ReceiveFromSite", "")
	w.SetHeader(objectsite.FormatHeader, strconv.Itoa(int(f.config.Format.Version())))
	shown, _ := base64.StdEncoding.DecodeString(r.Header(objectsite.SecretHeader)) // What is malformed matches no secret.
	if !f.auth.Link(r.Account).Accepts(shown) {
		if err := f.auth.Refresh(r.Context()); err != nil {
			return err
		}
	}
	link := f.auth.Link(r.Account)
	switch {
	case link.Accepts(shown):
	case link.Outranks(shown):
		return answerSite(w, objectsite.ErrSuperseded)
	default:
		return answerSite(w, objectsite.ErrNoSuchLink)
	}
	r.MarkSigned()
	r.Asker.Credential = rest.ByLink
	message, err := r.ReadBody(objectsite.MaxMessageBytes)
	if err != nil {
		return err
	}
	ctx := r.Context()
	ctx.Done()                                                                      // Its commands run side by side, so it leaves the loops.
	accounts := account.Registry{Executor: f.router, Configured: f.config.Accounts} // A secondary takes what its primary has acknowledged, whatever the quota.
	receiver := objectsite.Receiver{Accounts: accounts, Format: f.config.Format, Settled: &f.settled, Reload: func() (*replication.Link, error) {
		err := f.auth.Refresh(ctx)
		return f.auth.Link(r.Account), err
	}}
	return answerSite(w, receiver.Receive(partition.WithCaller(ctx, nil), strings.Clone(r.Account), link, shown, message))
}

func answerSite(w *rest.Response, err error) error {
	if err == objectsite.ErrNoSuchLink {
		return rest.Fail(objectsite.ErrNoSuchLink.Code, objectsite.ErrNoSuchLink.Detail)
	}
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused {
		w.Status, w.Body = http.StatusConflict, append(w.Body, refusal.Detail...)
		w.SetHeader("x-ms-error-code", refusal.Code)
		return nil
	}
	w.Status = http.StatusNoContent
	return err
}
