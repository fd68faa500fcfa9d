package blob

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const (
	// departureLife is how long a departure stays before the collector asks whether any rename still needs it.
	departureLife = 24 * time.Hour

	// One reading of the renames' records serves the departures that fall due for so long afterwards. It is given up after renameReadingTime.
	renameReadingLife, renameReadingTime = time.Minute, time.Second
)

// A departure says that a copy which a directory's rename had made has gone. It stays for as long as an earlier rename
// of its account is unfinished. Its row has no fields until the collector renews it.
type departure struct {
	at Ticks // In run time.

	// unneeded says that the last look found no such rename. It takes two, since a reading may be old, or miss a record that replaces another.
	unneeded bool
}

func (d *departure) code(c *codec) {
	if !c.decoding || c.in.Len() > 1 { // The row's empty list of pieces follows.
		number(c, &d.at)
		c.flag(&d.unneeded)
	}
}

// noteDeparture is for a blob that is being deleted or replaced. Only in a directory's rename is a delivery a digest alone.
func (b *rows) noteDeparture(h *head) {
	if h != nil && len(h.Origin.Delivery) == sha256.Size {
		b.put(b.key(departureRow), &none{}, nil, departureLife)
	}
}

// loadDeparture returns the zero value if the name has none.
func (b *rowStore) loadDeparture() (d departure, _ error) {
	row, found, err := b.tx.Get(b.key(departureRow))
	if found {
		d.at = TicksOf(row.ExpiresAt.Add(-departureLife))
		_, err = parseRow(row, &d)
	}
	return d, err
}

// IsDeparture reports whether one of a blob's rows is left to Departures.Expire.
func IsDeparture(key []byte) bool {
	_, name := keys.Split(key)
	return name[0] == departureRow
}

// Departures removes those of a server's ranges. It is safe for concurrent use.
type Departures struct {
	Renames RenameLog

	// MayResume reports whether a linked account's other site may still have a rename to finish, if it is promoted.
	// It may say no only if this site keeps no record for it now, and it has heard all that was written before a calendar time.
	MayResume func(ctx context.Context, account string, term uint32, heard time.Time) bool

	mu       sync.Mutex
	readAt   time.Time
	earliest map[string]Ticks // The least BeganAtDestination of each account's renames. It is nil if the last reading failed.
	resumes  map[string]bool  // What MayResume has said since then.
}

// Expire renews or removes a departure that is due.
func (s *Departures) Expire(tx partition.Tx, key []byte) error {
	account := string(keys.Tenant(key))
	earliest, resumes := s.readRenames(tx), s.askOtherSite(tx, account) // These come first, so that no client's write waits for them.
	b, _, err := lockIfDue(tx, key)
	if b == nil {
		return err
	}
	d, err := b.loadDeparture()
	began, found := earliest[account]
	switch needed := earliest == nil || found && began < d.at || resumes; {
	case err != nil:
	case d.unneeded && !needed:
		b.delete(key)
	default:
		b.put(key, &departure{d.at, !needed}, nil, departureLife)
	}
	return err
}

func (s *Departures) readRenames(tx partition.Tx) map[string]Ticks {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) < renameReadingLife {
		return s.earliest
	}
	ctx, cancel := context.WithTimeout(tx.Context(), renameReadingTime)
	defer cancel()
	records, err := s.Renames.All(ctx)
	s.readAt, s.earliest, s.resumes = time.Now(), nil, map[string]bool{}
	if err == nil {
		s.earliest = map[string]Ticks{}
	}
	for _, r := range records {
		if began, found := s.earliest[r.Account]; !found || r.BeganAtDestination() < began {
			s.earliest[r.Account] = r.BeganAtDestination()
		}
	}
	return s.earliest
}

// askOtherSite follows readRenames. By the second of two looks, that site must have heard all that the first saw.
func (s *Departures) askOtherSite(tx partition.Tx, account string) bool {
	siteRole := tx.SiteRole(account)
	if siteRole.Role == partition.Alone {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	resumes, asked := s.resumes[account]
	if !asked {
		ctx, cancel := context.WithTimeout(tx.Context(), renameReadingTime)
		defer cancel()
		present, _ := tx.Present()
		resumes = s.MayResume(ctx, account, siteRole.Term, present.Add(-departureLife/2))
	}
	s.resumes[account] = resumes
	return resumes
}
