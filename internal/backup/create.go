package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	copiesPerNode = 2

	// A worker that moves a file more slowly than this, after a start, is taken to have stalled.
	slowestBytesPerSecond, fileTimeout = 256 << 10, time.Minute

	entriesPerPage = 1000
)

// Cluster is what a backup is made from, or restored into.
type Cluster struct {
	Workers
	Leader    rpc.Caller
	Accounts  account.Registry
	Frontends []rpc.Caller
	Build     string

	Coordinators []string // Their addresses.

	LearnFormat func(context.Context) // If not nil, it brings the endpoint's format up to date.
}

// Report describes a backup that has been made.
type Report struct {
	ID              ID    `json:"id"`
	Bytes           int64 `json:"bytes"`            // All that it needs.
	BytesCopied     int64 `json:"bytes_copied"`     // What no earlier backup had.
	CompactionBytes int64 `json:"compaction_bytes"` // The part of that which is rows that compaction has rewritten.
}

// Create makes a backup. It holds all that was acknowledged before the call, unless that was changed during it.
func Create(ctx context.Context, c Cluster, a *Archive) (Report, error) {
	if err := a.raiseVersion(ctx); err != nil {
		return Report{}, err
	}
	c.Progress.begin("taking snapshots", 0)
	narrowPin, endPin, err := pin(ctx, c.Leader)
	if err != nil {
		return Report{}, err
	}
	defer endPin()
	m := &manifest{Build: c.Build}
	var present account.Snapshot
	if m.Origin, present, err = c.identify(ctx); err != nil {
		return Report{}, err
	}
	m.Began = present.AsOf().UnixNano()
	var report Report
	if report.ID, err = a.newID(ctx, time.Unix(0, m.Began)); err != nil {
		return Report{}, err
	}
	if m.Lineage, err = c.lineageIn(ctx, a, report.ID); err != nil {
		return Report{}, err
	}
	s, err := c.captureInOneFormat(ctx, present, m)
	if err == nil {
		err = c.leaveOutPartial(ctx, present, m)
	}
	if err == nil {
		err = c.noteDatesOfOtherSites(ctx, m)
	}
	if err != nil {
		return Report{}, err
	}
	narrowPin()
	if err := a.propose(ctx, report.ID, m, s); err != nil {
		return report, err
	}
	if err := c.copyNew(ctx, a, s, filesOf(m.Ranges), &report); err != nil {
		return report, err
	}
	if err := a.complete(ctx, report.ID, m); err != nil || len(m.Crossed) == 0 {
		return report, err
	}
	return report, fmt.Errorf("backup %s has been written, but %s; make another later", report.ID, m.doubt(Selection{}))
}

