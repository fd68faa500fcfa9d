package site

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/internal/wire"
)

// The secondary keeps a mark in each partition key: a hidden row with the term and the stamp of the last replica that
// it has applied there. Each range also has a minimum version that follows the Last Sync Time. A replica
// at or below either is a repeat. So a mark can go once that version has passed it, and it does if its key may have no other rows.

const markLife = time.Hour

var (
	errOtherTerm  = &partition.Refusal{Code: "OtherTerm", Detail: "This site is not the account's secondary in that term."}
	errUnresolved = &partition.Refusal{Code: "Unresolved", Detail: "This site lacks a row that the change takes bytes from."}
	errEarly      = &partition.Refusal{Code: "ClockBehind", Detail: "This site's time is behind that of the change."}
)

var applyCommand = &partition.Command{Op: 0xa4, Name: "site.apply", Effect: partition.Writes, Bulk: true, SpansKeys: true, Replication: partition.Local, Run: runApply}

func markKey(boundary []byte) []byte {
	return partition.AppendEntryRow(boundary, partition.MarkChannel, 0)
}

// syncedBelow has, for each linkName, the stamp below which a range knows that it has had every replica.
var syncedBelow = partition.NewNumberRegister[base.Ticks]("$synced/")

// linkName names an account's link in one term.
func linkName(account string, term uint32) string { return fmt.Sprint(account, "/", term) }

// runApply takes as many of the items in its range as one command can. They are sorted by their keys, and it replies with the key at which to go on.
func runApply(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	account, term := string(keys.Tenant(keys.Boundary(request.Key))), uint32(args.Uint())
	items, err := parseItems(request.Body, account)
	if err != nil {
		return nil, err
	}
	if siteRole := tx.SiteRole(account); siteRole.Term != term || siteRole.Role != partition.Secondary {
		return nil, errOtherTerm
	}
	items = slices.DeleteFunc(items, func(i item) bool { return !tx.Bounds().Contains(i.Key) })
	var payloads, boundaries [][]byte
	for _, i := range items {
		for _, c := range i.chunks {
			payloads = append(payloads, c.data)
		}
		boundaries = append(boundaries, i.boundary())
	}
	spans, err := tx.WriteBlobs(payloads)
	if err != nil {
		return nil, err
	}
	for n := range items {
		i := &items[n]
		i.Spans, spans = append(i.Spans, spans[:len(i.chunks)]...), spans[len(i.chunks):]
	}
	tx.Lock(boundaries...)
	if tx.LeastVersion() > args.Uint() {
		return nil, partition.ErrDiverged
	}
	if args.Len() > 0 && args.Uint() < tx.SiteRole(account).Version() { // The front-end has gone by an old copy of the link's secret.
		return nil, errOtherTerm
	}
	present, _ := tx.Present()
	link, latest := linkName(account, term), base.TicksOf(present.Add(maxEarly))
	if args.Len() > 0 && base.Ticks(args.Int()) <= latest { // The primary's calendar is not ahead, though its stamps may be.
		ahead := latest
		for _, i := range items {
			ahead = max(ahead, i.Stamp())
		}
		if ahead > latest {
			latest = ahead
			aheadStamps.Raise(tx, account, ahead)
		}
	}
	dropsRules, err := isRenewed(tx, link, request)
	if err != nil {
		return nil, err
	}
	for spent := 0; len(items) > 0; {
		chain := firstChain(items)
		a := applier{tx: tx, term: term, link: link, latest: latest, dropsRules: dropsRules, boundary: chain[0].boundary(), rows: map[string]*partition.Row{}, spent: spent}
		if stoppedAt, err := a.applyAll(chain); stoppedAt != nil || err != nil {
			return stoppedAt, err
		}
		items, spent = items[len(chain):], a.spent
	}
	return bytes.Clone(tx.Bounds().End), nil
}

// applier applies the replicas of one partition key, and writes only what they come to.
type applier struct {
	tx       partition.Tx
	term     uint32
	link     string     // As linkName gives it.
	latest   base.Ticks // No later stamp is applied.
	boundary []byte

	dropsRules bool // The primary has renewed access since it made these changes.

	rows    map[string]*partition.Row // By name, as the replicas so far have left them. A deleted one is nil.
	removed bool                      // They have deleted something.

	discarded []keys.Interval // Of the rows' names.
	spent     int             // The partition.WriteCost of the command so far, with that of earlier partition keys.
}

