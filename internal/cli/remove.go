package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/internal/stream"
)

// knownKey is an account's key that a removed node could have read.
type knownKey struct {
	Account  string `json:"account"`
	Name     string `json:"name"`
	Replaced bool   `json:"replaced"`
	Remedy   string `json:"remedy,omitempty"` // How to replace one that this cluster cannot replace by itself.
}

const (
	linkSecret = "link-secret"

	remedyAtPrimary = "replace it at the account's primary"
	remedyLinkAgain = "run strake site link again, once both sites have format 8"
)

func removeCommand() *cobra.Command {
	var rotate bool
	cmd := onChosen("remove", "Move all work and data off nodes, and shut them out for good", func(cmd *cobra.Command, c chosen) error {
		if err := remove(cmd.Context(), c); err != nil {
			return err
		}
		// The nodes stay in the description until this is done, so that the command can be run again.
		untold, err := tellOtherSites(cmd.Context(), c.client)
		var keys []knownKey
		if err == nil {
			keys, err = knownKeys(cmd.Context(), c.client, rotate)
		}
		if err != nil {
			return fmt.Errorf("%s is shut out, but the accounts' keys have not all been seen to; run this again: %w", strings.Join(c.ids, ", "), err)
		}
		if err := local.Forget(c.client.Cluster, c.client.Membership.Current()); err != nil {
			return err
		}
		err = show(cmd, map[string]any{"nodes": c.ids, "known_keys": keys, "untold_sites": untold}, func(w io.Writer) {
			fmt.Fprintf(w, "%s: removed, and safe to switch off.\n\n", strings.Join(c.ids, ", "))
			printKnownKeys(w, keys, rotate)
			if len(untold) > 0 {
				fmt.Fprintf(w, "\nNote that %v.\n", untoldError(untold))
			}
		})
		if err == nil && rotate {
			return leftToRotate(keys, untold)
		}
		return err
	})
	cmd.Long = cmd.Short + `.

Every storage node can read every account's keys. They stay valid, so that no client is locked out,
and the command names them. If the node or its disks may be in other hands, give --rotate-keys.`
	cmd.Flags().BoolVar(&rotate, "rotate-keys", false, "also replace both keys of every account, which locks out all clients until they have the new ones")
	return cmd
}

// toShutOut gives the chosen nodes with their keys. It fails if one is unknown, since that node would keep its access.
func (c chosen) toShutOut() (nodes []admin.Node, err error) {
	membership := c.client.Membership.Current()
	for _, id := range c.ids {
		isCoordinator := membership.Index(id) >= 0
		stores := slices.ContainsFunc(c.status.Streams.Nodes, func(n stream.NodeStatus) bool { return n.Node.ID == id && n.Up })
		if isCoordinator && (stores || len(membership.Predecessors(id)) == 0) {
			return nil, fmt.Errorf("%s is also a coordinator, and so cannot be shut out; first give that role to another machine with strake coordinator replace", id)
		}
		if isCoordinator || membership.Removes(id) { // A replacement has revoked the key of the machine before it.
			continue
		}
		key, err := local.KeyToRevoke(c.client.Cluster, membership, id)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, admin.Node{ID: id, Addr: c.status.Node(id).Addr, KeyID: key})
	}
	return nodes, nil
}

// checkRoleStays lets the last node of a role go only if it is down, when nothing is served anyway.
func (c chosen) checkRoleStays(status *admin.Status, role admin.Role, refusal string) error {
	var serves, stays bool
	for _, n := range status.Nodes {
		if slices.Contains(n.Roles, role) && n.State != admin.Down {
			leaves := slices.Contains(c.ids, n.ID)
			// A server with no extents shows as drained while it is being removed.
			mayLeave := n.AdminState == stream.Leaving.String() || role == admin.Partition && n.AdminState == stream.Draining.String()
			serves, stays = serves || leaves, stays || !leaves && !mayLeave && !n.IsRemoved()
		}
	}
	if serves && !stays {
		return errors.New(refusal)
	}
	return nil
}

func (c chosen) checkAFrontendStays(status *admin.Status) error {
	return c.checkRoleStays(status, admin.Frontend, "no front-end would be left to take requests; start or add another first")
}

func (c chosen) checkAServerStays(status *admin.Status) error {
	return c.checkRoleStays(status, admin.Partition, "no partition server would be left to own the ranges; start or add another first")
}

func remove(ctx context.Context, c chosen) error {
	if err := c.checkAFrontendStays(c.status); err != nil {
		return err
	}
	leaving, err := c.toShutOut()
	if err != nil {
		return err
	}
	if err := c.vacate(ctx, stream.Leaving, "replicas", func(n stream.NodeStatus) (int64, bool) { return n.Replicas, n.AdminState == stream.Removed }); err != nil {
		return err
	}
	if err := c.checkOtherRemovals(ctx); err != nil {
		return fmt.Errorf("nobody is shut out yet; run this again later, or strake node undrain: %w", err)
	}
	return c.client.ShutOut(ctx, leaving)
}

