package partition

import (
	"slices"

	"strake/internal/wire"
)

// MaxCredentials bounds Request.Credentials.
const MaxCredentials = 16

// CheckCredentials fails with StaleCredential if one of the request's credentials is not
// admitted by a range's minimum versions, or is below its Tx.LeastVersion.
func (r *Request) CheckCredentials(admits func(Guard) bool, leastVersion uint64) error {
	for _, c := range r.Credentials {
		if !admits(c) || c.Version < leastVersion {
			return StaleCredential(c.Scope)
		}
	}
	return nil
}

func (g Guard) appendTo(b []byte) []byte {
	return wire.AppendUint(wire.AppendBytes(b, g.Scope), g.Version)
}

// read keeps the guard's scope if that is the one that it reads.
func (g *Guard) read(r *wire.Reader) {
	if scope := r.Bytes(); string(scope) != g.Scope {
		g.Scope = string(scope)
	}
	g.Version = r.Uint()
}

func appendCredentials(b []byte, credentials []Guard) []byte {
	b = wire.AppendUint(b, uint64(len(credentials)))
	for _, c := range credentials {
		b = c.appendTo(b)
	}
	return b
}

func readCredentials(r *wire.Reader, room []Guard) ([]Guard, error) {
	count := r.Uint()
	if count > MaxCredentials {
		return nil, wire.ErrMalformed
	}
	credentials := slices.Grow(room, int(count))[:count]
	for i := range credentials {
		credentials[i].read(r)
	}
	return credentials, nil
}
