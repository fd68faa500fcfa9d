package journal

import "slices"

// A disk that discards what is freed serves nothing else meanwhile. So a removed segment stays open without
// a name, and gives its space back in steps. After a crash the file system frees such a file by itself.
const (
	freeStepBytes = 2 << 20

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
	if err != nil || s.reader == nil || s.size <= freeStepBytes {
		s.close()
		return err
	}
	s.closeWriter()
	j.mu.Lock()
	j.nameless = append(j.nameless, s)
	j.mu.Unlock()
	j.FreeExcess(freeBytes)
	return nil
}

// FreeExcess frees at once those removed segments whose space a disk with so many free bytes cannot wait for.
func (j *Journal) FreeExcess(freeBytes int64) {
	j.mu.Lock()
	kept, room := 0, freeBytes/freeSpaceDivisor
	for kept < min(len(j.nameless), maxNameless) && j.nameless[kept].size <= room {
		room -= j.nameless[kept].size
		kept++
	}
	excess := j.nameless[kept:]
	j.nameless = slices.Clip(j.nameless[:kept])
	j.mu.Unlock()
	for _, s := range excess {
		s.close()
	}
}

// StepsToFree is how many calls of FreeStep would free the segments that have been removed so far.
func (j *Journal) StepsToFree() (steps int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, s := range j.nameless {
		steps += (s.size + freeStepBytes - 1) / freeStepBytes
	}
	return steps
}

// FreeStep gives back a little of the space of removed segments. If that fails, it closes the file, which frees the rest.
func (j *Journal) FreeStep() {
	j.mu.Lock()
	if len(j.nameless) == 0 {
		j.mu.Unlock()
		return
	}
	s := j.nameless[0]
	j.nameless = j.nameless[1:]
	j.mu.Unlock()

	// A file system discards when it commits, so without the sync many steps would reach the disk as one.
	s.size = max(0, s.size-freeStepBytes)
	if s.reader.Truncate(s.size) != nil || s.reader.Sync() != nil || s.size == 0 {
		s.close()
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.nameless = slices.Insert(j.nameless, 0, s)
}
