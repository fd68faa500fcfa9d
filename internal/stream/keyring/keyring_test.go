package keyring

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"strake/internal/wire"
	"strake/test/must"
)

func read(ring *Ring, record []byte) *Ring {
	r := wire.NewReader(record)
	ring.Read(&r)
	return ring
}

func TestARingOpensOnlyWithItsLatestMasterKey(t *testing.T) {
	first, second := NewMasterText(), NewMasterText()
	var ring Ring
	must.Succeed(t, ring.Rotate(Holding(first).Held()[0]))
	oldest, follower := ring.Newest(), read(new(Ring), ring.AppendTo(nil))
	followed := follower.Newest()
	must.Succeed(t, ring.Rotate(Holding(second).Held()[0]))
	record := ring.AppendTo(nil)
	if bytes.Contains(record, oldest.plain) || bytes.Contains(record, ring.Newest().plain) {
		t.Fatal("a data key is stored in the clear")
	}
	if err := read(follower, record).Open(Holding(first)); err == nil || !strings.Contains(err.Error(), "wrong master key: the cluster needs "+ring.Master()) {
		t.Fatalf("the former master key gives %v", err)
	}
	if err := follower.Open(Holding("# Both.\n" + first + "\r\n" + second)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(followed.Derive(7, 9), oldest.Derive(7, 9)) || !bytes.Equal(follower.Newest().Derive(7, 9), ring.Newest().Derive(7, 9)) {
		t.Error("a follower derives other keys")
	}
	record[bytes.Index(record, ring.Newest().wrapped)+len(ring.Newest().wrapped)-1] ^= 1
	if read(new(Ring), record).Open(Holding(second)) == nil {
		t.Error("a garbled ring opens")
	}
	halves := map[string]bool{}
	for _, key := range [][]byte{oldest.Derive(7, 9), oldest.Derive(8, 9), oldest.Derive(7, 10), ring.Newest().Derive(7, 9)} {
		halves[string(key[:16])], halves[string(key[16:])] = true, true
	}
	if len(halves) != 8 {
		t.Error("extents share key material")
	}
}

// What clusters have stored depends on these bytes.
func TestKeysAreDerivedAsTheyAlwaysWere(t *testing.T) {
	record, _ := hex.DecodeString("1039343930376430643635656333386666013cdd8683fa2ee06df7c7c64949ca51e61943478b1d00ae19fecc53f6d3e83df20c3584b277cb28cd5716d2149a7d243160889877a51bfde09d3809bcea")
	ring := read(new(Ring), record)
	if err := ring.Open(Holding("AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=")); err != nil {
		t.Fatal(err)
	}
	if got := hex.EncodeToString(ring.Newest().Derive(7, 9)); got != "2fd13413a2c3d844aeeaa6a336435400135719741fcb6a51ccd31550bdf98209" {
		t.Error(got)
	}
}

func TestMasterKeysAreFetchedOnlyWhenOneIsLacking(t *testing.T) {
	first, second := NewMasterText(), NewMasterText()
	text, failure, fetches := first, error(nil), 0
	masters := &Masters{Name: "a test", Fetch: func() (string, error) { fetches++; return text, failure }}
	find := func(text string) error {
		_, err := masters.Find(Holding(text).Held()[0].ID)
		return err
	}
	if err := errors.Join(find(first), find(first)); err != nil || fetches != 1 {
		t.Fatal(err, fetches)
	}
	text, failure = second+first, errors.New("the service is down")
	if !errors.Is(find(second), failure) || find(first) != nil {
		t.Fatal("a failure to fetch is not told, or loses the keys that were held")
	}
	if failure = nil; find(second) != nil {
		t.Fatal("a new key is not found")
	}
}

func TestBadMasterKeysAreRefusedAndNotQuoted(t *testing.T) {
	for text, want := range map[string]string{
		"":                           "it holds no key",
		"# A comment.":               "it holds no key",
		"c2VjcmV0":                   "line 1 is not 32 bytes in Base64",
		NewMasterText() + "a secret": "line 2 is not 32 bytes in Base64",
	} {
		if _, err := ParseMasters(text); err == nil || err.Error() != want {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestARingKnowsWhetherItRemembersEveryMasterKey(t *testing.T) {
	var ring Ring
	must.Succeed(t, ring.Rotate(Holding(NewMasterText()).Held()[0]))
	first := ring.Master()
	must.Succeed(t, ring.Rotate(Holding(NewMasterText()).Held()[0]))
	record := ring.AppendTo(nil)
	of090, found := bytes.CutSuffix(record, wire.AppendBytes(nil, first))
	if !found || read(new(Ring), record).HasForgotten() || !read(&ring, of090).HasForgotten() {
		t.Errorf("the former key %s is not at the end of the record, or is not missed", first)
	}
}
