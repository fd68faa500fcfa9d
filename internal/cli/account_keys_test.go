package cli

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"strake/internal/object/account"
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
