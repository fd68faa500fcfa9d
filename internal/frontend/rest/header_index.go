package rest

// headerIndex spares most lookups from reading the headers, since most are of one that was not sent. The zero value knows nothing.
type headerIndex struct {
	absent uint64 // The bits that no name has.
	count  int    // Of the headers. They are added to but never changed, so it is out of date once there are more.
}

func indexOf(headers []Field) headerIndex {
	index := headerIndex{^uint64(0), len(headers)}
	for i := range headers {
		index.absent &^= headerBit(headers[i].Name)
	}
	return index
}

// lacks may be false of a name that is absent.
func (x headerIndex) lacks(headers []Field, name string) bool {
	return x.absent&headerBit(name) != 0 && x.count == len(headers)
}

// headerBit is the same in any case.
func headerBit(name string) uint64 {
	if name == "" {
		return 0
	}
	const anyCase = 0x1f
	return 1 << (uint(5*len(name)+int(name[len(name)-1]&anyCase)) % 64)
}