func (a *applier) key(row []byte) []byte { return keys.AppendRow(a.boundary, row) }

// applyAll returns the key of the first item that it leaves to another command, if there is one.
func (a *applier) applyAll(chain []item) (stoppedAt []byte, err error) {
	mark, _, err := a.tx.Get(markKey(a.boundary))
	if err != nil {
		return nil, err
	}
	term, stored := parseMark(mark)
	if term != a.term {
		stored = 0
	}
	last := stored
	for ; len(chain) > 0 && stoppedAt == nil; chain = chain[1:] {
		i := chain[0]
		switch {
		case i.Stamp() <= last || i.Stamp() < syncedBelow.Get(a.tx.MinVersions(), a.link):
		case i.Stamp() > a.latest:
			return nil, errEarly
		case len(i.Value) == 0: // It has a message to itself.
			for n, c := range i.chunks {
				a.parking(&i).Put(i.Spans[n], uint64(c.index))
			}
		default:
			if applied, err := a.applyIfFits(&i); err != nil {
				return nil, err
			} else if applied {
				last = i.Stamp()
			} else {
				stoppedAt = bytes.Clone(i.Key)
			}
		}
	}
	if last != stored {
		a.store(last)
	}
	return stoppedAt, nil
}

// applyIfFits takes a replica whole or not at all. The first of a command always fits, since the primary has written it by one.
// A later one waits for the next command if it would make this one too large, or if it puts a row that this one discards.
func (a *applier) applyIfFits(i *item) (applied bool, err error) {
	replica, err := partition.ParseReplica(i.Value)
	if err != nil {
		return false, err
	}
	cost := a.costOf(i, replica)
	if a.spent > 0 && a.spent+cost > partition.MaxStepBytes || slices.ContainsFunc(replica.Writes, a.isBeneathDiscard) {
		return false, nil
	}
	a.spent += cost
	return true, a.apply(i, replica)
}

// costOf counts the partition key in each row, which a replica leaves out, and the mark.
func (a *applier) costOf(i *item, replica partition.Replica) int {
	cost := partition.WriteCost(len(i.Key), 2*binary.MaxVarintLen64, 0)
	for _, w := range replica.Writes {
		cost += partition.WriteCost(len(a.boundary)+len(w.Row), len(w.Value), len(w.Spans))
		if w.Kind == partition.DiscardRows {
			cost += len(a.boundary)
		}
	}
	if i.parked {
		cost += blob.MaxClearBytes
	}
	return cost
}

func (a *applier) isBeneathDiscard(w partition.ReplicaWrite) bool {
	return w.Kind == partition.PutRow && slices.ContainsFunc(a.discarded, func(names keys.Interval) bool { return names.Contains(w.Row) })
}

func (a *applier) parking(i *item) *blob.Parking {
	return blob.ParkingOf(a.tx, a.boundary, fmt.Sprint("site/", a.term, "/", int64(i.Stamp())))
}

func (a *applier) apply(i *item, replica partition.Replica) (err error) {
	// A delete raises the primary's version when it begins. Front-ends here can still look the name up until it ends.
	if _, inCatalog := catalogOf(a.boundary); inCatalog {
		replica.Writes = append(replica.Writes, partition.ReplicaWrite{Kind: partition.PutRow, Row: []byte(catalog.VersionRow)})
	}
	rows := make([]partition.Row, len(replica.Writes))
	for n, w := range replica.Writes { // Spans are borrowed from the rows as they were before any of the writes.
		rows[n] = partition.Row{Value: w.Value, ExpiresAt: w.ExpiresAt, Spans: make([]stream.Span, len(w.Spans))}
		for k, described := range w.Spans {
			if rows[n].Spans[k], err = a.resolve(i, described); err != nil {
				return err
			}
		}
	}
	for n, w := range replica.Writes {
		if err := a.write(w, &rows[n]); err != nil {
			return err
		}
	}
	if i.parked {
		return a.parking(i).Clear()
	}
	return nil
}

