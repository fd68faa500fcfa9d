package rpc

import "sync/atomic"

// served is a method and its handler.
type served struct {
	Method
	handler Handler
}

var unserved served

// methodTable finds a method by the two bytes of its ID, since every frame has to. Any goroutine may use it.
type methodTable [1 << 8]atomic.Pointer[service]

type service [1 << 8]atomic.Pointer[served]

func (t *methodTable) set(m *served) {
	t[m.ID>>8].CompareAndSwap(nil, new(service))
	t[m.ID>>8].Load()[uint8(m.ID)].Store(m)
}

// find returns a method without a handler if there is none.
func (t *methodTable) find(id uint16) *served {
	if s := t[id>>8].Load(); s != nil {
		if m := s[uint8(id)].Load(); m != nil {
			return m
		}
	}
	return &unserved
}
