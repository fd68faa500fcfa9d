package frontend

import (
	"context"
	"net/http"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/catalog"
	objectqueue "strake/internal/object/queue"
	"strake/internal/partition"
)

// changesRules reports whether a request may change who is let into a container, a table or a queue.
func changesRules(r *rest.Request) bool {
	return (r.Method == http.MethodPut || r.Method == http.MethodDelete) && (r.Query("comp") == "acl" || r.Query("restype") == "container")
}

// rulesReader looks up who is let in without a key.
type rulesReader struct {
	signed, anonymous partition.Executor
}

func newRulesReader(executor partition.Executor) rulesReader {
	return rulesReader{executor, forAnonymous{executor}}
}

// read implements auth.Config.Rules. Nobody is let in to something that does not exist.
func (l rulesReader) read(ctx context.Context, of auth.Resource, anonymous bool) (auth.Rules, error) {
	executor := l.signed
	if anonymous {
		executor = l.anonymous
	}
	if of.Service == rest.Queue {
		name := objectqueue.Name{Account: of.Account, Queue: of.Name}
		p, err := objectqueue.Client{Executor: executor}.Inspect(ctx, name)
		if rest.CodeOf(err) != "" { // The only refusal is that it does not exist.
			err = nil
		}
		return auth.Rules{Rules: p.Access, Scope: name.RulesScope(), Version: objectqueue.RulesVersion(p.Access)}, err
	}
	service := catalog.Containers
	if of.Service == rest.Table {
		service = catalog.Tables
	}
	rules, version, err := catalog.New(service, executor).Rules(ctx, of.Account, of.Name)
	return auth.Rules{Rules: rules, Scope: service.RulesScope(of.Account, of.Name), Version: version}, err
}

// forAnonymous has owners charge its commands to callers without a credential, and not to the account.
type forAnonymous struct{ partition.Executor }

func (e forAnonymous) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	request.Anonymous = true
	return e.Executor.Execute(ctx, command, request)
}
