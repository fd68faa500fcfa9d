package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"slices"
	"time"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/oidc"
	"strake/internal/wire"
)

// A user delegation key is stored nowhere. It derives from a secret of the account's and from the fields
// that every signature made with it repeats, so any front-end can make it again.

// The versions of user delegation signatures in which the string to sign changed, besides encryptionScopingSince.
const (
	delegationSince     = "2018-11-09"
	correlationSince    = "2020-02-10"
	boundUsersSince     = "2025-07-05"
	signedRequestsSince = "2026-04-06"
)

// MaxDelegationLife is the longest that a user delegation key lasts.
const MaxDelegationLife = 7 * 24 * time.Hour

var (
	needDelegation = Need{Roles: access.BlobReaders | access.BlobDelegator}
	keyInfoShape   = rest.Shape{"KeyInfo": {"Start", "Expiry"}}

	errDelegationNeedsToken = failed("A user delegation key is given only for a bearer token.")
	errDelegationFields     = failed("The fields of the user delegation signature are not well formed.")
)

// delegationKey is what a signature says of the key that made it.
type delegationKey struct {
	object, tenant, version string
	start, expiry           time.Time
}

func (k delegationKey) value(ring *keyring, issuer oidc.Issuer) []byte {
	for _, g := range ring.grantors { // The account's grants were made at its other site.
		if g.Name == issuer.Name {
			issuer.URL, issuer.Generation = g.URL, g.Generation
		}
	}
	fields := wire.AppendInt(wire.AppendInt(wire.AppendUint(nil, issuer.Generation), k.start.Unix()), k.expiry.Unix())
	for _, text := range []string{issuer.Name, issuer.URL, k.object, k.tenant, k.version} {
		fields = wire.AppendBytes(fields, text)
	}
	mac := hmac.New(sha256.New, ring.delegationSecret)
	mac.Write(fields)
	return mac.Sum(nil)
}

// ServeDelegationKey answers Get User Delegation Key.
func (a *Authorizer) ServeDelegationKey(w *rest.Response, r *rest.Request, grant Grant) error {
	if !grant.ByToken() {
		return errDelegationNeedsToken
	}
	if err := grant.Allow(needDelegation, ""); err != nil {
		return err
	}
	start, expiry, err := a.readKeyInfo(r)
	if err != nil {
		return err
	}
	v, err := a.directory.refresh(r.Context()) // A key from a secret that has been replaced would be of no use.
	if err != nil {
		return err
	}
	who, ring, issuers := grant.roles.who, v.accounts[r.Account], v.trust.verifier.Issuers()
	i := slices.IndexFunc(issuers, func(i oidc.Issuer) bool { return i.Name == who.Issuer && i.Generation == who.Generation })
	if i < 0 || grant.roles.adopt(ring, true) != nil {
		return errNoPermission
	}
	k := delegationKey{object: who.Subjects[0], version: r.Version, start: start, expiry: expiry}
	if k.tenant, err = signedTenant(who, ring, expiry); err != nil {
		return err
	}
	x := w.XML()
	x.Open("UserDelegationKey")
	x.Text("SignedOid", k.object)
	x.Text("SignedTid", k.tenant)
	x.Text("SignedStart", start.UTC().Format(time.RFC3339))
	x.Text("SignedExpiry", expiry.UTC().Format(time.RFC3339))
	x.Text("SignedService", "b")
	x.Text("SignedVersion", k.version)
	x.Text("Value", base64.StdEncoding.EncodeToString(k.value(ring, issuers[i])))
	x.Close("UserDelegationKey")
	return nil
}

func (a *Authorizer) readKeyInfo(r *rest.Request) (start, expiry time.Time, err error) {
	const maxKeyInfoBytes = 4 << 10
	var info struct {
		XMLName       xml.Name `xml:"KeyInfo"`
		Start, Expiry string
	}
	body, err := r.ReadBody(maxKeyInfoBytes)
	if err == nil {
		err = keyInfoShape.Decode(body, &info)
	}
	start, startOK := optionalTime(info.Start)
	expiry, expiryOK := rest.ParseISOTime(info.Expiry)
	now := a.Now()
	if start.IsZero() {
		start = now
	}
	if err == nil && (!startOK || !expiryOK || !expiry.After(start) || expiry.Sub(now).Abs() > MaxDelegationLife+maxClockSkew) {
		err = rest.Fail("InvalidXmlNodeValue", "The key's Start and Expiry must be times in ISO 8601, in that order, and at most seven days from now.")
	}
	return start, expiry, err
}

// delegationLines returns the lines that a user delegation signature has in place of a stored policy's.
func delegationLines(r *rest.Request, version string) ([]string, error) {
	for _, name := range []string{"saoid", "suoid", "sduoid", "skdutid", "srh", "srq"} {
		if r.Query(name) != "" {
			return nil, failed("A user delegation signature with " + name + " is not supported.")
		}
	}
	if r.Service != rest.Blob || r.Query("sks") != "b" || r.Query("si") != "" || version < delegationSince || !rest.ValidVersion(r.Query("skv")) {
		return nil, errDelegationFields
	}
	lines := parameters(r, "skoid", "sktid", "skt", "ske", "sks", "skv")
	if version >= correlationSince {
		lines = append(lines, "", "", r.Query("scid"))
	}
	if version >= boundUsersSince {
		lines = append(lines, "", "")
	}
	return lines, nil
}

func isDelegated(r *rest.Request) bool { return r.Query("skoid") != "" }

// byDelegation grants what both the signature and its signer's present roles allow.
func (a *Authorizer) byDelegation(r *rest.Request) (Grant, error) {
	t, signed, err := readSigned(r)
	if err == nil {
		t.own, err = readTerms(r)
	}
	start, startOK := rest.ParseISOTime(r.Query("skt"))
	expiry, expiryOK := rest.ParseISOTime(r.Query("ske"))
	if err != nil || !startOK || !expiryOK || t.own.Expiry.IsZero() {
		return Grant{}, cmp.Or(err, errDelegationFields)
	}
	k := delegationKey{r.Query("skoid"), r.Query("sktid"), r.Query("skv"), start.Truncate(time.Second), expiry.Truncate(time.Second)}
	who, secret, err := a.findSigner(r, k, signed)
	if err != nil {
		return Grant{}, err
	}
	r.Asker = rest.Asker{Credential: rest.BySignature, Identity: who.name}
	roles, err := a.assignRoles(r, who, stricter(t.own, access.Policy{Start: k.start, Expiry: k.expiry}), secret)
	return Grant{token: t, roles: roles}, cmp.Or(err, checkWay(r, t))
}

// findSigner returns whoever was given the key, and the secret that it derives from. Before it fails it looks again, as directory.verify does.
func (a *Authorizer) findSigner(r *rest.Request, k delegationKey, signed func(*key) bool) (*principal, []byte, error) {
	for _, fresh := range []bool{false, true} {
		v, err := a.directory.latest(r.Context(), fresh)
		if err != nil {
			return nil, nil, err
		}
		ring := v.accounts[r.Account]
		if ring == nil || len(ring.delegationSecret) == 0 {
			continue
		}
		for _, issuer := range v.trust.verifier.Issuers() {
			if signed(newKey(k.value(ring, issuer), credential.Version{})) {
				return k.signer(issuer), ring.delegationSecret, nil
			}
		}
	}
	return nil, nil, failed("The signature is not that of the user delegation key that it names, or that key has been revoked.")
}
