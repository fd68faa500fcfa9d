package keyring

import (
	"context"
	"crypto/cipher"
	"crypto/sha3"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"strake/internal/invariant"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A master key can be split among the coordinators by Shamir's scheme, so that no disk has it. A majority of the shares makes
// the key, and no coordinator leads without a majority anyway. Wherever a key is taken, so are enough of its shares, a line each.
//
// The shares follow from the key and from their holders' names. So a replacement's can be made at any time, and fits the others.
// Each also carries the key's channel key, under which coordinators tell each other what they have. No other node can read that.

const (
	sharePrefix = "share "
	shareFormat = 1

	gatherTimeout, gatherPause = 5 * time.Second, 100 * time.Millisecond
)

var field = group.P384 // Its scalars are wide enough for any key.

type share struct {
	holder string
	needed int // How many make the key.
	value  group.Scalar
}

func pointOf(holder string) group.Scalar {
	return field.HashToScalar([]byte(holder), []byte("strake master key holder"))
}

// ShareFor gives a line with one holder's share of a whole key, of which so many are needed.
func (m Master) ShareFor(holder string, needed int) string {
	coefficients := sha3.NewCSHAKE256(nil, fmt.Appendf(nil, "strake master key in %d shares", needed))
	_, _ = coefficients.Write(m.key) // It never fails.
	sharing := secretsharing.New(coefficients, uint(needed-1), field.NewScalar().SetBigInt(new(big.Int).SetBytes(m.key)))
	return m.lineOf(share{holder, needed, sharing.ShareWithID(pointOf(holder)).Value})
}

func (m Master) lineOf(s share) string {
	b := wire.AppendBytes(wire.AppendBytes([]byte{shareFormat}, m.ID), m.channel)
	b = wire.AppendBytes(wire.AppendBytes(wire.AppendUint(b, uint64(s.needed)), s.holder), bytesOf(s.value))
	return sharePrefix + base64.StdEncoding.EncodeToString(wire.AppendUint(b, uint64(crc32.ChecksumIEEE(b)))) + "\n"
}

func bytesOf(s group.Scalar) []byte {
	b, err := s.MarshalBinary()
	if err != nil {
		invariant.Broken("encoding a share: %v", err)
	}
	return b
}

// parseShare takes what follows sharePrefix.
func parseShare(text string) (m Master, err error) {
	b, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	r := wire.NewReader(b)
	if format := r.Byte(); err == nil && r.Err() == nil && format != shareFormat {
		return m, fmt.Errorf("is a share of format %d, and this version knows only %d", format, shareFormat)
	}
	m.ID, m.channel = r.Text(), r.Bytes()
	s := share{needed: int(r.Uint()), holder: r.Text(), value: field.NewScalar()}
	value := r.Bytes()
	checksum := crc32.ChecksumIEEE(b[:len(b)-r.Len()])
	if err != nil || r.Uint() != uint64(checksum) || r.Err() != nil || s.value.UnmarshalBinary(value) != nil || s.needed < 2 || len(m.channel) != stream.KeyBytes {
		return Master{}, errors.New("is a damaged share")
	}
	m.shares = []share{s}
	return m, nil
}

// IsWhole reports whether the key itself is known, and not only too few of its shares.
func (m Master) IsWhole() bool { return m.key != nil }

// with adds what another has of the same key.
func (m Master) with(other Master) Master {
	if m.IsWhole() {
		return m
	} else if other.IsWhole() || m.ID == "" {
		return other
	}
	for _, s := range other.shares {
		if !m.hasShareOf(s.holder) {
			m.shares = append(slices.Clip(m.shares), s)
		}
	}
	var points []secretsharing.Share
	for _, s := range m.shares {
		points = append(points, secretsharing.Share{ID: pointOf(s.holder), Value: s.value})
	}
	if secret, err := secretsharing.Recover(uint(m.shares[0].needed-1), points); err == nil {
		b := bytesOf(secret)
		if whole := newMaster(b[len(b)-stream.KeyBytes:]); whole.ID == m.ID {
			return whole
		}
	}
	return m
}

// CheckWhole says how many shares are lacking, if any are.
func (m Master) CheckWhole() error {
	if m.IsWhole() {
		return nil
	}
	return fmt.Errorf("the master key %s is split among the coordinators, and only %d of the %d shares that it takes can be had", m.ID, len(m.shares), m.shares[0].needed)
}

// checkHolder refuses a file that was meant for another, since two coordinators with one share count as one.
func checkHolder(masters []Master, holder string) error {
	for _, m := range masters {
		if holder != "" && !m.IsWhole() && !m.hasShareOf(holder) {
			return fmt.Errorf("it has the share of %s, and this is %s", m.shares[0].holder, holder)
		}
	}
	return nil
}

func (m Master) hasShareOf(holder string) bool {
	return slices.ContainsFunc(m.shares, func(s share) bool { return s.holder == holder })
}

// Tell answers stream.AskForShare. It fetches nothing.
func (m *Masters) Tell(id string) (sealed []byte, err error) {
	master := m.recall(id)
	if master.ID == "" {
		return nil, rpc.Errorf(rpc.NotFound, "a coordinator has nothing of that key")
	}
	var text string
	if master.IsWhole() {
		text = base64.StdEncoding.EncodeToString(master.key)
	}
	for _, s := range master.shares {
		text += master.lineOf(s)
	}
	return newSealer(master.channel).Seal(nil, nil, []byte(text), nil), nil
}

// gather asks the other coordinators at once, and again and again, since they may be starting too. It waits for no more of them than it needs.
func (m *Masters) gather(master Master) (Master, error) {
	if master.IsWhole() || m.Others == nil {
		return master, master.CheckWhole()
	}
	ctx, cancel := context.WithTimeout(context.Background(), gatherTimeout)
	defer cancel()
	others, id, channel := m.Others(), master.ID, newSealer(master.channel)
	type answer struct {
		told Master
		err  error // The last, once the time is over.
	}
	answers := make(chan answer, len(others))
	for _, other := range others {
		go func() {
			var a answer
			for pause := time.Duration(0); a.told.ID == "" && wait.Sleep(ctx, pause) == nil; pause = gatherPause {
				if told, err := ask(ctx, other, id, channel); ctx.Err() == nil || a.err == nil {
					a = answer{told, err}
				}
			}
			answers <- a
		}()
	}
	var failures string
	for i := 0; i < len(others) && !master.IsWhole(); i++ {
		if a := <-answers; a.err != nil {
			failures += "; " + a.err.Error()
		} else {
			master = master.with(a.told)
		}
	}
	if err := master.CheckWhole(); err != nil {
		return master, fmt.Errorf("%w%s", err, failures)
	}
	m.remember(master)
	return master, nil
}

func ask(ctx context.Context, other rpc.Caller, id string, channel cipher.AEAD) (Master, error) {
	sealed, err := stream.AskForShare.Call(ctx, other, id)
	if err != nil {
		return Master{}, err
	}
	text, _ := channel.Open(nil, nil, sealed, nil) // A failure leaves no text, which does not parse.
	told, err := ParseMasters(string(text))
	if err != nil || told[0].ID != id {
		return Master{}, errors.New("a coordinator's answer cannot be read")
	}
	return told[0], nil
}
