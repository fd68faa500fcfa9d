package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const maxEvents = 200

// Event is something that a manager or a coordinator did or saw.
type Event struct {
	Time   int64  `cbor:"Time" json:"time"`
	Kind   string `cbor:"Kind" json:"kind"` // A partition.EventKind, "storage", "leader" or "majority-lost".
	Text   string `cbor:"Text" json:"text"`
	Reason string `cbor:"Reason" json:"reason,omitempty"`
	Key    string `cbor:"Key" json:"key,omitempty"` // Where in the key space to mark it.
}

// describeEvents returns the latest of both managers' events and of the coordinators', oldest first.
func describeEvents(s *admin.Status, leadership []Event) []Event {
	events := slices.Clone(leadership)
	for _, e := range s.Streams.Events {
		events = append(events, Event{Time: e.Time.UnixMilli(), Kind: "storage", Text: e.Text})
	}
	for _, e := range s.Partitions.Events {
		events = append(events, describeChange(e))
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return events[max(0, len(events)-maxEvents):]
}

// coordinatorsChanged dates a change by the status that first showed it.
func coordinatorsChanged(before, after []admin.NodeStatus, at time.Time) (events []Event) {
	for _, n := range after {
		if !slices.Contains(n.Roles, admin.Coordinator) {
			continue
		}
		i := slices.IndexFunc(before, func(old admin.NodeStatus) bool { return old.ID == n.ID })
		if down := n.State == admin.Down; i >= 0 && down != (before[i].State == admin.Down) {
			change := map[bool]string{true: " has stopped answering", false: " answers again"}[down]
			events = append(events, Event{Time: at.UnixMilli(), Kind: "leader", Text: "the coordinator " + n.ID + change})
		}
	}
	return events
}

func describeChange(e partition.Event) Event {
	described := Event{Time: time.Unix(0, e.Time).UnixMilli(), Kind: string(e.Kind), Reason: e.Reason}
	if len(e.From) == 0 || len(e.To) == 0 {
		switch e.Kind {
		case partition.EventServerDown:
			described.Text = e.Server + " has stopped serving"
		case partition.EventServerFailSlow:
			described.Text = e.Server + " is limping"
		default:
			described.Text = e.Server + " can serve ranges"
		}
		return described
	}
	marked := e.To[0]
	switch e.Kind {
	case partition.EventSplit:
		marked = e.To[len(e.To)/2]
		described.Text = fmt.Sprintf("range %d split in %d", e.From[0], len(e.To))
	case partition.EventMerge:
		described.Text = fmt.Sprintf("ranges %d and %d merged", e.From[0], e.From[len(e.From)-1])
	default:
		described.Text = fmt.Sprintf("range %d passed from %s to %s", e.From[0], e.Server, marked.Owner.ID)
	}
	described.Key = keys.Format(marked.Bounds.Start)
	return described
}
