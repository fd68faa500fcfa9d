package datalake

import (
	"bytes"
	"encoding/base64"
	"errors"
	"math/big"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition/keys"
)

// A directory has two places in a listing: that of its mark, a, and that of the names beneath it, a/. Others, such as a.csv, lie
// between them, and either may come or go between two pages. The directory is shown at the first place where it is found.
// It is pending while the listing lies between the two, and a continuation says which pending directories have been shown.

// listedPathBytes is about what a listedPath takes, with its JSON, besides its name.
const listedPathBytes = 768

// listPage is one page of a directory's listing.
type listPage struct {
	*call
	blob.Listing
	paths []listedPath
	shown map[string]bool // The directories on this page, and the pending ones that were on earlier pages.
	size  int             // Of the page in memory.
}

// pendingAt returns the names that would be pending at a place, if they were directories.
func (p *listPage) pendingAt(place []byte) (names []string) {
	name := string(keys.Unescape(keys.Boundary(place)))
	if !strings.HasPrefix(name, p.Prefix) {
		return nil
	}
	for i := len(p.Prefix); i < len(name); i++ {
		if name[i] <= '/' && i > len(p.Prefix) {
			names = append(names, name[:i])
		}
		if name[i] == '/' && p.Delimiter != "" {
			break
		}
	}
	return names
}

// nextContinuation is a place, the separator, and a number with a bit for the length of each pending name that has been shown.
func (p *listPage) nextContinuation() string {
	var lengths big.Int
	for _, name := range p.pendingAt(p.From) {
		if p.shown[name] {
			lengths.SetBit(&lengths, len(name), 1)
		}
	}
	return base64.RawURLEncoding.EncodeToString(p.From) + lockSeparator + lengths.Text(16)
}

// recallShown reverses nextContinuation. A listing that starts at a name, or that an earlier release has begun, goes by the marks that exist.
func (p *listPage) recallShown(continuation string) error {
	_, number, found := strings.Cut(continuation, lockSeparator)
	if !found {
		marked, err := p.lookUpMarks(p.pendingAt(p.From))
		for _, path := range marked {
			p.shown[path.Name] = true
		}
		return err
	}
	lengths, ok := new(big.Int).SetString(number, 16)
	if !ok {
		return rest.InvalidQuery("continuation", continuation)
	}
	for _, name := range p.pendingAt(p.From) {
		p.shown[name] = lengths.Bit(len(name)) == 1
	}
	return nil
}

// lookUpMarks returns those of some names that have a directory's blob.
func (p *listPage) lookUpMarks(names []string) (marked []listedPath, _ error) {
	var paths []blob.Ref
	for _, name := range names {
		paths = append(paths, blob.Ref{Container: p.path.Container, Name: name})
	}
	var mu sync.Mutex
	err := inParallel(p.life.Context(), paths, func(path blob.Ref) error {
		status, err := path.Stat(p.life.Context(), 0, blob.Conditions{})
		if err == nil && kindOf(&status.Properties) == directory {
			mu.Lock()
			defer mu.Unlock()
			marked = append(marked, describePath(path.Name, directory, &status.Properties))
		}
		return unlessMissing(err)
	})
	return marked, err
}

// fill goes on with the listing until it is done, the page is full or its time is up.
func (p *listPage) fill() (err error) {
	began, start := time.Now(), p.From
	for progress := blob.Paused; progress == blob.Paused && err == nil && time.Since(began) < workTime; {
		progress, err = p.step()
		if err == nil && p.r.Cover(p.size) != nil || p.size > 0 && errors.Is(err, admission.ErrOverloaded) {
			err = nil // There is no memory for more, and the client will ask for the rest.
			break
		}
	}
	if !p.inEmptySegment() {
		p.EndPage(start)
	}
	return err
}

// step adds what one command finds, or nothing if it fails. A pending directory beneath which that has found nothing
// may have been marked since the listing passed its name. That is then added instead, and the command is sent again.
func (p *listPage) step() (blob.Progress, error) {
	next := p.Listing
	found, progress, err := p.listOnce(&next)
	if err != nil {
		return 0, err
	}
	stillPending := p.pendingAt(next.From)
	marked, err := p.lookUpMarks(slices.DeleteFunc(p.pendingAt(p.From), func(name string) bool {
		return p.Delimiter == "" || p.shown[name] || slices.Contains(stillPending, name) ||
			slices.ContainsFunc(found, func(path listedPath) bool { return path.Name == name })
	}))
	switch {
	case err != nil:
		return 0, err
	case len(marked) > 0 && p.Limit == 0:
		return blob.Full, nil
	case len(marked) > 0:
		p.add(marked[0])
		return blob.Paused, nil
	}
	for _, path := range found {
		p.add(path)
	}
	next.Prefix, next.Delimiter, next.Limit = p.Prefix, p.Delimiter, p.Limit
	p.Listing = next
	if progress == blob.Full && p.Limit > 0 { // Some of its entries had been shown already.
		progress = blob.Paused
	}
	return progress, nil
}

func (p *listPage) add(path listedPath) {
	if path.IsDirectory != "" && p.shown[path.Name] {
		return
	} else if path.IsDirectory != "" {
		p.shown[path.Name] = true
	}
	p.paths, p.size, p.Limit = append(p.paths, path), p.size+listedPathBytes+3*len(rest.SpellName(path.Name)), p.Limit-1
}

// inEmptySegment reports whether the listing has reached names such as a//b, which only the Blob API makes. Their
// directory has no name by which it could be listed, so the files beneath it are shown in this one, by their whole names.
func (p *listPage) inEmptySegment() bool {
	return p.Delimiter != "" && bytes.HasPrefix(p.From, p.emptySegment().Start)
}

func (p *listPage) emptySegment() keys.Interval {
	return keys.Prefixed(keys.AppendEscaped(nil, p.Prefix+"/"))
}

// listOnce sends one command, and moves l.From on.
func (p *listPage) listOnce(l *blob.Listing) (found []listedPath, _ blob.Progress, _ error) {
	within, reached := p.inEmptySegment(), false
	if within {
		l.Prefix, l.Delimiter = l.Prefix+"/", ""
	}
	now := blob.TicksOf(p.blobs.Auth.Now())
	progress, err := p.path.Container.List(p.life.Context(), l, func(e *blob.Entry) {
		name := strings.TrimRight(string(e.Name), "/")
		is, beneath := kindOf(&e.Properties), len(name) < len(e.Name)
		switch {
		case reached, within && (beneath || is == directory):
		case beneath && len(name) <= len(p.Prefix):
			reached = e.IsPrefix
		case beneath:
			found = append(found, describePath(name, directory, &blob.Properties{Created: now, Modified: now}))
		default:
			found = append(found, describePath(name, is, &e.Properties))
		}
	})
	if reached {
		l.From, progress = p.emptySegment().Start, blob.Paused
	} else if within && progress == blob.Done {
		l.From, progress = p.emptySegment().End, blob.Paused
	}
	return found, progress, err
}
