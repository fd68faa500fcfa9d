// Package prefetch has the processor fetch memory that will soon be used. Twenty cache lines that are asked for
// together arrive in the time that two take in turn. It does nothing except on amd64. See journal/front-end-path.md.
package prefetch

import (
	"math"
	"unsafe"
)

// Region is some memory. It is only a hint: it keeps nothing alive, and is never read or written. So any
// address will do, as will a Region that was being changed while it was copied. The zero Region is empty.
type Region struct {
	from   uintptr
	bytes  uint16
	shared bool
}

func at(p unsafe.Pointer, bytes uintptr) Region {
	return Region{from: uintptr(p), bytes: uint16(min(bytes, math.MaxUint16))}
}

// Of returns the memory of *p.
func Of[T any](p *T) Region { return at(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// OfSlice returns the memory of s, up to its length.
func OfSlice[T any](s []T) Region {
	var element T
	return at(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(element))
}

// OfString returns the memory of s.
func OfString(s string) Region { return at(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// Frames returns the part of a stack from just below inner up to outer, which are variables of two calls on it.
// If the stack has moved since outer was taken, the result is merely too long.
func Frames(inner, outer Region) Region {
	const callees, most = 256, 12 << 10
	return Region{from: inner.from - callees, bytes: uint16(callees + min(outer.from-inner.from, most))}
}

// As returns so many bytes from the start of r, for a field that begins a larger structure.
func (r Region) As(bytes uintptr) Region { return Region{r.from, uint16(bytes), r.shared} }

// UpTo returns r, or its first so many bytes if it has more.
func (r Region) UpTo(bytes uint16) Region { return Region{r.from, min(r.bytes, bytes), r.shared} }

// Shared marks memory that other cores read too, and so may keep.
func (r Region) Shared() Region { return Region{r.from, r.bytes, true} }

// Fetch does not wait. Unless r is Shared, it takes the memory from other cores' caches, as a write would.
func (r Region) Fetch() {
	if r.shared {
		fetchToRead(r.from, r.from+uintptr(r.bytes))
	} else {
		fetch(r.from, r.from+uintptr(r.bytes))
	}
}

// All fetches each of the regions.
func All(regions []Region) {
	for _, r := range regions {
		r.Fetch()
	}
}

// OfClosure returns the memory of a function value that has captured two pointers, and a line at each of those.
//
//go:nocheckptr
func OfClosure[F any](f *F) [3]Region {
	words := *(**[3]uintptr)(unsafe.Pointer(f))
	return [...]Region{Of(words), {from: words[1], bytes: 32}, {from: words[2], bytes: 32}}
}
