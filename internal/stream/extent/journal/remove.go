package journal

import (
	"slices"
	"time"
)

// A file system that discards what it frees holds up every sync meanwhile. So a removed segment stays open
// without a name, and gives its space back in short steps. After a crash the file system frees such a file.
const (
	freeStepBytes = 2 << 20

	// A step is followed by a rest that is this many times as long, up to maxRest.
	restsPerStep = 3
	maxRest      = 100 * time.Millisecond

	// maxNameless bounds the descriptors that removed segments hold.
	maxNameless = 64
)

// remove syncs each time, so that a crash cannot keep an older segment and lose a newer. It leaves
// the space to FreeStep only once that has succeeded, or a crash could bring back a segment that is cut short.
func (j *Journal) remove(s *segment, freeBytes int64) error {
	err := j.config.FS.Remove(s.name)
	if err == nil {
		err = j.syncNames()
	}
	if err != nil || s.reader == nil || s.size <= freeStepBytes || !affordable(append(slices.Clip(j.nameless), s), freeBytes) {
		s.close()
		return err
	}
	s.closeWriter()
	j.nameless = append(j.nameless, s)
	return nil
}

// affordable reports whether a disk can wait for the space of these segments.
func affordable(nameless []*segment, freeBytes int64) bool {
	var bytes int64
	for _, s := range nameless {
		bytes += s.size
	}
	return len(nameless) <= maxNameless && bytes <= freeBytes/freeSpaceDivisor
}

// FreeStep gives back a little of the space of removed segments, or all of it if the disk is short. It returns how long
// to rest before the next step, or false if there was nothing to free. Only the caller of Tend may use it.
func (j *Journal) FreeStep(freeBytes int64) (rest time.Duration, freed bool) {
	switch {
	case len(j.nameless) == 0:
		return 0, false
	case !affordable(j.nameless, freeBytes):
		j.freeAll()
		return 0, true
	}
	began, s := time.Now(), j.nameless[0]
	s.size -= freeStepBytes
	if s.size <= 0 || s.reader.Truncate(s.size) != nil { // Closing it frees the rest.
		s.close()
		j.nameless = slices.Delete(j.nameless, 0, 1)
	}
	return min(restsPerStep*time.Since(began), maxRest), true
}

func (j *Journal) freeAll() {
	for _, s := range j.nameless {
		s.close()
	}
	j.nameless = nil
}