func (a *applier) resolve(i *item, s partition.ReplicaSpan) (stream.Span, error) {
	if n := slices.IndexFunc(i.chunks, func(c chunk) bool { return c.index == s.Index }); n >= 0 {
		return i.Spans[n], nil
	}
	if !s.Borrowed || i.whole {
		return a.parking(i).Get(uint64(s.Index))
	}
	lender, err := a.get(s.From)
	if err != nil {
		return stream.Span{}, err
	}
	if uint(s.FromIndex) >= uint(len(lender.Spans)) {
		return stream.Span{}, errUnresolved
	}
	from := lender.Spans[s.FromIndex]
	span := stream.Span{Extent: from.Extent, Offset: from.Offset + s.Offset, Length: s.Length}
	if s.Offset < 0 || span.End() > from.End() {
		return stream.Span{}, errUnresolved
	}
	return span, nil
}

// get returns the zero Row for one that does not exist.
func (a *applier) get(name []byte) (partition.Row, error) {
	if row, written := a.rows[string(name)]; row != nil {
		return *row, nil
	} else if written {
		return partition.Row{}, nil
	}
	row, _, err := a.tx.Get(a.key(name))
	return row, err
}

func (a *applier) write(w partition.ReplicaWrite, row *partition.Row) (err error) {
	switch treatment := treatmentOf(a.key(w.Row)); {
	case treatment == ignored:
	case treatment == raised:
		old, err := a.get(w.Row)
		own, theirs := wire.NewReader(old.Value), wire.NewReader(w.Value)
		a.rows[string(w.Row)] = &partition.Row{Value: wire.AppendUint(nil, max(max(own.Uint(), a.tx.LeastVersion())+1, theirs.Uint()))}
		return err
	case w.Kind == partition.PutRow:
		if a.dropsRules {
			*row, err = withoutRules(a.key(w.Row), *row)
		}
		a.rows[string(w.Row)] = row
	case w.Kind == partition.DeleteRow:
		a.rows[string(w.Row)], a.removed = nil, true
		if service, _ := catalogOf(a.boundary); service == catalog.Containers {
			service.ForgetGuarded(a.tx, string(keys.Tenant(a.boundary)), w.Row)
		}
	default:
		maps.DeleteFunc(a.rows, func(name string, _ *partition.Row) bool { return string(w.Row) <= name && name < string(w.Value) })
		a.tx.Discard(keys.Interval{Start: a.key(w.Row), End: a.key(w.Value)})
		a.discarded, a.removed = append(a.discarded, keys.Interval{Start: w.Row, End: w.Value}), true
	}
	return err
}

func (a *applier) store(last base.Ticks) {
	for name, row := range a.rows {
		key := a.key([]byte(name))
		if blob.MayHaveSpans(key) { // The collector hears only of spans that a command has read.
			_, _, _ = a.tx.Get(key) // A failure to read fails the command by itself.
		}
		if row == nil {
			a.tx.Delete(key)
		} else {
			a.tx.Put(key, *row)
		}
	}
	mark := partition.Row{Value: wire.AppendInt(wire.AppendUint(nil, uint64(a.term)), int64(last))}
	if a.removed {
		mark.ExpiresAt = a.tx.RunTime().Add(2 * markLife).Truncate(markLife) // Many share one scan of the collector's.
	}
	a.tx.Put(markKey(a.boundary), mark)
}

// parseMark returns zeros for a row that does not exist.
func parseMark(mark partition.Row) (term uint32, stamp base.Ticks) {
	r := wire.NewReader(mark.Value)
	return uint32(r.Uint()), base.Ticks(r.Int())
}

// ExpireMark deletes a mark that no repeat can need, and otherwise gives it another life.
func ExpireMark(tx partition.Tx, key []byte) error {
	tx.Lock(keys.Boundary(key))
	mark, found, err := tx.Get(key)
	if !found {
		return err
	}
	account := string(keys.Tenant(keys.Boundary(key)))
	if term, stamp := parseMark(mark); term == tx.SiteRole(account).Term && stamp >= syncedBelow.Get(tx.MinVersions(), linkName(account, term)) {
		mark.ExpiresAt = tx.RunTime().Add(2 * markLife).Truncate(markLife)
		tx.Put(key, mark)
	} else {
		tx.Delete(key)
	}
	return nil
}
