package frontend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/oidc"
	"strake/internal/oidc/oidctest"
	"strake/test/must"
)

// trust adds the issuer corp.
func (s *site) trust() *oidctest.Issuer {
	issuer := oidctest.New(s.T)
	must.Succeed(s.T, s.registry.Trust(s.Context(), oidc.Issuer{Name: "corp", URL: issuer.URL, Audience: oidc.DefaultAudience, Keys: must.Get(oidc.PublicKeys(issuer.Keys()))}))
	return issuer
}

func (s *site) grant(subject string, role access.Roles, scope string) access.Assignment {
	assignment := access.Assignment{Issuer: "corp", Subject: subject, Role: role, Scope: scope}
	must.Get(s.registry.Grant(s.Context(), "acme", assignment))
	return assignment
}

type fixedToken string

func (t fixedToken) GetToken(context.Context, policy.TokenRequestOptions) (azcore.AccessToken, error) {
	return azcore.AccessToken{Token: string(t), ExpiresOn: time.Now().Add(time.Hour)}, nil
}

// delegate has the SDK sign for the container box, for two days, with a user delegation key that lasts for one.
func (s *site) delegate(token, permissions string) string {
	options := &service.ClientOptions{ClientOptions: once(s.changer)}
	options.InsecureAllowCredentialWithHTTP = true
	format := func(d time.Duration) *string { return new(time.Now().Add(d).UTC().Format(sas.TimeFormat)) }
	client := must.Get(service.NewClient("http://acme/acme/", fixedToken(token), options)) // The SDK takes the host for the account.
	key := must.Get(client.GetUserDelegationCredential(s.Context(), service.KeyInfo{Start: format(-time.Minute), Expiry: format(24 * time.Hour)}, nil))
	values := sas.BlobSignatureValues{ContainerName: "box", Permissions: permissions, ExpiryTime: time.Now().Add(48 * time.Hour)}
	signed := must.Get(values.SignWithUserDelegation(key))
	return signed.Encode()
}

func TestWhatIsRevokedAdmitsNothingAtAStaleFrontEnd(t *testing.T) {
	for name, tc := range map[string]struct {
		revoke             func(*site, access.Assignment) error
		byToken, delegated int
	}{
		"a role": {func(s *site, a access.Assignment) error {
			_, err := s.registry.Revoke(s.Context(), "acme", a)
			return err
		}, 403, 403},
		"an issuer": {func(s *site, _ access.Assignment) error { return s.registry.Distrust(s.Context(), "corp") }, 403, 403},
		"an issuer's key, with the same grants for its successor": {func(s *site, a access.Assignment) error {
			err := s.registry.Distrust(s.Context(), "corp")
			s.trust()
			s.grant(a.Subject, a.Role, a.Scope)
			return err
		}, 403, 403},
		"delegation keys": {func(s *site, _ access.Assignment) error { return s.registry.RevokeDelegationKeys(s.Context(), "acme") }, 200, 403},
	} {
		for _, delegated := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				atSite(t, func(s *site) {
					token := s.trust().Token("ada", map[string]any{"groups": []string{"/guests", "/clerks"}, "exp": time.Now().Add(48 * time.Hour).Unix()})
					s.grant("ada", access.BlobDelegator, "")
					reading := s.grant("/clerks", access.BlobReader, "box")
					line, headers, want := "GET "+blobURL+"box/z", []string{"Authorization", "Bearer " + token}, tc.byToken
					if delegated {
						line, headers, want = line+"?"+s.delegate(token, "r"), nil, tc.delegated
					}
					s.expect(http.StatusOK, line, "", headers...)
					must.Succeed(s.T, tc.revoke(s, reading))
					s.expect(want, line, "", headers...)
				})
			})
		}
	}
}

// JavaScript's SDK does that at a path-style address.
func TestARenameWithATokenMayLeaveTheAccountOutOfItsDestination(t *testing.T) {
	atSite(t, func(s *site) {
		issuer := s.trust()
		s.grant("ada", access.BlobOwner, "")
		s.grant("bob", access.BlobReader, "")
		for subject, status := range map[string]int{"ada": http.StatusCreated, "bob": http.StatusForbidden, "eve": http.StatusForbidden} {
			s.expect(status, "PUT http://blob/box/c", "", "Authorization", "Bearer "+issuer.Token(subject, nil), "x-ms-rename-source", "/acme/box/z")
		}
	})
}

