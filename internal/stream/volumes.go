package stream

// Volumes counts the nodes that use each file system, so that its free space is counted only once.
type Volumes map[uint64]int64

// Add counts one node, given its disks.
func (v Volumes) Add(disks []DiskStatus) {
	counted := map[uint64]bool{0: true}
	for _, d := range disks {
		if d.Failure == "" && !counted[d.Volume] {
			counted[d.Volume] = true
			v[d.Volume]++
		}
	}
}

// Share returns a node's own part of the free bytes that it sees on its SSDs.
func (v Volumes) Share(freeBytes int64, disks []DiskStatus) int64 {
	var seen, own int64
	for _, d := range disks {
		if d.Failure == "" && !d.ForLogs && !d.Hard {
			seen += d.FreeBytes
			own += d.FreeBytes / max(1, v[d.Volume])
		}
	}
	if own == seen {
		return freeBytes
	}
	return int64(float64(freeBytes) * float64(own) / float64(seen))
}

// Hard returns what a node's working hard disks hold, and its own part of their free bytes.
func (v Volumes) Hard(disks []DiskStatus) (usedBytes, freeBytes int64) {
	for _, d := range disks {
		if d.Failure == "" && d.Hard {
			usedBytes, freeBytes = usedBytes+d.UsedBytes, freeBytes+d.FreeBytes/max(1, v[d.Volume])
		}
	}
	return usedBytes, freeBytes
}
