package sites_test

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/test/known"
	"strake/test/must"
)

const wrongStep = 10 * time.Minute

// publishAhead has the secondary show a Last Sync Time from both sites' wrong calendars, which only a new log has. It then cuts the link.
func (p *pair) publishAhead() (lastSync time.Time) {
	p.primary.RestartStorage()
	p.secondary.SetClocks(wrongStep)
	p.primary.SetClocks(wrongStep)
	read := func() time.Time {
		executor := p.To.Accounts.Executor
		link := must.Get(account.Load(p.Context(), executor, account.Snapshot{})).LinkOf(p.Account)
		return must.Get(site.LastSync(p.Context(), executor, p.Account, link)).Time()
	}
	p.secondary.Await("a Last Sync Time that is ahead", func() error {
		if at := read(); time.Until(at) < wrongStep/2 {
			return fmt.Errorf("it is %s", at)
		}
		return nil
	})
	p.cut()
	time.Sleep(time.Second)
	return read()
}

func (p *pair) dateOfWrite() (dated time.Time) {
	p.primary.Await("a write", func() error {
		put, err := p.primary.Clients().Blobs.UploadBuffer(p.Context(), "later", "a", nil, nil)
		if err == nil {
			dated = *put.LastModified
		}
		return err
	})
	return dated
}

// recoverBehind has the primary set its calendar back, and lose its logs in a forced recovery. It returns the Last Sync Time, which stays.
func (p *pair) recoverBehind(harmStorage func()) (shown time.Time) {
	p.link()
	recoverFrom := p.primary.FallBehind()
	shown = p.publishAhead()
	p.primary.SetClocks(0)
	harmStorage()
	recoverFrom()
	must.Get(p.primary.Clients().Blobs.CreateContainer(p.Context(), "later", nil))
	return shown
}

func (p *pair) checkWriteIsAfter(shown time.Time) error {
	if dated := p.dateOfWrite(); dated.Before(shown.Truncate(time.Second)) {
		return fmt.Errorf("a write that the secondary lacks is dated %s before its Last Sync Time", shown.Sub(dated))
	}
	return nil
}

func TestAWriteAfterALossIsDatedAfterTheLastSyncTime(t *testing.T) {
	withPair(t, func(p *pair) {
		shown := p.recoverBehind(p.primary.RestartStorage)
		must.Succeed(p, p.checkWriteIsAfter(shown))
		p.primary.RestartStorage()
		must.Succeed(p, p.checkWriteIsAfter(shown))
	})
}

func TestAWriteAfterTheLossOfEveryStorageDiskIsDatedAfterTheLastSyncTime(t *testing.T) {
	withPair(t, func(p *pair) {
		known.Bug(p, "date-bound-lost", p.checkWriteIsAfter(p.recoverBehind(p.primary.EmptyStorage)))
	})
}

func TestALossMisdatesNoWriteWhileTheCalendarIsRight(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		p.primary.FallBehind()()
		must.Get(p.primary.Clients().Blobs.CreateContainer(p.Context(), "later", nil))
		if off := time.Until(p.dateOfWrite()); off.Abs() > 2*time.Second {
			p.Errorf("a write is dated %s from now", off)
		}
	})
}

func TestALossThatTakesNoRowBackMisdatesNoOtherRange(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, c := p.Context(), p.primary
		must.Get(p.From.Accounts.Create(ctx, "unlinked"))
		must.Succeed(p, c.Admin.ScatterAt(ctx, [][]byte{[]byte("unlinked")}))
		p.link()
		p.publishAhead()
		c.SetClocks(0)
		must.Succeed(p, p.put(own(c), "a", scan))
		c.LoseBlobBytes()
		c.ForceSeals()
		c.RestartStorage()
		if off := time.Until(must.Get(site.LatestDate(ctx, p.From.Accounts.Executor, "unlinked"))); off > wrongStep/2 {
			p.Errorf("an account that has no link dates its writes %s ahead", off)
		}
	})
}