func TestARevocationThatCannotReachARangeFailsUntilItCan(t *testing.T) {
	atSite(t, func(s *site) {
		token := s.trust().Token("ada", nil)
		reading := s.grant("ada", access.BlobReader, "")
		s.expect(http.StatusOK, "GET "+blobURL+"box/z", "", "Authorization", "Bearer "+token)
		s.lose("acme/blob/box/1/m", "acme/blob/box/2")
		for range 2 {
			if _, err := s.registry.Revoke(s.Context(), "acme", reading); !errors.Is(err, catalog.ErrNotInForce) {
				s.Fatalf("the revocation gave %v", err)
			}
		}
		s.lost.Store(nil)
		_, _ = s.registry.Revoke(s.Context(), "acme", reading) // It says that there is no such grant.
		s.expect(http.StatusForbidden, "GET "+blobURL+"box/z", "", "Authorization", "Bearer "+token)
	})
}

func TestADelegatedSignatureAllowsNoMoreThanItOrItsSignerMay(t *testing.T) {
	atSite(t, func(s *site) {
		token := s.trust().Token("ada", nil)
		s.grant("ada", access.BlobReader, "")
		s.grant("/owners", access.BlobOwner, "")
		wide, narrow := s.delegate(token, "rd"), s.delegate(token, "r")
		s.expect(http.StatusForbidden, "DELETE "+blobURL+"box/a?"+wide, "")
		s.expect(http.StatusForbidden, "DELETE "+blobURL+"box/a?"+strings.Replace(wide, "sktid=corp", "sktid=corp.L293bmVycw", 1), "")
		s.expect(http.StatusForbidden, "GET "+blobURL+"other/a?"+wide, "")
		s.grant("ada", access.BlobContributor, "box")
		s.expect(http.StatusForbidden, "DELETE "+blobURL+"box/a?"+narrow, "")
		s.expect(http.StatusAccepted, "DELETE "+blobURL+"box/a?"+wide, "")

		time.Sleep(2 * time.Hour)
		s.expect(http.StatusUnauthorized, "GET "+blobURL+"box/z", "", "Authorization", "Bearer "+token)
		s.expect(http.StatusOK, "GET "+blobURL+"box/z?"+wide, "")
		s.store.Advance(24 * time.Hour)
		time.Sleep(time.Minute)
		s.expect(http.StatusForbidden, "GET "+blobURL+"box/z?"+wide, "")
	})
}

// The first instant of the year 1 is the zero Time, which in a policy means that there is no expiry.
func TestNoDelegationKeyIsGivenThatWouldNeverExpire(t *testing.T) {
	atSite(t, func(s *site) {
		token := s.trust().Token("ada", nil)
		s.grant("ada", access.BlobReader, "")
		for _, expiry := range []string{"0001-01-01T00:00:00Z", "0001-01-01T00:00:00.5Z", "9999-12-31T23:59:59Z"} {
			s.expect(http.StatusBadRequest, "POST "+blobURL+"?restype=service&comp=userdelegationkey",
				"<KeyInfo><Start>0000-06-01T00:00:00Z</Start><Expiry>"+expiry+"</Expiry></KeyInfo>", "Authorization", "Bearer "+token)
		}
	})
}

func TestAnAccountCanRefuseItsKeys(t *testing.T) {
	atSite(t, func(s *site) {
		token := s.trust().Token("ada", nil)
		s.grant("ada", access.BlobReader, "")
		must.Get(s.registry.RefuseKeys(s.Context(), "acme", true))
		if header, _ := s.expect(http.StatusForbidden, "GET "+blobURL+"box/a?"+s.accountSignature(0), ""); header.Get("x-ms-error-code") != "KeyBasedAuthenticationNotPermitted" {
			s.Errorf("a signature got %v", header)
		}
		if _, err := s.box(s.stale).GetProperties(s.Context(), nil); !strings.Contains(fmt.Sprint(err), "KeyBasedAuthenticationNotPermitted") {
			s.Errorf("a key got %v", err)
		}
		s.expect(http.StatusOK, "GET "+blobURL+"box/a?"+s.delegate(token, "r"), "")
		must.Get(s.registry.RefuseKeys(s.Context(), "acme", false))
		s.expect(http.StatusOK, "GET "+blobURL+"box/a?"+s.accountSignature(0), "")
	})
}