func (c chosen) hasFrontend() bool {
	return slices.ContainsFunc(c.ids, func(id string) bool { return slices.Contains(c.status.Node(id).Roles, admin.Frontend) })
}

// checkOtherRemovals counts the nodes that other commands are about to shut out. No manager knows of those that are only front-ends.
func (c chosen) checkOtherRemovals(ctx context.Context) error {
	if !c.hasFrontend() {
		return nil
	}
	earlier, err := c.client.AnnounceRemoval(ctx, c.ids)
	if err != nil {
		return err
	}
	status, err := c.client.Status(ctx)
	if err == nil {
		err = chosen{ids: slices.Concat(c.ids, earlier)}.checkAFrontendStays(status)
		others := slices.DeleteFunc(slices.Clone(earlier), func(id string) bool { return slices.Contains(c.ids, id) || !status.Node(id).IsStorage() })
		if err != nil && len(others) > 0 {
			err = fmt.Errorf("%w, or undrain %s, whose removal has begun", err, strings.Join(others, ", "))
		}
	}
	if err != nil {
		own := slices.DeleteFunc(slices.Clone(c.ids), func(id string) bool { return slices.Contains(earlier, id) })
		return errors.Join(err, c.client.WithdrawRemoval(ctx, own))
	}
	return nil
}

// knownKeys lists every key of every account, and replaces each if it is told to.
func knownKeys(ctx context.Context, client *admin.Client, rotate bool) (keys []knownKey, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	registry, err := client.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	registry.Configured = account.Union(account.AskConfigured(ctx, frontendsOf(client)), registry.Configured)
	all, err := registry.List(ctx)
	if err != nil {
		return nil, err
	}
	for _, a := range all {
		known, err := knownKeysOf(ctx, registry, client.Cluster, a, rotate)
		if err != nil {
			return nil, err
		}
		keys = append(keys, known...)
	}
	return keys, nil
}

func knownKeysOf(ctx context.Context, registry account.Registry, cluster *admin.Cluster, a account.Account, rotate bool) (keys []knownKey, err error) {
	var remedy string
	if a.Link != nil && !a.Link.Site.Role.TakesWrites() {
		rotate, remedy = false, remedyAtPrimary
	}
	for slot, key := range a.Keys {
		if len(key) == 0 && !a.Link.Replicates() { // The other site has a stand-in for an unused key.
			continue
		}
		if rotate {
			if err := replaceKey(ctx, registry, cluster, a.Name, slot, nil); err != nil {
				return nil, err
			}
		}
		keys = append(keys, knownKey{a.Name, account.KeyName(slot), rotate, remedy})
	}
	if len(a.DelegationSecret) > 0 {
		keys = append(keys, knownKey{a.Name, delegationKeys, rotate, remedy})
		if rotate {
			err = registry.RevokeDelegationKeys(ctx, a.Name)
		}
	}
	if a.Link.Replicates() {
		keys = append(keys, knownKey{a.Name, linkSecret, false, remedyLinkAgain})
	}
	return keys, err
}

// tellOtherSites returns the accounts whose other site may still send to the removed nodes.
func tellOtherSites(ctx context.Context, client *admin.Client) (untold []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	registry, err := client.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	return site.Site{Accounts: registry}.TellOfRemoval(ctx, client.Described().Removal)
}

func untoldError(accounts []string) error {
	if len(accounts) == 0 {
		return nil
	}
	return fmt.Errorf("the other site of %s has not heard of the removal, and may send keys and data to the node's address; run strake site link again", strings.Join(accounts, ", "))
}

// leftToRotate fails unless the removed nodes are without any account's keys, and will be sent none.
func leftToRotate(keys []knownKey, untold []string) error {
	var elsewhere []string
	for _, key := range keys {
		if key.Remedy == remedyAtPrimary {
			elsewhere = append(elsewhere, key.Account)
		}
	}
	left := untoldError(untold)
	if len(elsewhere) > 0 {
		left = errors.Join(left, fmt.Errorf("the keys of %s are still valid; replace them at the primary, with strake account rotate", strings.Join(slices.Compact(elsewhere), ", ")))
	}
	if left != nil {
		return fmt.Errorf("the removal is finished, but %w", left)
	}
	return nil
}

func printKnownKeys(w io.Writer, keys []knownKey, replaced bool) {
	if replaced {
		fmt.Fprintln(w, "These keys have been replaced, unless a note follows. strake account keys ACCOUNT shows the new ones.")
	} else {
		fmt.Fprintln(w, "It could read these keys, which are still valid. Wipe its disks, or replace each with strake account rotate ACCOUNT KEY.")
	}
	fmt.Fprintln(w, "\nACCOUNT\tKEY")
	for _, key := range keys {
		if key.Remedy != "" {
			key.Name += " (" + key.Remedy + ")"
		}
		fmt.Fprintf(w, "%s\t%s\n", key.Account, key.Name)
	}
}
