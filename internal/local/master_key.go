package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
)

// makeMasterKey gives a new cluster its key, unless the operator has put one in its directory.
func makeMasterKey(dir string) error {
	path := filepath.Join(dir, node.MasterKeyFile)
	if _, _, err := readMasterKeys(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return node.WriteFile(path, []byte(keyring.NewMasterText()))
}

func readMasterKeys(path string) (text []byte, masters []keyring.Master, err error) {
	if text, err = disk.ReadText(path); err != nil {
		return nil, nil, err
	}
	if masters, err = keyring.ParseMasters(string(text)); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, master := range masters {
		if err := master.CheckWhole(); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return text, masters, nil
}

// splitsMasterKey reports whether coordinators get only shares. Earlier releases read none, strake up has everything in one
// directory, and pods have the key only in memory.
func splitsMasterKey(cluster *admin.Cluster) bool {
	return cluster.Coordinators.Format >= format.V10 && cluster.Account != account.Development().Name && !cluster.Kubernetes
}

// handOutMasterKey puts the directory's master keys, if it has any, or else its shares of them, in the folder of a coordinator
// that takes its keys from there. It drops no key that only the folder has.
func handOutMasterKey(cluster *admin.Cluster, id string) error {
	folder, split := filepath.Join(cluster.Dir, id), splitsMasterKey(cluster)
	config, configErr := node.ReadConfig(filepath.Join(folder, ConfigFile))
	if errors.Is(configErr, fs.ErrNotExist) && split { // The folder has been moved to its machine, and the operator needs a share to send there.
		config, configErr = node.ReadConfig(filepath.Join(cluster.Dir, templateFolder, ConfigFile))
	}
	text, masters, err := readMasterKeys(filepath.Join(cluster.Dir, node.MasterKeyFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(configErr, fs.ErrNotExist) {
		return nil
	} else if err := cmp.Or(err, configErr); err != nil {
		return err
	}
	path := filepath.Join(folder, node.MasterKeyFile)
	if named, _ := config.MasterKey.Path(folder); config.MasterKey != "" && named != path {
		return nil
	}
	if split {
		needed := len(cluster.Coordinators.Members)/2 + 1
		text = fmt.Appendf(nil, "# The share of %s in each master key. It takes those of %d coordinators to make a key.\n", id, needed)
		for _, master := range masters {
			text = append(text, master.ShareFor(id, needed)...)
		}
	}
	own, _ := disk.ReadText(path) // What cannot be read holds no key.
	for line := range strings.Lines(string(own)) {
		if found, err := keyring.ParseMasters(line); err == nil && !slices.Contains(keyring.IDs(masters), found[0].ID) {
			text = fmt.Appendf(nil, "%s\n%s\n", bytes.TrimSpace(text), strings.TrimSpace(line))
		}
	}
	if bytes.Equal(text, own) {
		return nil
	}
	return cmp.Or(os.MkdirAll(folder, 0o700), node.WriteFile(path, text))
}

// masterKeyTimeout outlasts a coordinator's wait for the command that fetches its keys.
const masterKeyTimeout = 40 * time.Second

// UseNewMasterKey takes the leader's newest key if that is not in use, and otherwise adds one. It changes nothing
// in the cluster until every coordinator has shown that it has the key. It reports whether the cluster's directory has it too.
//
// A cluster that does not know all its former keys takes a key for new only if that is listed before the one in use, or if the operator says that it is.
func UseNewMasterKey(ctx context.Context, client *admin.Client, saidToBeNew bool) (inDirectory bool, err error) {
	state, err := stream.DescribeEncryption.Call(ctx, client.Leader, rpc.None{})
	if err != nil {
		return false, err
	}
	client.Coordinators(ctx) // For their memberships.
	described, advice := *client.Cluster, "copy "+node.MasterKeyFile+" to where each gets its key from"
	described.Coordinators = client.Membership.Current()
	if splitsMasterKey(&described) {
		advice = "copy each one's share, " + filepath.Join(described.Dir, "NAME", node.MasterKeyFile) + ", to its folder, or put the key first where its master_key points"
	}
	var id string
	if held, err := stream.ListMasterKeys.CallWithin(ctx, masterKeyTimeout, client.Leader, rpc.None{}); err == nil && held[0] != state.MasterKey {
		id = held[0]
	} else if id, err = addMasterKey(described, state.MasterKey); err != nil {
		return false, fmt.Errorf("the coordinators have no newer master key, and none can be made for them: %w", err)
	}
	var lacking, withoutPresent []string
	for _, member := range client.Membership.Current().Members {
		held, err := stream.ListMasterKeys.CallWithin(ctx, masterKeyTimeout, member.Peer(client.Endpoint), rpc.None{})
		if err != nil {
			lacking = append(lacking, fmt.Sprintf("%s (%v)", member.ID, err))
		} else if held[0] != id { // One that has it further down may take it for a former key.
			lacking = append(lacking, member.ID)
		}
		if err == nil && state.MasterKey != "" && !slices.Contains(held, state.MasterKey) {
			withoutPresent = append(withoutPresent, member.ID)
		}
	}
	switch {
	case len(lacking) > 0:
		err = fmt.Errorf("nothing has changed yet, since the master key %s is not the first on %s; %s, and run this again",
			id, strings.Join(lacking, ", "), advice)
	case len(withoutPresent) > 0 && !state.KnowsFormerKeys && !saidToBeNew:
		err = fmt.Errorf("nothing has changed, since the master key %s may be one that release 0.9.0 has replaced; list it before the one in use, or add --key-is-new if you are sure", id)
	default:
		_, err = stream.UseMasterKey.Call(ctx, client.Leader, id)
		if rpc.CodeOf(err) == rpc.Unknown {
			err = fmt.Errorf("%w; strake encryption status shows whether the master key is now %s", err, id)
		}
	}
	if err != nil && len(withoutPresent) > 0 {
		return false, fmt.Errorf("%w. Do not restart %s meanwhile: the master key in use, %s, is no longer in the source, and only in memory", err, strings.Join(withoutPresent, ", "), state.MasterKey)
	}
	_, masters, _ := readMasterKeys(filepath.Join(client.Cluster.Dir, node.MasterKeyFile)) // It need not exist.
	return slices.Contains(keyring.IDs(masters), id), err
}

// addMasterKey puts a new key first in the directory's file and in its coordinators' folders, unless one is there
// that the cluster has yet to use. It returns that key's ID. InUse is empty if the cluster is not encrypted.
func addMasterKey(cluster admin.Cluster, inUse string) (id string, err error) {
	path := filepath.Join(cluster.Dir, node.MasterKeyFile)
	err = updateWith(&cluster, cluster.Coordinators, func() error {
		text, masters, err := readMasterKeys(path)
		if err != nil && (inUse != "" || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if inUse != "" && !slices.Contains(keyring.IDs(masters), inUse) {
			return fmt.Errorf("%s lacks the master key that is in use, %s", path, inUse)
		}
		if len(masters) == 0 || masters[0].ID == inUse {
			if err := node.WriteFile(path, append([]byte(keyring.NewMasterText()), text...)); err != nil {
				return err
			}
		}
		if _, masters, err = readMasterKeys(path); err != nil {
			return err
		}
		id = masters[0].ID
		for _, member := range cluster.Coordinators.Members {
			err = errors.Join(err, handOutMasterKey(&cluster, member.ID))
		}
		return err
	})
	return id, err
}