func TestATokenMustCoverTheSourceOfACopyOrARename(t *testing.T) {
	atSite(t, func(s *site) {
		issuer := s.trust()
		s.grant("ada", access.BlobContributor, "own")
		s.grant("bob", access.BlobReader, "box")
		ada, bob := "Bearer "+issuer.Token("ada", nil), "Bearer "+issuer.Token("bob", nil)
		s.expect(http.StatusCreated, "PUT "+blobURL+"own?restype=container", "", "Authorization", ada)
		s.expect(http.StatusForbidden, "PUT "+blobURL+"own/a", "", "Authorization", ada, "x-ms-copy-source", blobURL+"box/a")
		s.expect(http.StatusAccepted, "PUT "+blobURL+"own/a", "", "Authorization", ada, "x-ms-copy-source", blobURL+"box/a", "x-ms-copy-source-authorization", bob)
		s.grant("ada", access.BlobReader, "box")
		s.expect(http.StatusAccepted, "PUT "+blobURL+"own/a", "", "Authorization", ada, "x-ms-copy-source", blobURL+"box/a")
		s.expect(http.StatusForbidden, "PUT "+blobURL+"own/b", "", "Authorization", ada, "x-ms-rename-source", "/box/a")
	})
}

// askForKey returns the status of Get User Delegation Key.
func (s *site) askForKey(token string, life time.Duration) int {
	body := "<KeyInfo><Expiry>" + time.Now().Add(life).UTC().Format(time.RFC3339) + "</Expiry></KeyInfo>"
	response := s.open("POST "+blobURL+"?restype=service&comp=userdelegationkey", body, "Authorization", "Bearer "+token)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAGroupLastsAsLongAsTheTokenThatShowedIt(t *testing.T) {
	atSite(t, func(s *site) {
		issuer, read := s.trust(), "GET "+blobURL+"box/z?"
		s.grant("clerks", access.BlobReader, "")
		token := issuer.Token("ada", map[string]any{"groups": "clerks"})
		if within, beyond := s.askForKey(token, time.Hour), s.askForKey(token, time.Hour+time.Second); within != 200 || beyond != 403 {
			s.Errorf("a key as long as its token gets %d, and a longer one %d", within, beyond)
		}
		s.expect(http.StatusOK, read+s.delegate(issuer.Token("ada", map[string]any{"groups": "clerks", "exp": time.Now().Add(25 * time.Hour).Unix()}), "r"), "")
	})
}

func TestAKeyThatOutlivesItsTokenHasOnlyItsHoldersOwnRoles(t *testing.T) {
	for _, own := range []string{"7", "ada"} {
		atSite(t, func(s *site) {
			issuer := s.trust()
			s.grant(own, access.BlobReader, "")
			s.grant("clerks", access.BlobContributor, "")
			signed := s.delegate(issuer.Token("ada", map[string]any{"oid": "7", "groups": "clerks"}), "rd")
			time.Sleep(2 * time.Hour)
			s.expect(http.StatusOK, "GET "+blobURL+"box/z?"+signed, "")
			s.expect(http.StatusForbidden, "DELETE "+blobURL+"box/z?"+signed, "")
		})
	}
}

func TestAnOperatorCanLetOneGrantOutlastTheToken(t *testing.T) {
	atSite(t, func(s *site) {
		issuer, read := s.trust(), "GET "+blobURL+"box/z?"
		reading := s.grant("clerks", access.BlobReader, "")
		s.grant("clerks", access.BlobContributor, "")
		allow := func(d time.Duration) {
			reading.DelegateFor = d
			must.Get(s.registry.Grant(s.Context(), "acme", reading))
		}
		allow(23 * time.Hour)
		token := issuer.Token("ada", map[string]any{"groups": "clerks"})
		if status := s.askForKey(token, 25*time.Hour); status != http.StatusForbidden {
			s.Errorf("a key for longer than is allowed gets %d", status)
		}
		signed := s.delegate(token, "rd")
		time.Sleep(2 * time.Hour)
		s.expect(http.StatusOK, read+signed, "")
		s.expect(http.StatusForbidden, "DELETE "+blobURL+"box/z?"+signed, "")
		s.expect(http.StatusForbidden, read+strings.Replace(signed, "~82800", "~0", 1), "")
		allow(22 * time.Hour)
		s.expect(http.StatusForbidden, read+signed, "")
		if left := must.Get(s.registry.Revoke(s.Context(), "acme", access.Assignment{Issuer: "corp", Subject: "clerks", Role: access.BlobReader})); len(left.Assignments) != 1 {
			s.Errorf("the grants are %v", left.Assignments)
		}
	})
}
