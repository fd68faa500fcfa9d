// Package backup copies a serving cluster to a place, and fills a cluster from there.
//
// A backup is a snapshot of each range, and copies of the sealed extents that the snapshots need.
// Extents never change, so a backup shares the copies that earlier ones made. A restore reads the
// snapshots' rows and writes them as a client would, so the two clusters need have nothing in common.
// The command that the operator runs decides everything, and the nodes only move bytes.
//
// Invariants:
//  1. A backup is complete only once every file that its manifest names is durable.
//  2. A file that no manifest names, complete or pending, is never named again. So pruning needs
//     no lock, and does no harm however long it is stalled.
//  3. Every byte that is read from a place has been authenticated, with its file's name and its offset.
//  4. A restore changes nothing until it has read all that it needs, and no table or container is
//     visible until it is whole.
package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	manifestFolder, extentFolder = "manifests", "extents"
	pendingSuffix                = ".pending"
)

// ID names a backup. IDs sort by the time at which their backups began.
type ID string

const idTimeLayout = "20060102T150405.000Z"

// manifest describes a backup.
type manifest struct {
	Cluster  uint64 // Its founding, within which extent IDs are unique.
	Build    string
	Began    int64 // The cluster's time, in Unix nanoseconds.
	Ended    int64 // No row has a later time.
	Accounts []accountState
	Ranges   []rangeState // They cover the key space, in order.
}

type accountState struct {
	Account            account.Account
	Containers, Tables []catalog.Entry
}

// rangeState is the part of a range's snapshot that lies within Bounds.
type rangeState struct {
	Bounds  keys.Interval
	Root    []byte
	Extents []extentFile
}

// extentFile is the copy of an extent.
type extentFile struct {
	_        struct{} `cbor:",toarray"`
	ID       stream.ExtentID
	Length   int64
	CopiedBy ID
}

func (f extentFile) name() string { return fmt.Sprintf("%s/%s/%d", extentFolder, f.CopiedBy, f.ID) }

// filesOf returns each of the ranges' files once.
func filesOf(ranges []rangeState) []extentFile {
	files := map[extentFile]bool{}
	for _, r := range ranges {
		for _, f := range r.Extents {
			files[f] = true
		}
	}
	return slices.Collect(maps.Keys(files))
}

func totalBytes(files []extentFile) (total int64) {
	for _, f := range files {
		total += f.Length
	}
	return total
}

// listing is a manifest's file.
type listing struct {
	ID      ID
	Pending bool // The backup is being made, or was interrupted.
	stored  int64
}

func (l listing) name() string {
	if l.Pending {
		return manifestFolder + "/" + string(l.ID) + pendingSuffix
	}
	return manifestFolder + "/" + string(l.ID)
}

// listings returns the manifests' files, oldest first.
func (a *Archive) listings(ctx context.Context) (found []listing, err error) {
	sizes, err := a.place.List(ctx, manifestFolder)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		id, pending := strings.CutSuffix(strings.TrimPrefix(name, manifestFolder+"/"), pendingSuffix)
		began, random, _ := strings.Cut(id, "-")
		if _, err := time.Parse(idTimeLayout, began); err == nil && !strings.Contains(random, ".") { // Or else it is a temporary file.
			found = append(found, listing{ID(id), pending, sizes[name]})
		}
	}
	return found, err
}

func (a *Archive) readManifest(ctx context.Context, l listing) (*manifest, error) {
	encoded := make([]byte, max(0, plainBytes(l.stored)))
	if err := a.readAt(ctx, l.name(), int64(len(encoded)), encoded, 0); err != nil {
		return nil, err
	}
	m := new(manifest)
	return m, wire.Unmarshal(encoded, m)
}

// find returns a complete backup: the latest, if id is empty.
func (a *Archive) find(ctx context.Context, id ID) (ID, *manifest, error) {
	all, err := a.listings(ctx)
	if err != nil {
		return "", nil, err
	}
	for _, l := range slices.Backward(all) {
		if !l.Pending && (id == "" || id == l.ID) {
			m, err := a.readManifest(ctx, l)
			return l.ID, m, err
		}
	}
	return "", nil, fmt.Errorf("%s has no complete backup %s; strake backup list shows what it has", a.place, id)
}
