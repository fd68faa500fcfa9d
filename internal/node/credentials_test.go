package node

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"strake/internal/certs"
	"strake/test/must"
)

func TestWhichCertificateTheAdminPortShows(t *testing.T) {
	authority, dir := must.Get(certs.NewAuthority("any")), t.TempDir()
	keeperFor := func(name string, hosts ...string) *certs.Keeper {
		pair, path := must.Get(certs.Issue(authority, name, hosts...)), filepath.Join(dir, name)
		must.Succeed(t, os.WriteFile(path, append(pair.Cert, pair.Key...), 0o600))
		return must.Get(certs.Open(path, path))
	}
	clusters, operators := keeperFor("cluster", "localhost", "both.example"), keeperFor("operator", "store.example", "both.example")
	for _, tc := range []struct {
		isSet bool
		host  string
		want  *certs.Keeper
	}{
		{true, "", clusters}, {true, "store.example", clusters},
		{false, "", operators}, {false, "both.example", operators}, {false, "neither.example", operators}, {false, "localhost", clusters},
	} {
		c := &credentials{files: &TLS{HTTPSCertNotOnAdminPort: tc.isSet}, public: clusters, operators: operators}
		hello := &tls.ClientHelloInfo{ServerName: tc.host}
		if shown := must.Get(c.forAdminPort().GetCertificate(hello)); shown != tc.want.Pair() {
			t.Errorf("with the setting %t, a caller of %q is shown the certificate of the %s", tc.isSet, tc.host, shown.Leaf.Subject.CommonName)
		}
		if must.Get(c.forClients().GetCertificate(hello)) != operators.Pair() {
			t.Errorf("a client of %q is not shown the operator's certificate", tc.host)
		}
	}
}
