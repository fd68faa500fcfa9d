// Package names turns the host names of nodes into addresses, for every connection within a cluster.
//
// It remembers each name's last answer, and dials that while it asks again. So a failover waits for no DNS server, and a node that
// has moved is found as soon as DNS knows. An address that is out of date does no harm, since calls name the node that they are for.
package names

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	lookupTimeout = 5 * time.Second

	// withdrawnGrace is how long an address still has to answer once its name is said not to exist.
	withdrawnGrace = 250 * time.Millisecond

	// maxNames is far more than a cluster has nodes. Beyond it names are forgotten at random.
	maxNames = 1 << 14
)

// Resolver may be used concurrently.
type Resolver struct {
	LookUp func(ctx context.Context, host string) ([]string, error)

	mu      sync.Mutex
	known   map[string][]string
	pending map[string]*lookup
}

// System asks this machine's DNS servers.
var System = &Resolver{LookUp: net.DefaultResolver.LookupHost}

// lookup is one question, which all who dial that name meanwhile share.
type lookup struct {
	done      chan struct{}
	addresses []string
	err       error
}

// IsName reports whether the host of an address needs DNS.
func IsName(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	return err == nil && host != "localhost" && net.ParseIP(host) == nil
}

// IsUnknown reports whether err says that a name does not exist.
func IsUnknown(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return ok && failure.IsNotFound
}

// ask returns the last answer, if there has been one, and a question that is under way.
func (r *Resolver) ask(host string) ([]string, *lookup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending == nil {
		r.known, r.pending = map[string][]string{}, map[string]*lookup{}
	}
	if r.pending[host] == nil {
		r.pending[host] = &lookup{done: make(chan struct{})}
		go r.answer(host, r.pending[host])
	}
	return r.known[host], r.pending[host]
}

func (r *Resolver) answer(host string, l *lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	l.addresses, l.err = r.LookUp(ctx, host)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.pending, host)
	for other := range r.known {
		if len(r.known) < maxNames {
			break
		}
		delete(r.known, other)
	}
	if l.err == nil {
		r.known[host] = l.addresses
	}
	close(l.done)
}

// Learn looks the host of an address up, unless that has been done, so that it can be dialled while DNS is down.
func (r *Resolver) Learn(ctx context.Context, addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	r.mu.Lock()
	known := len(r.known[host]) > 0
	r.mu.Unlock()
	if known {
		return nil
	}
	return r.Check(ctx, addr)
}

// Check fails unless DNS knows the host of an address at present.
func (r *Resolver) Check(ctx context.Context, addr string) error {
	if !IsName(addr) {
		return nil
	}
	host, _, _ := net.SplitHostPort(addr)
	_, l := r.ask(host)
	select {
	case <-l.done:
		return l.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// DialFunc is net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// Dialling returns a dial that gives the other only numeric addresses.
func (r *Resolver) Dialling(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !IsName(addr) {
			return dial(ctx, network, addr)
		}
		host, port, _ := net.SplitHostPort(addr)
		return r.race(ctx, host, func(ctx context.Context, ip string) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(ip, port))
		})
	}
}

type outcome struct {
	conn net.Conn
	err  error
}

// race dials the remembered addresses at once, and any others when DNS gives them. The first to connect wins. If the remembered ones
// all refuse, it fails without waiting for DNS, since that is how a dead process is noticed. The next dial has the answer.
func (r *Resolver) race(ctx context.Context, host string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	outcomes, dialling := make(chan outcome), 0
	tried, l := r.ask(host)
	start := func(ip string) {
		dialling++
		go func() {
			conn, err := dial(ctx, ip)
			select {
			case outcomes <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
	}
	for _, ip := range tried {
		start(ip)
	}
	for answered := l.done; ; {
		select {
		case o := <-outcomes:
			dialling--
			if o.err == nil || dialling == 0 {
				return o.conn, o.err
			}
		case <-answered:
			answered = nil
			for _, ip := range l.addresses {
				if !slices.Contains(tried, ip) {
					start(ip)
				}
			}
			if dialling == 0 {
				return nil, cmp.Or[error](l.err, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true})
			}
			if IsUnknown(l.err) {
				defer time.AfterFunc(withdrawnGrace, func() { cancel(l.err) }).Stop()
			}
		case <-ctx.Done():
			if dialling == 0 {
				return nil, &net.DNSError{Err: "no answer from DNS", Name: host, IsTimeout: true, UnwrapErr: ctx.Err()}
			}
			return nil, &net.OpError{Op: "dial " + host, Net: "tcp", Err: context.Cause(ctx)}
		}
	}
}
