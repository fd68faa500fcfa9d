package frontend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/oidc"
	"strake/internal/oidc/oidctest"
	"strake/internal/partition"
	"strake/test/known"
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
					token := s.trust().Token("ada", map[string]any{"groups": []string{"/guests", "/clerks"}})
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

// member returns a token of ada's that is issued a second from now.
func member(issuer *oidctest.Issuer, groups ...string) string {
	time.Sleep(time.Second)
	return issuer.Token("ada", map[string]any{"iat": time.Now().Unix(), "groups": append([]string{}, groups...)})
}

func TestADelegationKeyLosesAGroupThatALaterTokenLacks(t *testing.T) {
	atSite(t, func(s *site) {
		issuer, read := s.trust(), "GET "+blobURL+"box/z?"
		s.grant("clerks", access.BlobReader, "")
		earlier, joined, left, back := member(issuer), member(issuer, "clerks"), member(issuer), member(issuer, "clerks")
		signed, others := s.delegate(joined, "r"), s.delegate(issuer.Token("bob", map[string]any{"groups": "clerks"}), "r")
		for _, step := range []struct {
			token          string
			itself, ofAdas int
		}{
			{earlier, 403, 200}, {issuer.Token("ada", nil), 403, 200}, {left, 403, 403}, {joined, 200, 403}, {back, 200, 200}, {left, 403, 200},
		} {
			s.stale, s.changer = s.changer, s.stale
			s.expect(step.itself, read, "", "Authorization", "Bearer "+step.token)
			s.stale, s.changer = s.changer, s.stale
			s.expect(step.ofAdas, read+signed, "")
			s.expect(step.ofAdas, read+s.delegate(joined, "r"), "")
			s.expect(http.StatusOK, read+others, "")
		}
	})
}

func TestNoNewsOfAGroupIsDroppedDuringAFailover(t *testing.T) {
	atSite(t, func(s *site) {
		issuer, read := s.trust(), "GET "+blobURL+"box/z?"
		s.grant("clerks", access.BlobReader, "")
		s.grant("all", access.BlobReader, "")
		joined, left := member(issuer, "all", "clerks"), member(issuer, "all")
		s.delegate(joined, "r")
		become := func(role partition.Role) {
			must.Get(s.registry.ChangeLink(s.Context(), "acme", func(l *account.Link) error {
				l.Standing, l.Secret = l.Standing.Then(role), []byte("secret")
				return nil
			}))
			time.Sleep(5 * time.Second)
		}
		become(partition.Draining)
		s.expect(http.StatusOK, read, "", "Authorization", "Bearer "+joined)
		s.expect(http.StatusServiceUnavailable, read, "", "Authorization", "Bearer "+left)
		become(partition.Primary) // It is called off.
		time.Sleep(5 * time.Second)
		acme, _ := must.Get(account.Load(s.Context(), s.registry.Executor, account.Snapshot{})).Find("acme", nil)
		if !slices.ContainsFunc(acme.Memberships, func(m account.Membership) bool { return m.Left }) {
			s.Errorf("the memberships are %+v", acme.Memberships)
		}
	})
}

func TestADelegationKeyLosesAGroupThoughItsHolderShowsNoLaterToken(t *testing.T) {
	atSite(t, func(s *site) {
		issuer := s.trust()
		s.grant("clerks", access.BlobReader, "")
		signed := s.delegate(member(issuer, "clerks"), "r")
		member(issuer) // Only the issuer knows of this one.
		time.Sleep(2 * time.Hour)
		response := s.open("GET "+blobURL+"box/z?"+signed, "")
		defer response.Body.Close()
		var symptom error
		if response.StatusCode == http.StatusOK {
			symptom = errors.New("the signature still has the group's role")
		}
		known.Bug(s.T, "delegation-keeps-group", symptom)
	})
}

func TestATokenChangesNoMembershipOnceALaterOneHasBeenSeen(t *testing.T) {
	for want, groups := range map[int][]string{http.StatusForbidden: {"none", "clerks", "none"}, http.StatusOK: {"clerks", "none", "clerks"}} {
		atSite(t, func(s *site) {
			issuer, read := s.trust(), "GET "+blobURL+"box/z?"
			s.grant("clerks", access.BlobReader, "")
			signed := s.delegate(member(issuer, "clerks"), "r")
			first, second, third := member(issuer, groups[0]), member(issuer, groups[1]), member(issuer, groups[2])
			for _, token := range []string{first, third, second} {
				s.open(read, "", "Authorization", "Bearer "+token).Body.Close()
			}
			s.expect(want, read+signed, "")
		})
	}
}

func TestAMembersNewTokenWorksWhileTheAccountsAreOutOfReach(t *testing.T) {
	atSite(t, func(s *site) {
		issuer, read := s.trust(), "GET "+blobURL+"box/z?"
		s.grant("clerks", access.BlobReader, "")
		s.expect(http.StatusOK, read+s.delegate(member(issuer, "clerks"), "r"), "")
		s.lose("$", "a")
		s.expect(http.StatusOK, read, "", "Authorization", "Bearer "+member(issuer, "clerks"))
	})
}

func TestATokenEndsAMembershipThatItsFrontEndHasYetToHearOf(t *testing.T) {
	for _, usedBefore := range []bool{false, true} {
		atSite(t, func(s *site) {
			issuer, read := s.trust(), "GET "+blobURL+"box/z?"
			s.grant("clerks", access.BlobReader, "")
			s.grant("guests", access.BlobReader, "")
			s.delegate(issuer.Token("bob", map[string]any{"groups": "clerks"}), "r")
			joined, left := member(issuer, "clerks"), member(issuer, "guests")
			time.Sleep(5 * time.Second)
			showElsewhere := func() { s.expect(http.StatusOK, read, "", "Authorization", "Bearer "+left) }
			if usedBefore {
				showElsewhere()
			}
			signed := s.delegate(joined, "r")
			if showElsewhere(); usedBefore {
				time.Sleep(4 * time.Second)
			}
			s.expect(http.StatusForbidden, read+signed, "")
		})
	}
}