// captureInOneFormat starts again if an upgrade is finalized meanwhile, since the format decides what a backup must hold.
func (c Cluster) captureInOneFormat(ctx context.Context, present account.Snapshot, m *manifest) (s *survey, err error) {
	for version := c.currentFormat(ctx); s == nil || version != m.Format; version = c.currentFormat(ctx) {
		m.Format, m.Crossed, m.Flaws = version, nil, nil
		if s, err = c.captureWithEvents(ctx, present, m); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// capture takes the snapshots, and reads the names into m. It returns the accounts whose renames it could not keep from crossing them.
func (c Cluster) capture(ctx context.Context, s *survey, m *manifest) (crossed []string, err error) {
	before, err := s.readMoves(ctx, s.gaps)
	if err != nil {
		return nil, err
	}
	var earlier manifest
	if err := persist(ctx, func(ctx context.Context) error { return c.readNames(ctx, &earlier) }); err != nil {
		return nil, err
	}
	if err := s.take(ctx); err != nil {
		return nil, err
	}
	// A name counts only if it was there both before the snapshots and after them. One that was deleted
	// meanwhile may have lost rows, and a restore may still have been loading one that has appeared.
	if err := persist(ctx, func(ctx context.Context) error { return c.readNames(ctx, m) }); err != nil {
		return nil, err
	}
	var accounts []string
	for _, a := range m.Accounts {
		accounts = append(accounts, a.Account.Name)
	}
	crossed, err = c.crossedAmong(ctx, s, accounts, before, &earlier, m)
	m.keepNamesOf(&earlier)
	return crossed, err
}

// newID returns one that sorts after all that the place has, even if the clocks were ahead when those were made.
func (a *Archive) newID(ctx context.Context, began time.Time) (ID, error) {
	all, err := a.listings(ctx)
	for _, l := range all {
		if least := l.ID.time().Add(time.Millisecond); least.After(began) {
			began = least
		}
	}
	return ID(began.UTC().Format(idTimeLayout) + "-" + rand.Text()[:4]), err
}

// identify returns which cluster this is, and its accounts, which come with its time.
func (c Cluster) identify(ctx context.Context) (o origin, accounts account.Snapshot, err error) {
	o.Coordinators = c.Coordinators
	err = persist(ctx, func(ctx context.Context) (err error) {
		var loadErr error
		accounts, loadErr = account.Load(ctx, c.Accounts.Executor, account.Snapshot{})
		o.Incarnation, err = coordinator.Incarnation.Call(ctx, c.Leader, rpc.None{})
		return errors.Join(loadErr, err)
	})
	return o, accounts, err
}

func (c Cluster) readNames(ctx context.Context, m *manifest) error {
	accounts, err := account.Load(ctx, c.Accounts.Executor, account.Snapshot{})
	if err != nil {
		return err
	}
	m.Accounts, m.Ended, m.Offset = nil, accounts.AsOf().UnixNano(), calendarOffset(accounts)
	known := accounts.Accounts(account.Union(c.Accounts.Configured, account.AskConfigured(ctx, c.Frontends)))
	strays, err := c.Accounts.Strays(ctx, known)
	for _, a := range slices.Concat(known, strays) {
		state := accountState{Account: a.WithoutKeys()}
		state.noteTimes(accounts)
		if err == nil {
			err = c.readContainers(ctx, &state)
		}
		if err == nil {
			state.Tables, err = c.listNames(ctx, catalog.Tables, a.Name)
		}
		m.Accounts = append(m.Accounts, state)
	}
	return err
}

func (c Cluster) readContainers(ctx context.Context, into *accountState) (err error) {
	if into.version, err = catalog.New(catalog.Containers, c.Accounts.Executor).Version(ctx, into.Account.Name); err == nil {
		into.Containers, err = c.listNames(ctx, catalog.Containers, into.Account.Name)
	}
	return err
}

func (c Cluster) listNames(ctx context.Context, service catalog.Service, account string) (entries []catalog.Entry, err error) {
	names := catalog.New(service, c.Accounts.Executor)
	for from, more := "", true; more && err == nil; more = from != "" {
		var page []catalog.Entry
		page, from, err = names.ListEachGeneration(ctx, account, from, entriesPerPage)
		entries = append(entries, page...)
	}
	return latestOfEach(entries), err
}

// latestOfEach keeps the last reading of each generation.
func latestOfEach(entries []catalog.Entry) (latest []catalog.Entry) {
	type generation struct {
		name   string
		number uint64
	}
	seen := map[generation]bool{}
	for _, e := range slices.Backward(entries) {
		if g := (generation{e.Name, e.Generation}); !seen[g] {
			seen[g], latest = true, append(latest, e)
		}
	}
	slices.Reverse(latest)
	return latest
}

// keepNamesOf drops the tables and containers that earlier lacks.
func (m *manifest) keepNamesOf(earlier *manifest) {
	had := map[string]bool{}
	for _, a := range earlier.Accounts {
		for service, entries := range a.catalogs() {
			for _, e := range *entries {
				had[string(service.Prefix(a.Account.Name, e.Name, e.Generation))] = true
			}
		}
	}
	for i, a := range m.Accounts {
		for service, entries := range m.Accounts[i].catalogs() {
			*entries = slices.DeleteFunc(*entries, func(e catalog.Entry) bool { return !had[string(service.Prefix(a.Account.Name, e.Name, e.Generation))] })
		}
	}
}

func (s *accountState) catalogs() map[catalog.Service]*[]catalog.Entry {
	return map[catalog.Service]*[]catalog.Entry{catalog.Containers: &s.Containers, catalog.Tables: &s.Tables}
}

// propose writes the manifest, which keeps the files that the backup shares from being pruned.
// If a manifest that named them has gone meanwhile, they may be about to go too, and it starts again.
func (a *Archive) propose(ctx context.Context, id ID, m *manifest, s *survey) error {
	for {
		copied, sources, err := a.copiesOf(ctx, m.Origin, id)
		if err != nil {
			return err
		}
		m.Ranges = s.ranges(id, copied)
		if err := a.writeManifest(ctx, listing{ID: id}, m); err != nil {
			return err
		}
		remaining, err := a.listings(ctx)
		if err != nil || !slices.ContainsFunc(sources, func(l listing) bool { return !slices.Contains(remaining, l) }) {
			return err
		}
	}
}

// copiesOf returns the files of a cluster's extents that other manifests name, and those manifests. A pending
// one counts only for what it has copied itself: it may have named the rest after a prune had chosen them.
func (a *Archive) copiesOf(ctx context.Context, cluster origin, except ID) (copied map[stream.ExtentID]extentFile, sources []listing, err error) {
	all, listErr := a.listings(ctx)
	sizes, err := a.place.List(ctx, extentFolder)
	if err := errors.Join(listErr, err); err != nil {
		return nil, nil, err
	}
	copied = map[stream.ExtentID]extentFile{}
	for _, l := range slices.Backward(all) {
		m, err := a.readManifest(ctx, l)
		if err != nil && !l.Pending {
			break // It may have overtaken an older one, whose files a prune has then chosen.
		}
		if err != nil || l.ID == except || !m.Origin.is(cluster) {
			continue // At worst, something is copied again.
		}
		for _, f := range filesOf(m.Ranges) {
			if sizes[f.name()] == storedBytes(f.Length) && (!l.Pending || f.CopiedBy == l.ID) {
				copied[f.ID] = f
			}
		}
		sources = append(sources, l)
		if !l.Pending {
			break // What the older ones have besides, the cluster has deleted.
		}
	}
	return copied, sources, nil
}

func (s *survey) ranges(id ID, copied map[stream.ExtentID]extentFile) (ranges []rangeState) {
	for _, p := range s.pieces {
		r := rangeState{Bounds: p.Bounds, Root: p.Root}
		for _, extent := range p.Extents {
			f := extentFile{ID: extent, Length: s.extents[extent].Length, Stamp: s.extents[extent].Stamp, CopiedBy: id}
			if copied[extent].Length == f.Length && copied[extent].Stamp == f.Stamp {
				f = copied[extent]
			}
			if f.Length > 0 {
				r.Extents = append(r.Extents, f)
			}
		}
		ranges = append(ranges, r)
	}
	return ranges
}

func (c Cluster) copyNew(ctx context.Context, a *Archive, s *survey, files []extentFile, report *Report) error {
	var tasks []*task
	compacted := s.compacted()
	for _, f := range files {
		report.Bytes += f.Length
		if f.CopiedBy != report.ID {
			continue
		}
		report.BytesCopied += f.Length
		if compacted[f.ID] {
			report.CompactionBytes += f.Length
		}
		tasks = append(tasks, c.fileTask(copyExtent, a, f))
		tasks[len(tasks)-1].near = s.extents[f.ID].Replicas
	}
	c.Progress.begin("copying", report.BytesCopied)
	return c.share(ctx, a, copiesPerNode, tasks)
}

func (ws Workers) fileTask(procedure rpc.Procedure[fileRequest, rpc.None], a *Archive, f extentFile) *task {
	return &task{run: func(ctx context.Context, worker rpc.Caller) error {
		ctx, cancel := context.WithTimeout(ctx, fileTimeout+time.Duration(f.Length/slowestBytesPerSecond)*time.Second)
		defer cancel()
		_, err := procedure.Call(ctx, worker, fileRequest{a.access(), f})
		if err == nil {
			ws.Progress.done.Add(f.Length)
		}
		return err
	}}
}

// complete marks the backup. If a prune has removed its manifest, that does not bring it back.
func (a *Archive) complete(ctx context.Context, id ID, m *manifest) error {
	if _, err := Open(ctx, a.place, a.secret); err != nil { // Two first backups may have raced, with different keys.
		return err
	}
	if err := a.checkPresent(ctx, filesOf(m.Ranges)); err != nil {
		return err
	}
	if err := a.writeMark(ctx, id); err != nil {
		return err
	}
	all, err := a.listings(ctx)
	if err != nil { // The mark stays, since a prune may have kept this backup in place of all others.
		return fmt.Errorf("backup %s has been written, but may have been pruned meanwhile, so verify it: %w", id, err)
	}
	if !slices.ContainsFunc(all, func(l listing) bool { return l.ID == id }) {
		return errors.Join(fmt.Errorf("backup %s was pruned while it was being made", id), a.place.Remove(ctx, listing{ID: id}.markName()))
	}
	return nil
}

func (a *Archive) writeManifest(ctx context.Context, l listing, m *manifest) error {
	encoded := m.encode()
	return a.write(ctx, l.name(), int64(len(encoded)), bytes.NewReader(encoded))
}
