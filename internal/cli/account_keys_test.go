package cli

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/test/must"
)

func TestAChosenKey(t *testing.T) {
	encode, secret := base64.StdEncoding.EncodeToString, strings.Repeat("secret", 10)
	key := encode([]byte(secret))
	utf16 := "\xff\xfe" + strings.Join(strings.Split(key+"\r\n", ""), "\x00") + "\x00"
	for text, want := range map[string]string{
		key: secret, "\ufeff " + key + "\r\n": secret, key[:64] + "\n" + key[64:] + "\n": secret, utf16: secret,
		key[:64] + " \r\n\t" + key[64:] + " \r\n": secret,
		"": "in Base64", "\n": "in Base64", key[:40]: "in Base64", key + " " + key: "in Base64", "key1 " + key: "in Base64",
		encode(account.Development().Keys[0]): "emulator",
	} {
		read, err := readChosenKey(strings.NewReader(text), "-")
		if got := fmt.Sprint(string(read), err); !strings.Contains(got, want) || strings.Contains(got, key[:40]) {
			t.Errorf("%q: got %q, want %q in it", text, got, want)
		}
	}
}

// stalling has something happen after the answer to one of its commands.
type stalling struct {
	partition.Executor
	commandsLeft int
	meanwhile    func()
}

func (s *stalling) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	reply, err := s.Executor.Execute(ctx, command, request)
	if s.commandsLeft--; s.commandsLeft == 0 {
		s.meanwhile()
	}
	return reply, err
}

// A restore sets the keys that the description has.
func TestASlowRotationDescribesNoReplacedKey(t *testing.T) {
	hosts := filepath.Join(t.TempDir(), "hosts")
	must.Succeed(t, os.WriteFile(hosts, []byte("127.0.0.1 a\n127.0.0.1 b\n127.0.0.1 c\n"), 0o600))
	dir := must.Get(local.Init(local.InitOptions{Dir: t.TempDir(), HostsFile: hosts, Account: "acme", Port: local.DefaultPort, NoTLS: true})).Dir
	for after, stalled := 1, true; stalled; after++ {
		quick := account.Registry{Executor: objecttest.NewStore(), Random: rand.Reader}
		must.Get(quick.Create(t.Context(), "acme"))
		slow := quick
		stalled, slow.Executor = false, &stalling{quick.Executor, after, func() {
			stalled = true
			must.Succeed(t, replaceKey(t.Context(), quick, must.Get(admin.Load(dir)), "acme", 0, nil))
		}}
		must.Succeed(t, replaceKey(t.Context(), slow, must.Get(admin.Load(dir)), "acme", 0, nil))
		if key := must.Get(quick.List(t.Context()))[0].Keys[0]; must.Get(admin.Load(dir)).Key != base64.StdEncoding.EncodeToString(key) {
			t.Errorf("after a stall at command %d the description has a replaced key", after)
		}
	}
}
