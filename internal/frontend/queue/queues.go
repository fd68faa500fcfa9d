package queue

import (
	"math"
	"net/http"
	"strings"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
)

const maxListed = 5000

func (s *service) createQueue(w *rest.Response, r *rest.Request, t target) error {
	metadata, err := r.Metadata()
	if err != nil {
		return err
	}
	switch created, existing, err := s.queues.Create(r.Context(), t.name, metadata); {
	case err != nil:
		return err
	case created:
		w.Status = http.StatusCreated
	case metadata.Equal(existing):
		w.Status = http.StatusNoContent
	default:
		return rest.Fail("QueueAlreadyExists", "")
	}
	return nil
}

func (s *service) deleteQueue(w *rest.Response, r *rest.Request, t target) error {
	w.Status = http.StatusNoContent
	defer s.auth.Forget(r, t.name.Queue)
	return s.queues.Delete(r.Context(), t.name)
}

func (s *service) getMetadata(w *rest.Response, r *rest.Request, t target) error {
	properties, messages, err := s.queues.Describe(r.Context(), t.name)
	w.SetInt("x-ms-approximate-messages-count", messages)
	w.SetMetadata(properties.Metadata)
	return err
}

func (s *service) setMetadata(w *rest.Response, r *rest.Request, t target) error {
	metadata, err := r.Metadata()
	if err != nil {
		return err
	}
	w.Status = http.StatusNoContent
	return s.queues.SetMetadata(r.Context(), t.name, metadata)
}

func (s *service) getACL(w *rest.Response, r *rest.Request, t target) error {
	properties, _, err := s.queues.Describe(r.Context(), t.name)
	auth.WritePolicies(w, properties.Access.Policies)
	return err
}

func (s *service) setACL(w *rest.Response, r *rest.Request, t target) error {
	policies, err := auth.ReadPolicies(r)
	if err != nil {
		return err
	}
	w.Status = http.StatusNoContent
	defer s.auth.Forget(r, t.name.Queue)
	return s.queues.SetAccess(r.Context(), t.name, access.Rules{Policies: policies})
}

func (s *service) listQueues(w *rest.Response, r *rest.Request, _ target) error {
	limit, err := r.QueryInt("maxresults", maxListed, 1, math.MaxInt32)
	if err != nil {
		return err
	}
	prefix, marker, include := r.Query("prefix"), r.Query("marker"), r.Query("include")
	withMetadata := strings.EqualFold(include, "metadata")
	if !withMetadata && include != "" {
		return rest.InvalidQuery("include", include)
	}
	// A marker is the path of the next queue, as Azure's are.
	markerPrefix := "/" + r.Account + "/"
	from := strings.TrimPrefix(marker, markerPrefix)
	queues, next, err := s.queues.List(r.Context(), r.Account, prefix, from, int(min(limit, maxListed)), withMetadata)
	if err != nil {
		return err
	}
	x := w.XML()
	x.Open("EnumerationResults", "ServiceEndpoint", r.Endpoint()+"/")
	x.Optional("Prefix", prefix)
	x.Optional("Marker", marker)
	x.Optional("MaxResults", r.Query("maxresults"))
	x.Open("Queues")
	for _, q := range queues {
		x.Open("Queue")
		x.Text("Name", q.Name)
		if withMetadata {
			x.Metadata(q.Metadata)
		}
		x.Close("Queue")
	}
	x.Close("Queues")
	if next != "" {
		next = markerPrefix + next
	}
	x.Text("NextMarker", next)
	x.Close("EnumerationResults")
	return nil
}
