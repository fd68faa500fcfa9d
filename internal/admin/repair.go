package admin

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"strake/internal/stream"
)

// Repair is stream.RepairProgress with names for JSON, and the time left.
type Repair struct {
	Copying        int64 `json:"copying"`
	BytesLeft      int64 `json:"bytes_left"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	SecondsLeft    int64 `json:"seconds_left"` // 0 if there is no rate to go by.
}

func describeRepair(p stream.RepairProgress) Repair {
	r := Repair{Copying: p.Copying, BytesLeft: p.BytesLeft, BytesPerSecond: p.BytesPerSecond}
	if p.BytesLeft > 0 && p.BytesPerSecond > 0 {
		r.SecondsLeft = cmp.Or(p.BytesLeft/p.BytesPerSecond, 1)
	}
	return r
}

func (r Repair) String() string {
	text := humanize.IBytes(uint64(r.BytesLeft)) + " to copy"
	if r.SecondsLeft > 0 {
		text += " in about " + roughly(r.SecondsLeft)
	}
	return text
}

func roughly(seconds int64) string {
	switch {
	case seconds < 100:
		return fmt.Sprint(seconds, " s")
	case seconds < 100*60:
		return fmt.Sprint((seconds+30)/60, " min")
	}
	return fmt.Sprint((seconds+1800)/3600, " h")
}
