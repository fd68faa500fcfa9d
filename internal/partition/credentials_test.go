package partition

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestTheBytesOfAnEnvelope(t *testing.T) {
	e := Envelope{
		Assignment: Assignment{1, 2}, Op: 3, Reservation: 4,
		Request: Request{Anonymous: true, Key: []byte("k"), Guard: Guard{"g", 5}, ReplyLimit: 6, Args: []byte("a")},
	}
	const start = "010203" + "0000000000000000" + "000000" + "04"
	if got := hex.EncodeToString(e.AppendHead(nil)); got != start+"01016b016705"+"060161" {
		t.Errorf("without a credential: %s", got)
	}
	e.Request.Credentials = []Guard{{"c", 7}}
	if got := hex.EncodeToString(e.AppendHead(nil)); got != start+"03016b016705"+"01016307"+"060161" {
		t.Errorf("with a credential: %s", got)
	}
}

func TestCredentialsSurviveAnEnvelopeUpToTheirLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent Envelope
	for count := 1; count <= MaxCredentials+1; count++ {
		sent.Request.Credentials = append(sent.Request.Credentials, Guard{string(rune('a' + count)), random.Uint64()})
		head := sent.AppendHead(nil)
		got, err := ParseEnvelope(head)
		if (err == nil) != (count <= MaxCredentials) || err == nil && !reflect.DeepEqual(got.Request.Credentials, sent.Request.Credentials) {
			t.Errorf("%d credentials gave %v, %v", count, got.Request.Credentials, err)
		}
		for length := range head {
			if _, err := ParseEnvelope(head[:length]); err == nil {
				t.Errorf("%d credentials were accepted in %d of %d bytes", count, length, len(head))
			}
		}
	}
}

func TestACredentialMustReachItsMinimumVersionAndTheLeast(t *testing.T) {
	for name, tc := range map[string]struct {
		credential Guard
		least      uint64
		stale      bool
	}{
		"at the minimum":             {Guard{"keys", 5}, 0, false},
		"below it":                   {Guard{"keys", 4}, 0, true},
		"of another scope":           {Guard{"rules", 0}, 0, false},
		"from before a recovery":     {Guard{"keys", 5}, 6, true},
		"from before the first edit": {Guard{"rules", 0}, 6, true},
	} {
		request := Request{Credentials: []Guard{{"other", 9}, tc.credential}}
		scope, stale := request.CheckCredentials(func(c Guard) bool { return c.Scope != "keys" || c.Version >= 5 }, tc.least).(StaleCredential)
		if stale != tc.stale || stale && string(scope) != tc.credential.Scope {
			t.Errorf("%s: got %q, %t", name, scope, stale)
		}
	}
}

func TestAnEnvelopeKeepsNothingOfTheRequestBefore(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	guard := func() Guard { return Guard{[]string{"", "a", "b"}[random.IntN(3)], random.Uint64N(3)} }
	var reused Envelope
	for range 1000 {
		sent := Envelope{Reservation: Reservation(random.IntN(2)), Request: Request{Guard: guard(), Anonymous: random.IntN(2) == 0, Finishing: random.IntN(2) == 0}}
		sent.Demand.Router = random.Uint32N(2)
		for range random.IntN(4) {
			sent.Request.Credentials = append(sent.Request.Credentials, guard())
		}
		head := sent.AppendHead(nil)
		if random.IntN(4) == 0 {
			_ = reused.Parse(head[:random.IntN(len(head))]) // It fails halfway.
		} else if err := reused.Parse(head); err != nil || !bytes.Equal(reused.AppendHead(nil), head) {
			t.Fatalf("%+v came as %+v, %v", sent, reused, err)
		}
	}
}
