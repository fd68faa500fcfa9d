package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// greeting opens every connection in both directions, followed by the sender's
	// Identity. It ends in the version of the wire format.
	greeting        = "strake/1"
	greetingTimeout = 3 * time.Second
)

// Identity says which cluster an endpoint belongs to, so that a mistyped address
// cannot mix two of them. It is no credential. A zero field matches any other.
type Identity struct {
	Cluster uint64 // From the configuration.

	// Founding is drawn when the coordinators first meet. It differs if they all
	// lose their disks and meet afresh: those managers would know of no extent,
	// and delete every one that a node showed them.
	Founding uint64
}

func (i Identity) admit(other Identity) error {
	differ := func(a, b uint64) bool { return a != b && a != 0 && b != 0 }
	switch {
	case differ(i.Cluster, other.Cluster):
		return errors.New("the peer belongs to another cluster")
	case differ(i.Founding, other.Founding):
		return errors.New("the coordinators have all lost their disks, and began afresh, since the data here or there was written")
	}
	return nil
}

// Identify makes the endpoint refuse peers of any other identity.
func (e *Endpoint) Identify(identity Identity) { e.identity.Store(&identity) }

// Identity returns what Identify was last given.
func (e *Endpoint) Identity() Identity {
	if identity := e.identity.Load(); identity != nil {
		return *identity
	}
	return Identity{}
}

// greet exchanges greetings and returns the peer's identity.
func greet(conn net.Conn, self Identity) (Identity, error) {
	if err := conn.SetDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return Identity{}, err
	}
	order := binary.LittleEndian
	ours := order.AppendUint64(order.AppendUint64([]byte(greeting), self.Cluster), self.Founding)
	if _, err := conn.Write(ours); err != nil {
		return Identity{}, err
	}
	theirs := make([]byte, len(ours))
	if _, err := io.ReadFull(conn, theirs); err != nil {
		return Identity{}, err
	}
	format, rest := theirs[:len(greeting)], theirs[len(greeting):]
	if string(format) != greeting {
		return Identity{}, fmt.Errorf("peer speaks %q, and this node only %q", format, greeting)
	}
	peer := Identity{Cluster: order.Uint64(rest), Founding: order.Uint64(rest[8:])}
	if err := self.admit(peer); err != nil {
		return Identity{}, err
	}
	return peer, conn.SetDeadline(time.Time{})
}
