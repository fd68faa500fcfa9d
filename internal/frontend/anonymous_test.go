package frontend

import (
	"net/http"
	"testing"
)

func TestARequestWithoutCredentialsIsAnsweredAsItsVersionPrescribes(t *testing.T) {
	atSite(t, func(s *site) {
		ask := func(status int, line, version string) http.Header {
			var headers []string
			if version != "" {
				headers = []string{"x-ms-version", version}
			}
			header, _ := s.expect(status, line, "", headers...)
			code := map[int]string{401: "NoAuthenticationInformation", 403: "AuthenticationFailed", 404: "ResourceNotFound"}[status]
			if header.Get("x-ms-error-code") != code || (header.Get("WWW-Authenticate") != "") != (status == http.StatusUnauthorized) {
				s.Errorf("%s under %q got %v", line, version, header)
			}
			return header
		}
		for line, statuses := range map[string][4]int{
			"GET " + blobURL + "box/a":                                  {404, 404, 401, 401},
			"PUT " + blobURL + "new?restype=container":                  {404, 404, 401, 401},
			"GET " + blobURL + "?restype=service&comp=properties":       {404, 404, 401, 401},
			"GET http://blob/none/box/a":                                {404, 404, 401, 401},
			"GET " + blobURL + "box?resource=filesystem&recursive=true": {401, 401, 401, 401},
			"GET " + queueURL + "jobs/messages":                         {403, 403, 401, 401},
			"GET " + tableURL + "rows()":                                {403, 403, 403, 401},
			"GET " + blobURL + "box/a?sig=wrong":                        {403, 403, 403, 403},
		} {
			for i, version := range []string{"", "2019-07-07", "2019-12-12", "2020-12-06"} {
				ask(statuses[i], line, version)
			}
		}
		want := "Bearer authorization_uri=" + s.trust().URL + " resource_id=https://storage.azure.com"
		if got := ask(http.StatusUnauthorized, "GET "+queueURL+"jobs/messages", "2020-12-06").Get("WWW-Authenticate"); got != want {
			s.Errorf("the challenge is %q", got)
		}
	})
}
