# empty-cluster: coordinators on empty directories founded a second cluster, which took over the real disks

## How it showed

After a power cut the nodes started before their volumes were mounted. The verdict was healthy, and every blob was 404. Once the volumes were
mounted and `node.toml` touched, as the verdict advised, all blobs were erased. With only the coordinators' disks and one node's lost, that node answered 404 for real data.

## Cause

All that said that a cluster had been founded lay in `data_dir`. A running node wrote its founding over any label that appeared there, a coordinator
copied the state of any leader, and a running one marked whatever directory was put in the place of its own.

## Fix

- Each node keeps its founding in `known.json`, beside `node.toml`, as well as in its labels. It refuses a second.
- Coordinators found nothing if one remembers a founding, if a node that has one calls within 2 s, or if every seat may have been replaced. They wait for their disks or a rebuild.
- A coordinator copies no state of another founding, nor compares logs with one. Only a rebuild changes its founding.
- A label is written only over the node's own. A coordinator whose directory is replaced stops, and rejoins with what is there.
- A node waits for a `data_dir` that is [not mounted](empty-mount-point.md).
- A cluster's first range gets no owner until three racks can take writes.

## Tests

`TestEmptyDirectoriesDoNotFoundASecondCluster`, `TestReinstalledCoordinatorsDoNotFoundASecondCluster` and `TestAClusterThatHasNeverBeenWritableServesNothing` in `test/coordinators`;
`founding_test.go` in `internal/node` and in `internal/coordinator/etcd`, and new rows of `TestDecide`.

## Cost

A node must be able to write in its folder. A cluster from `strake init` is founded 2 s later, and serves no read until it has three racks. Emptying every `data_dir` no longer
begins a new cluster: `known.json` must go too, which `strake up` does by itself if no `data_dir` exists. Coordinators' reports have two more fields.

## Tried and failed

Nothing.

## Left

If every coordinator has lost its folder as well as its disk, and no node that remembers is running, they found an empty cluster. Nodes that have lost their folders too, and see none of their disks, join it.
With such nodes in three racks it serves, and takes writes that a rebuild discards. It takes no real disk over. `TestThreeRacksThatHaveForgottenEverythingServeNothing` shows this.
Those machines then hold exactly what they did before the first start, so none can tell. A fix would have every new cluster wait for all its nodes, or for a command.

By reading, Raft's own port does not check the founding. So if two foundings exist, a running coordinator of one that the others cannot reach as they start may later get their entries.
