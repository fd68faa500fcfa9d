package blob

import "strake/internal/wire"

// message is anything that is stored or sent. Its one method lists its fields
// for both directions, so that encoding and decoding cannot drift apart.
type message interface{ code(c *codec) }

// codec either appends the fields that it is shown, or fills them in.
type codec struct {
	decoding bool
	out      []byte
	in       wire.Reader
}

const usualMessageBytes = 192

func encode(m message) []byte { return appendEncoded(make([]byte, 0, usualMessageBytes), m) }

func appendEncoded(dst []byte, m message) []byte {
	c := codec{out: dst}
	m.code(&c)
	return c.out
}

// decode fills in m, whose byte slices then alias b, and returns what follows it.
func decode(b []byte, m message) (rest []byte, err error) {
	c := codec{decoding: true, in: wire.NewReader(b)}
	m.code(&c)
	return c.in.Rest(), c.in.Err()
}

func number[T ~int64 | ~uint64 | ~int | ~uint8](c *codec, v *T) {
	if c.decoding {
		*v = T(c.in.Uint())
	} else {
		c.out = wire.AppendUint(c.out, uint64(*v))
	}
}

func text[T ~string](c *codec, v *T) {
	if c.decoding {
		*v = T(c.in.Bytes())
	} else {
		c.out = wire.AppendBytes(c.out, string(*v))
	}
}

func (c *codec) bytes(v *[]byte) {
	if c.decoding {
		*v = c.in.Bytes()
	} else {
		c.out = wire.AppendBytes(c.out, *v)
	}
}

func (c *codec) flag(v *bool) {
	if c.decoding {
		*v = c.in.Bool()
	} else {
		c.out = wire.AppendBool(c.out, *v)
	}
}

// list codes a slice whose items take at least a byte each.
func list[T any](c *codec, v *[]T, item func(*T, *codec)) {
	if !c.decoding {
		c.out = wire.AppendUint(c.out, uint64(len(*v)))
	} else if n := c.in.Count(); n > 0 {
		*v = make([]T, n)
	} else {
		*v = nil
	}
	for i := range *v {
		item(&(*v)[i], c)
	}
}

// Optional is a number that a request may leave out.
type Optional struct {
	Set   bool
	Value int64
}

func (o *Optional) code(c *codec) {
	c.flag(&o.Set)
	if o.Set {
		number(c, &o.Value)
	}
}

// none is the reply of a command that has nothing to say.
type none struct{}

func (*none) code(*codec) {}
