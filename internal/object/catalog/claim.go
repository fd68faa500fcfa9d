package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// While an import fills a name, each partition key in it belongs either to the import or to clients. A client takes a key
// before its first write there, and an import gives up a prefix when it has finished with it. Either raises the minimum
// version in the name's ranges. So an owner refuses any write of the import's that could undo a client's, however long it has stalled.

// Once clients have taken more than this, they have all of the name.
const maxTakenKeys, maxTakenBytes = 256, 32 << 10

// ImportClaim says which of a name's partition keys an import may write. Keys and prefixes are escaped, and lack the Place's Prefix.
type ImportClaim struct {
	ID      uint64 `cbor:"ID"`      // Unlike the generation, a restore keeps it.
	Settled int64  `cbor:"Settled"` // The entry's Modified, in Unix nanoseconds, unless a client has changed its settings.

	Finished  []string `cbor:"Finished"`  // Prefixes that are the clients' for good.
	Taken     []string `cbor:"Taken"`     // Keys to which a client has sent a write.
	AllTaken  bool     `cbor:"AllTaken"`  // There have been too many to list, so every key counts as taken unless it is under Reclaimed.
	Reclaimed []string `cbor:"Reclaimed"` // Prefixes that the import has taken back since then.
	Offered   []Offer  `cbor:"Offered"`
	Checks    []Check  `cbor:"Checks,omitempty"`
}

// Check is a prefix that a final pass is comparing, and where no other pass may write. If one begins
// there, or changes the name's settings, the check is taken out. So what it has compared stays so for as long as it is listed.
type Check struct {
	Prefix string `cbor:"Prefix"`
	Pass   uint64 `cbor:"Pass"`
}

// Offer is a key whose rows keep the import from making it like the source's. The operator has been told
// to change that, so the writes that do so do not take the key. Any other takes it, and ends the offer.
type Offer struct {
	Key      string `cbor:"Key"`
	Remedies Remedy `cbor:"Remedies"`
	ID       uint64 `cbor:"ID"` // It tells the offer from a later one of the same key.
}

// Remedy is a set of kinds of write, with a bit for each that its service defines. The bits are stored.
type Remedy uint8

// append takes nil too.
func (c *ImportClaim) append(b []byte) []byte {
	if c == nil {
		return b
	}
	b = wire.AppendBool(wire.AppendInt(wire.AppendUint(b, c.ID), c.Settled), c.AllTaken)
	for _, list := range [][]string{c.Finished, c.Taken, c.Reclaimed} {
		b = wire.AppendUint(b, uint64(len(list)))
		for _, key := range list {
			b = wire.AppendBytes(b, key)
		}
	}
	b = wire.AppendUint(b, uint64(len(c.Offered)))
	for _, o := range c.Offered {
		b = wire.AppendUint(wire.AppendUint(wire.AppendBytes(b, o.Key), uint64(o.Remedies)), o.ID)
	}
	b = wire.AppendUint(b, uint64(len(c.Checks)))
	for _, k := range c.Checks {
		b = wire.AppendUint(wire.AppendBytes(b, k.Prefix), k.Pass)
	}
	return b
}

func readClaim(r *wire.Reader) *ImportClaim {
	c := &ImportClaim{ID: r.Uint(), Settled: r.Int(), AllTaken: r.Bool()}
	for _, list := range []*[]string{&c.Finished, &c.Taken, &c.Reclaimed} {
		for range r.Count() {
			*list = append(*list, r.Text())
		}
	}
	for range r.Count() {
		c.Offered = append(c.Offered, Offer{r.Text(), Remedy(r.Uint()), r.Uint()})
	}
	for range r.Count() {
		c.Checks = append(c.Checks, Check{r.Text(), r.Uint()})
	}
	return c
}

func (c *ImportClaim) equals(other *ImportClaim) bool {
	return bytes.Equal(c.append(nil), other.append(nil))
}

