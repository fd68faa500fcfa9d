package site

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/wire"
)

// tell keeps the two sites' states in step. It needs no range but that of the accounts, and holds up no replication.
func (k *keeper) tell(ctx context.Context) (err error) {
	if err := k.reload(ctx); err != nil {
		return err
	}
	if state := k.link.State(); state.Sends() || state == replication.TakingOver {
		err = k.post(ctx, newMessage(itemsMessage, k.link))
	}
	if k.link.Untold != nil && k.link.Replicates() {
		err = errors.Join(err, k.tellOfRemoval(ctx, *k.link.Untold))
	}
	var parting errgroup.Group // An earlier link's site may have gone for good.
	for _, p := range k.link.Partings {
		parting.Go(func() error { return k.tellOfParting(ctx, p) })
	}
	return errors.Join(err, parting.Wait())
}

func (k *keeper) tellOfRemoval(ctx context.Context, removal replication.Removal) error {
	content := wire.Marshal(removal)
	if err := k.post(ctx, append(newMessage(removalMessage, k.link), content...)); err != nil {
		return err
	}
	return k.change(ctx, func(l *replication.Link) {
		if bytes.Equal(wire.Marshal(l.Untold), content) {
			l.Untold = nil
		}
	})
}

func (k *keeper) tellOfParting(ctx context.Context, p replication.Parting) error {
	ended := replication.Link{Site: partition.SiteRole{Term: p.Term}, Secret: p.Secret, Peers: p.Peers, Authority: p.Authority}
	ended.RevokedKeys = p.RevokedKeys
	answer := k.Courier.post(ctx, ended, wire.AppendBool(newMessage(partingMessage, ended), p.Promoted))
	if answer != nil && !is(answer, ErrSuperseded) && !is(answer, ErrNoSuchLink) {
		return fmt.Errorf("telling it that the link has ended: %w", answer)
	}
	if is(answer, ErrSuperseded) && k.link.Accepts(p.Secret) { // It has been promoted too, and prevails. A site that is Seizing cannot give way yet.
		return k.change(ctx, depose)
	}
	return k.registry().DropParting(ctx, k.name, p)
}
