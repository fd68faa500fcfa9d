package auth

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/oidc"
)

// A signature comes with no token, and an issuer cannot be asked who is in a group now. So a group lasts as long as the
// token that showed it. A user delegation key that outlives its token has a group's grant only if that allows for so long.
//
// A signature has no place for its signer's groups but the key's SignedTid, which the key's value covers. So that lists,
// after the tenant, the further subjects through which the holder had roles. Before each run of them it says by
// how many seconds the key outlives the token that showed them, as in tenant.~0.SUB.~86400.GROUP.GROUP.
const (
	subjectSeparator = "."
	overrunMark      = "~"

	// undated stands for the overrun of a subject in a key of 0.8.0, which gives none.
	undated time.Duration = -1
)

var errOutlivesToken = rest.Fail("AuthorizationPermissionMismatch", "The key would outlive the token, whose holder has roles only through groups. "+
	"Ask for an Expiry no later than the token's, or have an operator allow more with strake account grant --delegate-for.")

// holds reports whether an assignment to one of the principal's subjects counts for it.
func (p *principal) holds(a access.Assignment, ring *keyring) bool {
	overrun := p.overruns[a.Subject]
	if overrun == undated {
		return ring.takesUndated && !ring.leavers[leaver{p.name, a.Subject}]
	}
	return overrun <= a.DelegateFor
}

// leaver names a principal, and a group that a node of 0.8.0 has found it to have left.
type leaver struct{ principal, group string }

// signedTenant returns the SignedTid of a key. It fails if the key's expiry would cost its holder every role.
func signedTenant(who *principal, ring *keyring, expiry time.Time) (string, error) {
	text, hasRole, lostRole := strings.ReplaceAll(cmp.Or(who.Tenant, who.Issuer), subjectSeparator, "-"), false, false
	named, marked := map[string]bool{who.Subjects[0]: true}, undated
	for _, a := range who.assignmentsIn(ring) {
		var overrun time.Duration
		if !slices.Contains(who.Subjects[:who.Own], a.Subject) {
			overrun = max(0, expiry.Truncate(time.Second).Sub(who.Expiry))
		}
		if a.Role&access.BlobReaders == 0 {
			continue
		} else if overrun > a.DelegateFor {
			lostRole = true
			continue
		}
		hasRole = true
		if named[a.Subject] {
			continue
		}
		if overrun != marked {
			text += subjectSeparator + overrunMark + strconv.FormatInt(int64(overrun/time.Second), 10)
		}
		text += subjectSeparator + base64.RawURLEncoding.EncodeToString([]byte(a.Subject))
		named[a.Subject], marked = true, overrun
	}
	if lostRole && !hasRole {
		return "", errOutlivesToken
	}
	return text, nil
}

// signer returns the holder of a key that has been verified, so that signedTenant wrote its tenant.
func (k delegationKey) signer(issuer oidc.Issuer) *principal {
	who := newPrincipal(oidc.Identity{Issuer: issuer.Name, Generation: issuer.Generation, Subjects: []string{k.object}})
	overrun := undated
	for _, part := range strings.Split(k.tenant, subjectSeparator)[1:] {
		if digits, isMark := strings.CutPrefix(part, overrunMark); isMark {
			seconds, _ := strconv.ParseInt(digits, 10, 64)
			overrun = time.Duration(seconds) * time.Second
			continue
		}
		subject, _ := base64.RawURLEncoding.DecodeString(part)
		if who.overruns == nil {
			who.overruns = map[string]time.Duration{}
		}
		who.Subjects, who.overruns[string(subject)] = append(who.Subjects, string(subject)), overrun
	}
	return who
}
