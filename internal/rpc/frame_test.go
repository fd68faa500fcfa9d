package rpc

import (
	"bytes"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/clock"
	"strake/internal/trace"
)

func clockAt(now *time.Duration) *clock.Deadline {
	return clock.NewDeadline(clock.Source{Monotonic: func() time.Duration { return *now }})
}

func TestTheBytesOfAFrame(t *testing.T) {
	out := new(outbox)
	out.push(1, 0x0203, []byte("h"), []byte("b"), false)
	out.carry(clockAt(new(time.Duration(0x0405))))
	out.push(1, 0x0203, []byte("h"), []byte("b"), false)
	out.pushAnswer(1, 0x0203, remarks{credit: 0x0607}, []byte("h"), []byte("b"), false)
	out.pushAnswer(1, 0x0203, remarks{credit: 0x0607, timing: 0x0809}, []byte("h"), []byte("b"), false)
	const idAndTag = "0100000000000000" + "0302"
	const want = "02000000" + idAndTag + "6862" + "02000080" + idAndTag + "0504000000000000" + "6862" +
		"020000c0" + idAndTag + "0504000000000000" + "0706000000000000" + "6862" +
		"020000e0" + idAndTag + "0504000000000000" + "0706000000000000" + "0908000000000000" + "6862"
	var sending sendQueue
	out.take(&sending)
	if got := hex.EncodeToString(sending.copied); got != want || 2*sending.size != len(want) {
		t.Errorf("got %s, counted as %d bytes", got, sending.size)
	}
}

func TestTheFramesOfAWriteShareTheClockAsTheyLeave(t *testing.T) {
	var now time.Duration
	var sending sendQueue
	var stream bytes.Buffer
	out := new(outbox)
	out.carry(clockAt(&now))
	for range 2 {
		for _, size := range []int{1, uncopiedBodyBytes, 1} {
			now += time.Second
			out.push(1, 1, nil, make([]byte, size), false)
		}
		now += 10 * time.Second
		out.take(&sending)
		_, _ = new(sending.appendPieces(nil)).WriteTo(&stream)
		sending.reset()
	}
	var clocks []time.Duration
	receiver := &Endpoint{clock: clockAt(new(time.Duration))}
	_ = readFrames(&stream, func(f frame) {
		receiver.observe(&f)
		clocks = append(clocks, f.clock, receiver.clock.Now())
	})
	if want := slices.Concat(slices.Repeat([]time.Duration{13 * time.Second}, 6), slices.Repeat([]time.Duration{26 * time.Second}, 6)); !slices.Equal(clocks, want) {
		t.Errorf("the clocks of each frame and its receiver were %v", clocks)
	}
}

// readFrames hands each frame to receive, until reading fails.
func readFrames(from io.Reader, receive func(frame)) error {
	for c := (&connection{receive: receive, traffic: new(traffic)}); c.deliver(); {
		n, err := from.Read(c.frames.room())
		if err != nil {
			return err
		}
		c.frames.fill(n)
	}
	return nil
}

// choppy returns a few bytes at a time.
type choppy struct {
	io.Reader
	random *rand.Rand
}

func (c choppy) Read(b []byte) (int, error) {
	return c.Reader.Read(b[:min(len(b), 1+c.random.IntN(1<<c.random.IntN(16)))])
}

func TestFramesSurviveHoweverTheyAreCut(t *testing.T) {
	for seed := range uint64(50) {
		random, out, now := rand.New(rand.NewPCG(seed, 0)), new(outbox), time.Duration(0)
		var sent []frame
		var written []byte
		write := func() {
			var sending sendQueue
			out.take(&sending)
			written = append(written, bytes.Join(sending.appendPieces(nil), nil)...)
			now += time.Duration(random.Uint32())
		}
		for id := range uint64(40) {
			if random.IntN(3) == 0 {
				write()
			}
			f := frame{id: id, tag: uint16(random.Uint32()), body: bytes.Repeat([]byte{byte(id)}, random.IntN(1<<random.IntN(17))), hasClock: id >= seed}
			if f.hasClock {
				f.clock, f.timing = now, trace.Timing(now*time.Duration(id%2))
				out.carry(clockAt(&now))
			}
			f.credit = random.Uint64() * random.Uint64N(2)
			out.pushAnswer(f.id, f.tag, f.remarks, nil, f.body, false)
			sent = append(sent, f)
		}
		write()
		_ = readFrames(choppy{bytes.NewReader(written), random}, func(f frame) { // It ends with the bytes.
			if want := sent[0]; f.id != want.id || f.tag != want.tag || f.hasClock != want.hasClock || f.clock != want.clock || f.remarks != want.remarks || !bytes.Equal(f.body, want.body) {
				t.Fatalf("seed %d: frame %d came as frame %d, with clock %v and %d bytes", seed, want.id, f.id, f.clock, len(f.body))
			}
			sent = sent[1:]
		})
		if len(sent) > 0 {
			t.Fatalf("seed %d: %d frames did not come", seed, len(sent))
		}
	}
}
