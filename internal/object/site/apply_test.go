package site

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

const name, testKey = "acct", "acct/table/t/1/p"

// secondary is the account's in term 1.
type secondary struct {
	*testing.T
	*objecttest.Store
	link replication.Link
}

func newSecondary(t *testing.T) secondary {
	s := secondary{t, objecttest.NewStore(), replication.Link{Site: partition.SiteRole{Term: 1, Role: partition.Secondary}, Secret: []byte("secret")}}
	s.raise(partition.SiteRoles.Guard(name, s.link.Site))
	return s
}

func (s secondary) raise(minimum partition.Guard) {
	must.Succeed(s, catalog.RaiseMinVersion(s.Context(), s.Store, minimum, access.AccountKeys(name)))
}

// change puts a value in the test's row, or deletes the row if that is empty.
func change(stamp base.Ticks, value string) item {
	write := partition.ReplicaWrite{Kind: partition.PutRow, Row: []byte("r"), Value: []byte(value)}
	if value == "" {
		write.Kind = partition.DeleteRow
	}
	replica := partition.Replica{Term: 1, Writes: []partition.ReplicaWrite{write}}
	return item{Entry: partition.Entry{Key: partition.AppendEntryRow([]byte(testKey), partition.ReplicaChannel, stamp), Value: replica.AppendTo(nil)}}
}

func (s secondary) receive(items ...item) error {
	receiver := Receiver{Accounts: account.Registry{Executor: s.Store}, Reload: func() (*replication.Link, error) { return &s.link, nil }}
	return receiver.Receive(s.Context(), name, &s.link, s.link.Secret, appendItems(new(Courier).newDataMessage(itemsMessage, s.link), items))
}

func (s secondary) expect(want string, after ...item) {
	s.Helper()
	must.Succeed(s, s.receive(after...))
	got := must.Get(s.Execute(s.Context(), readProgressCommand, partition.Request{Key: keys.AppendRow([]byte(testKey), "r")}))
	if string(got) != want {
		s.Errorf("the row holds %q, want %q", got, want)
	}
}

func TestARepeatChangesNothingEvenOnceItsMarkHasGone(t *testing.T) {
	s := newSecondary(t)
	s.expect("b", change(1, "a"), change(2, "b"))
	s.expect("b", change(1, "a"))
	s.expect("", change(2, "b"), change(3, ""))
	expectMarks := func(want int) {
		t.Helper()
		s.Advance(2 * markLife)
		must.Succeed(t, s.Collect(ExpireMark, func() bool { return false }))
		if got := s.Count(testKey); got != want {
			t.Errorf("there are %d marks, want %d", got, want)
		}
		s.expect("", change(2, "b"))
	}
	expectMarks(1)
	s.raise(syncedBelow.Guard(linkName(name, 1), 4))
	expectMarks(0)
	s.expect("c", change(4, "c"))
}

func TestEveryChangeToACatalogOutdatesWhatFrontEndsHaveRead(t *testing.T) {
	s := newSecondary(t)
	names, entries := catalog.New(catalog.Containers, s.Store), catalog.Containers.EntryKeys(name)
	boundary, row := keys.Split(entries.Start)
	replica := partition.Replica{Term: 1, Writes: []partition.ReplicaWrite{{Kind: partition.DeleteRow, Row: append(row, "photos"...)}}}
	before := must.Get(names.Version(t.Context(), name))
	must.Succeed(t, s.receive(item{Entry: partition.Entry{Key: partition.AppendEntryRow(bytes.Clone(boundary), partition.ReplicaChannel, 1), Value: replica.AppendTo(nil)}}))
	if after := must.Get(names.Version(t.Context(), name)); after <= before {
		t.Errorf("the end of a delete took the version from %d to %d", before, after)
	}
}

func TestTheSecondaryRefusesWhatItCannotApplySafely(t *testing.T) {
	for want, spoil := range map[*partition.Refusal]func(secondary) base.Ticks{
		errEarly:              func(s secondary) base.Ticks { return base.TicksOf(s.Now().Add(maxEarly + time.Second)) },
		partition.ErrDiverged: func(s secondary) base.Ticks { s.LeastVersion.Store(9); return 1 },
		errOtherTerm: func(s secondary) base.Ticks {
			s.raise(partition.SiteRoles.Guard(name, partition.SiteRole{Term: 2}))
			return 1
		},
	} {
		s := newSecondary(t)
		if err := s.receive(change(spoil(s), "a")); !is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		s.expect("")
	}
	foreign := change(1, "a")
	foreign.Key = append([]byte("other"), foreign.Key...)
	if newSecondary(t).receive(foreign) == nil {
		t.Error("a link has written to another account")
	}
}

func TestARangeTakesNoChangeOfATermThatItHasNotReached(t *testing.T) {
	s := newSecondary(t)
	s.link.Site.Term++
	if err := s.receive(change(1, "a")); !is(err, errOtherTerm) {
		t.Errorf("got %v, want %v", err, errOtherTerm)
	}
}

func TestReplicasSurviveEncodingAndDamageBreaksNoParser(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func() []byte { return bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(5)) }
	for range 500 {
		replica := partition.Replica{Term: random.Uint32(), LeastVersion: random.Uint64()}
		for range 1 + random.IntN(3) {
			w := partition.ReplicaWrite{Kind: partition.WriteKind(1 + random.IntN(3)), Row: text(), Value: text(), ExpiresAt: base.Ticks(1 + random.Int64N(1e17)).Time()}
			for range random.IntN(3) {
				w.Spans = append(w.Spans, partition.ReplicaSpan{Index: random.IntN(9), Length: random.Int64(), Borrowed: true, From: text(), FromIndex: random.IntN(9), Offset: random.Int64()})
			}
			replica.Writes = append(replica.Writes, w)
		}
		sent := change(1, "")
		sent.Value, sent.chunks = replica.AppendTo(nil), []chunk{{random.IntN(9), text()}}
		encoded := appendItems(nil, []item{sent})
		got := must.Get(parseItems(encoded, name))
		if !reflect.DeepEqual(got, []item{sent}) || !reflect.DeepEqual(must.Get(partition.ParseReplica(got[0].Value)), replica) {
			t.Fatalf("%+v has become %+v", sent, got)
		}
		encoded[random.IntN(len(encoded))] = byte(random.Int())
		damaged, _ := parseItems(encoded[:len(encoded)-random.IntN(2)], name)
		for _, i := range damaged {
			_, _ = partition.ParseReplica(i.Value)
		}
	}
}
