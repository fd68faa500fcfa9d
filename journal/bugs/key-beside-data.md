# key-beside-data: the package kept the master key among the data

## How it showed

It was found by reading. The systemd unit and the command that `strake init` printed ran a node from one folder, which had its configuration, its keys and its `data_dir`. With the data disk mounted at `/var/lib/strake`, as is usual, that disk had the master key, and the first account's keys too.
A coordinator also took a key from inside its `data_dir` without a word.

## Cause

A folder was both what the operator gives a node and what the node writes. `--state-dir` moved some of the second, and left the data.

## Fix

`--work-dir` takes all that a node writes out of its folder. The unit and the printed commands put the folder in `/etc/strake`, and the rest in `/var/lib/strake`. A node that has its `node.toml` in the old place goes on using it, so an upgrade moves no key.
`strake status` names a key that is on a disk of the data. [The options](../encryption.md#where-the-key-lies) say why that is not refused, and [a first form of this fix](state-dir-hides-data.md) broke upgrades.

That left the key on every machine with one disk, and on any that was started with nothing but `--config`. So from format 10 a folder has only [a share of the key](../key-shares.md).

## Tests

`TestAFolderHasOnlySharesOnceEveryNodeCanReadThem` in `internal/local`, and those that the page on shares lists. `TestAMasterKeyAmongTheDataIsReported` and `TestTheUnitKeepsTheFolderAndTheDataApart`, in `internal/node`. `make test-kubernetes` searches every volume for the master keys.

## What is left

A cluster from 0.9.0 has whole keys until its next rotation. A machine with one disk still has the folder's other secrets among its data.
Links are followed to the key and to `data_dir`, but not to a listed disk, which may hang.
