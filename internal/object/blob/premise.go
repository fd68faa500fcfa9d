package blob

// A premise is what a request of several commands has read of a blob, and relies on when it writes.
// It is no condition of the client's, so one that has ceased to hold is a reason to begin again.
type premise struct {
	created Optional // In Ticks. Zero means that there was no blob.
}

func (p *premise) code(c *codec) { p.created.code(c) }

// holds takes the blob's head, which is nil if there is none.
func (p *premise) holds(h *head) bool {
	if h == nil {
		h = &head{}
	}
	return !p.created.Set || Ticks(p.created.Value) == h.Created
}

// IfSame returns a Ref whose commands are refused with Changed unless the blob is the one that
// was seen, however it has been written since. The zero Properties stand for no blob.
func (r Ref) IfSame(seen *Properties) Ref {
	r.premise.created = Optional{true, int64(seen.Created)}
	return r
}
