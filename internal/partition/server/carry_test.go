package server

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/guards"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// runAs runs change as a command with the given flags.
func (r *Range) runAs(command partition.Command, change func(partition.Tx)) error {
	j, outcome := newInternalJob()
	command.Effect, command.Run = partition.Writes, func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		change(tx)
		return nil, nil
	}
	j.r, j.command = r, &command
	j.Run()
	if err := <-outcome; j.refusal == nil {
		return err
	}
	return j.refusal
}

func TestARecordThatTheLogCouldNotCarryIsRefused(t *testing.T) {
	long := bytes.Repeat([]byte("k"), 1<<20)
	for name, change := range map[string]func(partition.Tx){
		"deletes": func(tx partition.Tx) { tx.Delete(long) },
		"entries": func(tx partition.Tx) { tx.Emit([]byte("acct/p"), testChannel, long) },
	} {
		withBench(t, 0, trueTime, func(b *bench) {
			r := b.open()
			for _, mebibytes := range []int{14, 16} {
				err := r.write(func(tx partition.Tx) {
					for range mebibytes {
						change(tx)
					}
				})
				if want := map[int]rpc.Code{14: rpc.OK, 16: rpc.Invalid}[mebibytes]; rpc.CodeOf(err) != want {
					t.Errorf("%d MiB of %s got %v", mebibytes, name, err)
				}
			}
			b.takeOver()
		})
	}
}

func TestAReplicaNamesOnlyTheLendersThatFit(t *testing.T) {
	const blocks = 8000
	block := func(n int) []byte { return keys.AppendRow([]byte("acct/blob"), fmt.Sprintf("%01000d", n)) }
	var stored []byte
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			tx.RaiseMinVersion(partition.SiteRoles.Guard("acct", partition.SiteRole{Term: 1, Role: partition.Primary}))
		}))
		j, _ := newInternalJob()
		j.r, j.command = r, &partition.Command{Effect: partition.Writes}
		tx, list := beginTx(j, 0), partition.Row{}
		defer tx.finish()
		for n := range blocks {
			list.Spans = append(list.Spans, stream.Span{Extent: 1, Offset: int64(n), Length: 1})
			tx.noteSpans(block(n), list.Spans[n:])
		}
		tx.Put(block(blocks), list)
		if refusal := tx.replicate(); refusal != nil {
			b.Fatal(refusal)
		}
		stored = tx.emitted[0].row
	})
	row, _ := records.ParseRow(stored)
	replica, err := partition.ParseReplica(row.Value)
	if err != nil {
		t.Fatal(err)
	}
	borrowed := 0
	for n, span := range replica.Writes[0].Spans {
		if _, lender := keys.Split(block(n)); span.Borrowed && !bytes.Equal(span.From, lender) || row.Spans[span.Index].Offset != int64(n) {
			t.Fatalf("span %d has become %+v", n, span)
		} else if span.Borrowed {
			borrowed++
		}
	}
	if borrowed < blocks*3/4 {
		t.Errorf("only %d spans are borrowed", borrowed)
	}
}

func TestMinimumVersionsAreMergedAndRaisedWithoutCopying(t *testing.T) {
	const scopes = 2000
	record := records.Checkpoint{Format: records.CheckpointFormat, MinVersions: map[string]uint64{}}
	for n := range scopes {
		record.MinVersions[fmt.Sprint("scope", n)] = 1
	}
	encoded, v, version := wire.Marshal(record), guards.New(1), uint64(1)
	opening := testing.AllocsPerRun(1, func() {
		merged, _, _ := records.MergeCheckpoints([][]byte{encoded})
		v.RestoreLocked(&merged)
	})
	raising := testing.AllocsPerRun(100, func() {
		version++
		v.ApplyLocked(partition.Guard{Scope: "scope7", Version: version}, "")
	})
	request := partition.Request{Guard: partition.Guard{Scope: "scope7", Version: version}, Credentials: []partition.Guard{{Scope: "scope8", Version: 1}}}
	checking := testing.AllocsPerRun(100, func() { _ = v.Check(&request, false, new(guards.Passed)) })
	if opening > 12*scopes || raising > 8 || checking > 0 {
		t.Errorf("opening takes %v allocations, a raise %v and a check %v", opening, raising, checking)
	}
	if request.Guard.Version--; v.Check(&request, false, new(guards.Passed)) == nil {
		t.Error("an old version is admitted")
	}
}

func TestOneRowThatCannotExpireHoldsUpNoGarbage(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		var garbage stream.Span
		b.must(r.write(func(tx partition.Tx) {
			garbage, _ = tx.WriteBlob(make([]byte, 1<<20))
			tx.Put([]byte("acct/stubborn"), partition.Row{ExpiresAt: tx.RunTime()})
		}))
		r.Blobs.Roll()
		if time.Sleep(5 * time.Minute); r.Set.Lists(garbage.Extent) {
			t.Error("the garbage is still there")
		}
	}, func(s *Server) {
		s.config.Application.Expire = func(partition.Tx, []byte) error { return errors.New("it will not go") }
	})
}
