package rpc

import "strake/internal/format"

// SetFormat gives the endpoint its process's gate. It must be called before the first connection.
func (e *Endpoint) SetFormat(gate *format.Gate) { e.format.Store(gate) }

// Format returns what SetFormat was given, or else a gate that has the newest format.
func (e *Endpoint) Format() *format.Gate { return e.format.Load() }

// A build that does not know its cluster's format would drop what it does not understand, and admit whom it should not.
// So a caller says which formats it knows before its first request on a connection, and one that knows too few is refused.

// unannouncedFormat is the newest that a caller may know if it does not say.
const unannouncedFormat = format.Version(7)

// newCallersOutbox returns an outbox whose first frame announces the newest format of this build.
func (e *Endpoint) newCallersOutbox() *outbox {
	out := new(outbox)
	if e.IsNode() {
		out.carry(e.clock)
	}
	out.push(0, formatTag, []byte{byte(format.Newest)}, nil, false)
	return out
}

// isTooOld reports whether a caller that knows no format after the given one may not call a method.
func (e *Endpoint) isTooOld(known format.Version, method uint16) bool {
	if known >= format.Newest || known >= e.Format().Version() {
		return false
	}
	return !e.methods.find(method).AnyFormat
}

func (e *Endpoint) errTooOld() error {
	return Errorf(Invalid, "the cluster has format %d, which this version of strake does not know; use the version that its nodes run", e.Format().Version())
}
