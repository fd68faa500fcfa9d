# state-dir-hides-data: a node with a state directory started on an empty data directory

## How it showed

It was found by an independent test of upgrades. A node of 0.9.0 with `state_dir` and the `data_dir` that `init` writes started on a new, empty directory inside the state directory. A rolling upgrade would have emptied every node.

## Cause

The first fix of [key-beside-data](key-beside-data.md) made a relative `data_dir` start from `state_dir`, which gave an existing setting another meaning. The unit's new `--state-dir` also overrode an operator's own `state_dir`, and a master key inside `data_dir`, which 0.9.0 accepted, stopped its coordinator.

## Fix

`state_dir` means what it did. The new flag `--work-dir` takes the folder's place for all that a node writes, and the unit gives it only to a folder in `/etc/strake`. A folder in `/var/lib/strake` is started exactly as before. A key among the data stops nothing, and `strake status` names it.
Taking whichever directory exists was ruled out, since an emptied or unmounted disk would then choose wrongly.

## Tests

`TestAStateDirectoryMovesNoData`, `TestTheUnitKeepsTheFolderAndTheDataApart` and `TestAMasterKeyAmongTheDataIsReported` in `internal/node`, and `TestTheStatusNamesAMasterKeyOnADataDisk` in `test/operations`.

## What it cost

One more flag. It does not look in `data/state`, where a node with a read-only folder keeps its state, since a new node must start though its data disk hangs. The manual has the operator move that.
