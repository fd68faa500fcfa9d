package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// A node renews this often whatever its clock says, so a wrong clock has no lasting effect.
	renewalInterval = time.Hour

	// A suspension ages a certificate, and does not count towards renewalInterval. The node's own may also have got other names or another key.
	overdueCheckInterval = 5 * time.Second

	renewalRetryPause = 2 * time.Second
	renewalTimeout    = 2 * time.Second
)

// addClientCertificate keeps the certificate fresh that the node shows to clients. Any one
// coordinator can issue it, with no leader, and refuses a node that has been removed.
func (p *process) addClientCertificate() error {
	c := p.credentials
	if c == nil {
		return nil
	}
	if c.issuer != nil {
		admin.IssueForClients.Serve(p.endpoint, func(_ context.Context, own []byte) ([]byte, error) {
			chain, err := c.issueForClients(own, p.revoked)
			if err != nil {
				return nil, rpc.Errorf(rpc.Invalid, "%v", err)
			}
			return chain, nil
		})
	}
	p.parts = append(p.parts, part{name: "certificate files", run: infallible(func(ctx context.Context) { c.followFiles(ctx, p.log) })})
	if c.isShortLived() {
		p.parts = append(p.parts, part{name: "certificate renewal", run: infallible(p.renewClientCertificate)})
	}
	return nil
}

func (c *credentials) issueForClients(encoded []byte, revoked func(certs.Holder) bool) ([]byte, error) {
	own, err := certs.Parse(encoded)
	if err != nil {
		return nil, err
	}
	if err := own.CheckSignatureFrom(c.authority); err != nil {
		return nil, err
	}
	if revoked(certs.HolderOf(own)) {
		return nil, certs.ErrRevoked
	}
	return certs.IssueForClients(c.issuer.Pair(), own, time.Now())
}

func (p *process) renewClientCertificate(ctx context.Context) {
	for reported := false; ctx.Err() == nil; {
		own := p.credentials.own.Certificate()
		err := p.fetchClientCertificate(ctx)
		if err == nil {
			reported = false
			awaitRenewal(ctx, func() bool { return p.credentials.isRenewalOverdue() || !p.credentials.own.Certificate().Equal(own) })
			continue
		}
		if !reported && p.credentials.isRenewalOverdue() {
			p.log.Warn("cannot renew the certificate that clients are shown", "error", err)
			reported = true
		}
		_ = wait.Sleep(ctx, renewalRetryPause) // It fails only when the loop ends.
	}
}

// awaitRenewal returns when the next renewal is due, or ctx ends.
func awaitRenewal(ctx context.Context, isOverdue func() bool) {
	for range renewalInterval / overdueCheckInterval {
		if wait.Sleep(ctx, overdueCheckInterval) != nil || isOverdue() {
			return
		}
	}
}

// fetchClientCertificate asks the coordinators in turn, from a random one.
func (p *process) fetchClientCertificate(ctx context.Context) (failures error) {
	own, members := certs.Encode(p.credentials.own.Certificate()), p.membership.Current().Members
	for _, i := range rand.Perm(len(members)) {
		chain, err := admin.IssueForClients.CallWithin(ctx, renewalTimeout, members[i].Peer(p.endpoint), own)
		if err == nil {
			err = p.credentials.public.Replace(chain, p.credentials.own, time.Now())
		}
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if err := WriteFile(p.credentials.renewed(p.credentials.files.ShortLivedCertFile), chain); err != nil {
			p.log.Warn("cannot store the certificate that clients are shown, so a restart will need a coordinator", "error", err)
		}
		return nil
	}
	return failures
}
