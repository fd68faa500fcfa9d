package frontend

import (
	"context"
	"net/http"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	objectqueue "strake/internal/object/queue"
)

// changesRules reports whether a request may change who is let into a container, a table or a queue.
func changesRules(r *rest.Request) bool {
	return (r.Method == http.MethodPut || r.Method == http.MethodDelete) && (r.Query("comp") == "acl" || r.Query("restype") == "container")
}

// rules looks up who is let in without a key. Nobody is, to something that does not exist.
func (f *Frontend) rules(ctx context.Context, resource auth.Resource) (rules access.Rules, err error) {
	if resource.Service == rest.Queue {
		var p objectqueue.Properties
		p, _, err = objectqueue.Client{Executor: f.config.Executor}.Describe(ctx, objectqueue.Name{Account: resource.Account, Queue: resource.Name})
		rules = p.Access
	} else {
		var entry catalog.Entry
		entry, err = f.catalogs[resource.Service].Get(ctx, resource.Account, resource.Name)
		rules = entry.Access
	}
	if rest.CodeOf(err) != "" { // The only refusal is that it does not exist.
		return access.Rules{}, nil
	}
	return rules, err
}
