package extent

import (
	"fmt"
	"strconv"
	"strings"

	"strake/internal/stream"
)

const filesDir = "extents"

// stage is how far along a file is.
type stage string

const (
	stageOpen    stage = "open"    // The journal knows how much of it counts.
	stageSealed  stage = "sealed"  // Its name does.
	stagePartial stage = "partial" // A copy under way.
)

// damagedSuffix ends the name of a sealed file in which a bad block has been found.
const damagedSuffix = ".damaged"

// fileName says what a file of blocks is: EXTENT-GENERATION-LENGTH.STAGE. Every
// replica has a generation of its own, so removing an old one can never hit the
// copy that replaced it.
type fileName struct {
	extent     stream.ExtentID
	generation uint64
	length     int64 // Zero while open.
	stage      stage
	damaged    bool
}

func (f fileName) base() string {
	base := fmt.Sprintf("%d-%d-%d.%s", f.extent, f.generation, f.length, f.stage)
	if f.damaged {
		return base + damagedSuffix
	}
	return base
}

func (f fileName) path() string { return filesDir + "/" + f.base() }

func parseFileName(base string) (fileName, bool) {
	unmarked, damaged := strings.CutSuffix(base, damagedSuffix)
	stem, suffix, _ := strings.Cut(unmarked, ".")
	var fields [3]uint64
	for i := range fields {
		var field string
		field, stem, _ = strings.Cut(stem, "-")
		fields[i], _ = strconv.ParseUint(field, 10, 63) // A bad one fails the round trip below.
	}
	name := fileName{stream.ExtentID(fields[0]), fields[1], int64(fields[2]), stage(suffix), damaged}
	known := name.stage == stageSealed || !damaged && (name.stage == stageOpen || name.stage == stagePartial)
	return name, known && name.extent != managerNote && name.base() == base
}
