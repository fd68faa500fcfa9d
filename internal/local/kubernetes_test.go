package local

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"strake/internal/certs"
	"strake/test/must"
)

func TestAReleasesSecretsAreDrawnOnceAndOnlyWhenAsked(t *testing.T) {
	r := Release{Dir: filepath.Join(t.TempDir(), "secrets"), Name: "depot", Namespace: "storage", ClusterDomain: "cluster.local", Hosts: []string{"store.example.com"}}
	if _, err := KubernetesSecrets(r); err == nil || !strings.Contains(err.Error(), "--new") {
		t.Fatalf("an empty directory gives %v", err)
	}
	r.New = true
	first := must.Get(KubernetesSecrets(r))
	if _, err := KubernetesSecrets(r); err == nil || !strings.Contains(err.Error(), "would be lost") {
		t.Fatalf("a second draw gives %v", err)
	}
	r = Release{Dir: r.Dir}
	must.Succeed(t, r.Recall())
	second := must.Get(KubernetesSecrets(r))
	for secret, files := range second {
		for name, content := range files {
			isRenewed := strings.HasSuffix(name, ".pem") && !strings.HasSuffix(name, "ca.pem") || name == "node.key" || name == "operator.key"
			if bytes.Equal(content, first[secret][name]) == isRenewed {
				t.Errorf("%s of %s should be renewed: %t", name, secret, isRenewed)
			}
			if isCoordinators := name == "master.key" || name == "issuer.pem"; isCoordinators != (secret == "depot-coordinators") || strings.HasSuffix(name, "ca.key") {
				t.Errorf("%s is in %s", name, secret)
			}
		}
	}
	shown := must.Get(certs.Parse(second["depot-nodes"]["short-lived.pem"]))
	for _, host := range []string{"depot-r1-0.depot-nodes.storage.svc.cluster.local", "depot.storage.svc.cluster.local", "depot", "store.example.com"} {
		must.Succeed(t, shown.VerifyHostname(host))
	}
}

// Kubernetes lets the later of two Secrets replace a file of the earlier without a word.
func TestNoSecretOfAUserCanReplaceAFileOfTheCluster(t *testing.T) {
	const templates = "../../deploy/helm/strake/templates/"
	_, volume, _ := strings.Cut(string(must.Get(os.ReadFile(templates+"_helpers.tpl"))), `{{- define "strake.config"`)
	volume, _, _ = strings.Cut(volume, "{{- define")
	sources := regexp.MustCompile(`- secret: .*`).FindAllString(volume, -1)
	if len(sources) == 0 {
		t.Fatal("the volume of the configuration has no Secret")
	}
	for _, source := range sources {
		if !strings.Contains(source, ".Release.Name }}-") && !strings.Contains(source, "items:") {
			t.Errorf("this may bring any file into the cluster's folder: %s", source)
		}
	}
}
