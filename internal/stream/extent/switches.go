package extent

import (
	"strake/internal/experiment"
	"strake/internal/stream/extent/journal"
	"strake/internal/stream/extent/scheduler"
)

var rest = experiment.New("rest")

func init() {
	scheduler.Always, scheduler.NoMix, scheduler.Never = experiment.New("always").On, experiment.New("two").On, experiment.New("never").On
	journal.OldZeros = experiment.New("zeros").On
}
