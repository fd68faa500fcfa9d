package client

import (
	"context"

	"strake/internal/admission"
)

type classKey struct{}

// WithClass marks the reads and the tables of background work, so that the extent nodes' disks
// serve them in their turn. The class is asked for at each call, so it may be raised meanwhile.
func WithClass(ctx context.Context, class func() admission.Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// classOf is Command unless WithClass has said otherwise.
func classOf(ctx context.Context) admission.Class {
	if class, ok := ctx.Value(classKey{}).(func() admission.Class); ok {
		return class()
	}
	return admission.Command
}

// inBackground reports whether calls of a class wait at the disks on purpose. How long they take
// then says nothing about a node's health.
func inBackground(class admission.Class) bool { return class > admission.Bulk }
