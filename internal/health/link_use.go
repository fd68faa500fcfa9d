package health

// By delay alone a full link looks like a faulty one. So a node that knows its link's rate reports how much of
// that it uses. A slow node whose link is full is only busy, and one whose link has room is at fault. See journal/full-links.md.

// fullLink is the use from which a link's queue explains a delay.
const fullLink = 0.6

// LinkUse is the share of its rate that a machine's link lately carries, in its busier direction. It is zero if the rate is unknown.
type LinkUse float64

// IsFull reports whether the link's own load would delay a probe.
func (u LinkUse) IsFull() bool { return u >= fullLink }

// HasRoom reports whether it is known not to.
func (u LinkUse) HasRoom() bool { return u > 0 && u < fullLink }

// next follows a rise at once, and a fall within two intervals.
func (u LinkUse) next(latest LinkUse) LinkUse {
	if latest == 0 {
		return 0
	}
	return max(latest, (u+latest)/2)
}
