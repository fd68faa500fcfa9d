package blob

import (
	"strconv"
	"strings"
	"time"

	"strake/internal/object/catalog"
)

// A rename between two containers must not go on when only one has been restored, since the other may be in use.
// So that restore stores a half: a record that moves nothing, and lasts as long as that generation of its container.
// Whoever restores the other container finds it, and replaces both halves with the rename's own record.

// HalfIn returns the half for one of the rename's containers, once that has been restored into a staging.
func (r Rename) HalfIn(container string, restored catalog.Staging) Rename {
	half := Rename{ID: strconv.FormatUint(restored.Generation, 10) + copySeparator + r.ID, Account: r.Account}
	if container == r.Source.Container {
		half.Kind, half.Source.Container = SourceHalf, restored.Name
	} else {
		half.Kind, half.Destination.Container = DestinationHalf, restored.Name
	}
	half.MovesUpTo = r.MovesUpTo // So the departures that the rename needs are kept.
	return half
}

// StandInFor returns a half that no other complements. It keeps the departures in a staging of the rename's destination until the restore has stored the record.
func (r Rename) StandInFor(staged catalog.Staging) Rename {
	r.ID = "stand-in" + copySeparator + r.ID
	return r.HalfIn(r.Source.Container, staged)
}

// IsHalf reports whether HalfIn has made the record.
func (r *Rename) IsHalf() bool { return r.Kind == SourceHalf || r.Kind == DestinationHalf }

// Restored returns what HalfIn was given.
func (r *Rename) Restored() catalog.Staging {
	number, _, _ := strings.Cut(r.ID, copySeparator)
	generation, _ := strconv.ParseUint(number, 10, 64) // No container has the generation zero.
	return catalog.Staging{Account: r.Account, Name: r.Source.Container + r.Destination.Container, Generation: generation}
}

// Complements reports whether the record is the other half of the same rename.
func (r *Rename) Complements(half *Rename) bool {
	_, own, _ := strings.Cut(r.ID, copySeparator)
	_, other, _ := strings.Cut(half.ID, copySeparator)
	return r.IsHalf() && r.Kind != half.Kind && r.Account == half.Account && own == other
}

// Shift is how far a half's restore has moved run times.
func (r *Rename) Shift() time.Duration { return time.Duration(r.Displaced.Shift) * tick }
