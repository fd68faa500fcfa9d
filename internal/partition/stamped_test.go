package partition

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"strake/internal/clock"
	"strake/internal/rpc"
)

func TestTheBytesOfAConfirmedReply(t *testing.T) {
	stamped := Confirmation{Proof: 0x0102, RanAt: 0x0304}
	byOwner := Confirmation{Replicas: []rpc.Node{{ID: "n", Rack: "r", Addr: "a"}}}
	const proofAndClock = "\x02\x01\x00\x00\x00\x00\x00\x00\x04\x03\x00\x00\x00\x00\x00\x00"
	for name, tc := range map[string]struct {
		c       Confirmation
		reply   string
		refusal *Refusal
		want    string
	}{
		"by stamps":           {stamped, "row", nil, "row" + proofAndClock + "\x01"},
		"a refusal by stamps": {stamped, "", &Refusal{"Gone", "no row"}, "\x04Goneno row" + proofAndClock + "\x03"},
		"by the owner":        {byOwner, "row", nil, "row\x01n\x01r\x01a\x06\x00\x00\x00\x00"},
		"with no replicas":    {Confirmation{}, "", nil, "\x00\x00\x00\x00\x00"},
	} {
		encoded := tc.c.Join([]byte(tc.reply))
		if tc.refusal != nil {
			encoded = tc.c.Refuse(tc.refusal)
		}
		reply, refusal, c, err := ParseConfirmed(encoded)
		if string(encoded) != tc.want || err != nil || string(reply) != tc.reply || !reflect.DeepEqual(refusal, tc.refusal) || !reflect.DeepEqual(c, tc.c) {
			t.Errorf("%s: %q is read as %q, %v, %+v, %v", name, encoded, reply, refusal, c, err)
		}
	}
}

func TestADamagedConfirmationIsRefusedOrReadWithinItsBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		body := make([]byte, random.IntN(40))
		for i := range body {
			body[i] = byte(random.IntN(1 + random.IntN(6)))
		}
		if reply, _, c, err := ParseConfirmed(body); err == nil && (!bytes.HasPrefix(body, reply) || c.Proof != 0 && c.Replicas != nil) {
			t.Fatalf("%x is read as %x and %+v", body, reply, c)
		}
		_, envelope := CutGroup(body)
		_, _ = ParseEnvelope(envelope) // It must not panic.
	}
}

func TestACredentialLapsesOnlyByAJumpThatCouldHaveEndedIt(t *testing.T) {
	for name, tc := range map[string]struct {
		left, jump time.Duration
		lapsed     bool
	}{
		"a jump within what was left":          {10 * time.Second, 9 * time.Second, false},
		"a jump past the end":                  {10 * time.Second, 11 * time.Second, true},
		"a jump longer than a clock remembers": {30 * time.Minute, time.Hour, true},
		"drift, at the very end":               {time.Millisecond, 20 * time.Millisecond, false},
	} {
		c := clock.NewDeadline(clock.Source{})
		expiry := Expiry{Checked: time.Now(), Left: tc.left}
		if c.Observe(c.Now() + tc.jump); expiry.Slack(c) <= 0 != tc.lapsed {
			t.Errorf("%s: its slack is %v", name, expiry.Slack(c))
		}
	}
}