func isUnder(prefixes []string, key string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (c *ImportClaim) hasFinished(key string) bool { return isUnder(c.Finished, key) }

// tracks reports whether Taken would list the key if a client had written to it.
func (c *ImportClaim) tracks(key string) bool { return !c.AllTaken || isUnder(c.Reclaimed, key) }

func (c *ImportClaim) isTaken(key string) bool {
	return !c.tracks(key) || slices.Contains(c.Taken, key)
}

// offerOf returns the zero Offer if there is none.
func (c *ImportClaim) offerOf(key string) Offer {
	if i := slices.IndexFunc(c.Offered, func(o Offer) bool { return o.Key == key }); i >= 0 {
		return c.Offered[i]
	}
	return Offer{}
}

func (c *ImportClaim) endOffer(key string) {
	c.Offered = slices.DeleteFunc(c.Offered, func(o Offer) bool { return o.Key == key })
}

func (c *ImportClaim) mustBeTaken(key string, write Remedy) bool {
	if c.hasFinished(key) {
		return false
	}
	if o := c.offerOf(key); o != (Offer{}) {
		return o.Remedies&write == 0
	}
	return !c.isTaken(key)
}

func (c *ImportClaim) take(key string) {
	switch c.endOffer(key); {
	case !c.mustBeTaken(key, 0):
	case hasRoom(c.Taken, key):
		c.Taken = append(c.Taken, key)
	default:
		c.Taken, c.AllTaken, c.Reclaimed, c.Offered = nil, true, nil, nil
	}
}

func hasRoom(list []string, key string) bool {
	return len(list) < maxTakenKeys && len(strings.Join(list, ""))+len(key) <= maxTakenBytes
}

func escaped(key string) string { return string(keys.AppendEscaped(nil, key)) }

// Finish gives clients the keys that have a prefix. It and the following methods take keys that are not escaped.
func (c *ImportClaim) Finish(prefix string) {
	if !c.hasFinished(escaped(prefix)) {
		c.Finished = append(c.Finished, escaped(prefix))
	}
}

// EndChecks takes out those that have a key in common with a prefix.
func (c *ImportClaim) EndChecks(prefix string) {
	c.Checks = slices.DeleteFunc(c.Checks, func(k Check) bool {
		return strings.HasPrefix(k.Prefix, escaped(prefix)) || strings.HasPrefix(escaped(prefix), k.Prefix)
	})
}

// BeginCheck leaves a prefix to one pass.
func (c *ImportClaim) BeginCheck(prefix string, pass uint64) {
	c.EndChecks(prefix)
	c.Checks = append(c.Checks, Check{escaped(prefix), pass})
}

// FinishCheck is Finish, unless the pass's check has been taken out. It reports whether the prefix has finished.
func (c *ImportClaim) FinishCheck(prefix string, pass uint64) bool {
	if slices.Contains(c.Checks, Check{escaped(prefix), pass}) {
		c.EndChecks(prefix)
		c.Finish(prefix)
	}
	return c.hasFinished(escaped(prefix))
}

func (c *ImportClaim) isCheckedByAnother(key string, pass uint64) bool {
	return slices.ContainsFunc(c.Checks, func(k Check) bool { return k.Pass != pass && strings.HasPrefix(key, k.Prefix) })
}

// Reclaim gives the import the taken keys that have a prefix.
func (c *ImportClaim) Reclaim(prefix string) {
	c.Taken = slices.DeleteFunc(c.Taken, func(key string) bool { return strings.HasPrefix(key, escaped(prefix)) })
	if prefix == "" {
		c.AllTaken, c.Reclaimed = false, nil
	} else if !c.tracks(escaped(prefix)) {
		c.Reclaimed = append(c.Reclaimed, escaped(prefix))
	}
}

// Offer records an offer, if there is room. It reports whether that still needs ConfirmOffer, because the key is taken.
func (c *ImportClaim) Offer(o Offer) (pending bool) {
	o.Key = escaped(o.Key)
	if !c.tracks(o.Key) || !c.isTaken(o.Key) && c.offerOf(o.Key).Remedies == o.Remedies {
		return false
	}
	c.endOffer(o.Key)
	var others []string
	for _, other := range c.Offered {
		others = append(others, other.Key)
	}
	if !hasRoom(others, o.Key) {
		return false
	}
	c.Offered = append(c.Offered, o)
	return c.isTaken(o.Key)
}

// ConfirmOffer gives the import the key, unless a write has ended the offer. Writes to a taken key leave
// no trace in the claim, so the import must first have read the key's rows again, with the offer in force.
func (c *ImportClaim) ConfirmOffer(o Offer) {
	o.Key = escaped(o.Key)
	if c.offerOf(o.Key) == o {
		c.Taken = slices.DeleteFunc(c.Taken, func(key string) bool { return key == o.Key })
	}
}

// Offers reports whether a key is in Offered.
func (c *ImportClaim) Offers(key string) bool {
	return len(c.Offered) > 0 && c.offerOf(escaped(key)) != Offer{}
}

// EndOffer has every write of a client take the key again.
func (c *ImportClaim) EndOffer(key string) { c.endOffer(escaped(key)) }

// What an import is refused with.
var (
	ErrUnclaimed = &partition.Refusal{Code: "Unclaimed", Detail: "The import has finished, or a client has made the name anew."}
	ErrFinished  = &partition.Refusal{Code: "Finished", Detail: "The import has finished with that key."}
	ErrChecked   = &partition.Refusal{Code: "Checked", Detail: "A final pass is comparing that key."}
	ErrTaken     = &partition.Refusal{Code: "Taken", Detail: "A client has written to that key."}
)

var (
	errClaimChanged = rpc.Errorf(rpc.Stale, "an import's claim has changed")
	errEntryChanged = &partition.Refusal{Code: "EntryChanged"}
)

// ForImport returns a catalog whose places are only those of one claim, and write for one pass of its import.
func (c *Catalog) ForImport(claimID, passID uint64) *Catalog {
	importing := New(c.service, c.executor)
	importing.claimID, importing.passID = claimID, passID
	return importing
}

// ForJob makes a catalog for a background job. Its writes are no client's, so they take no key from an import.
// One to a key that an import still has fails with ErrImporting.
func ForJob(service Service, executor partition.Executor) *Catalog {
	c := New(service, executor)
	c.isJobs = true
	return c
}

// PassedOver is why a job has left something that was due. It need not try again at once, and can go on with the rest.
type PassedOver struct{ Reason error }

func (p PassedOver) Error() string { return p.Reason.Error() }

// ErrImporting refuses a job's write.
var ErrImporting error = PassedOver{errors.New("an import has not finished there")}

func (c *Catalog) checkClaim(claim *ImportClaim) error {
	if c.claimID != 0 && (claim == nil || claim.ID != c.claimID) {
		return ErrUnclaimed
	}
	return nil
}

// Offers reports whether an import has made an Offer of a key's partition.
func (p *Place) Offers(key []byte) bool {
	return p.claim != nil && p.claim.offerOf(p.relative(key)) != Offer{}
}

func (p *Place) relative(key []byte) string { return string(keys.Boundary(key)[len(p.Prefix):]) }

// AdmitWrite comes before each write through the place, for each of its partition keys. Like Execute, it may fail with rpc.Stale.
// The kind of a write that remedies nothing is zero.
func (p *Place) AdmitWrite(ctx context.Context, key []byte, kind Remedy) error {
	if p.claim == nil {
		return nil
	}
	switch relative := p.relative(key); {
	case p.catalog.isJobs && p.claim.mustBeTaken(relative, 0):
		return ErrImporting
	case p.catalog.claimID == 0:
		return p.takeFromImport(partition.WithCaller(ctx, nil), relative, kind)
	case p.claim.hasFinished(relative):
		return ErrFinished
	case p.claim.isTaken(relative):
		return ErrTaken
	case p.claim.isCheckedByAnother(relative, p.catalog.passID):
		return ErrChecked
	}
	return nil
}

func (p *Place) takeFromImport(ctx context.Context, key string, kind Remedy) (err error) {
	c := p.catalog
	if p.claim.mustBeTaken(key, kind) {
		_, err = c.RunAndEnforce(ctx, p.account, p.Name, take, append([]byte{byte(kind)}, key...))
		c.forget(p.account, p.Name)
		err = cmp.Or(err, error(errClaimChanged))
	} else if !p.claimInForce.Load() { // Whoever changed it may have been interrupted.
		err = FinishRevocation(ctx, c.executor, c.service.RulesScope(p.account, p.Name))
		p.claimInForce.Store(err == nil)
	}
	if _, refused := errors.AsType[*partition.Refusal](err); err == nil || refused || rpc.CodeOf(err) == rpc.Stale {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "an import cannot be kept from undoing the write: %v", err)
}

// The arguments of take are the kind of the write and its key. The sender may not have seen an offer yet.
var take = EntryCommand(0x94, "catalog.take", partition.Deletes, func(_ partition.Tx, e *Entry, args []byte) ([]byte, error) {
	r := wire.NewReader(args)
	kind, key := Remedy(r.Byte()), string(r.Rest())
	if e.Claim != nil && e.Claim.mustBeTaken(key, kind) {
		e.Claim.take(key)
	}
	return nil, r.Err()
})

// Amend has an import edit an entry's Claim, Access and Properties, and puts that in force. It calls edit again
// if the entry has changed meanwhile.
func (c *Catalog) Amend(ctx context.Context, account, name string, edit func(*Entry) error) (Entry, error) {
	for range maxAttempts {
		e, err := c.Get(ctx, account, name)
		if err := cmp.Or(err, c.checkClaim(e.Claim)); err != nil {
			return Entry{}, err
		}
		old := e.append(nil)
		if err := edit(&e); err != nil {
			return Entry{}, err
		}
		if bytes.Equal(old, e.append(nil)) {
			return e, FinishRevocation(ctx, c.executor, c.service.RulesScope(account, name))
		}
		e, err = c.RunAndEnforce(ctx, account, name, swap, e.append(wire.AppendBytes(nil, old)))
		if refusal, refused := errors.AsType[*partition.Refusal](err); !refused || refusal.Code != errEntryChanged.Code {
			return e, err
		}
	}
	return Entry{}, errChurn
}

var swap = EntryCommand(0x95, "catalog.swap", partition.Deletes, func(tx partition.Tx, e *Entry, args []byte) ([]byte, error) {
	r := wire.NewReader(args)
	if !bytes.Equal(r.Bytes(), e.append(nil)) {
		return nil, errEntryChanged
	}
	edited, err := parseEntry(r.Rest())
	if edited.Claim != nil && !bytes.Equal(edited.Access.Append(slices.Clip(edited.Properties)), e.Access.Append(slices.Clip(e.Properties))) {
		e.Access, e.Properties, e.Modified = edited.Access, edited.Properties, tx.Now()
		edited.Claim.Settled, edited.Claim.Checks = e.Modified.UnixNano(), nil
	}
	e.Claim = edited.Claim
	return nil, err
})
