# Splitting the master key

## The problem

`strake init` copied the master key into each coordinator's folder. On a machine with one disk, which usually has a storage node too, that one disk then gave away all its data. [Moving the folder](encryption.md#where-the-key-lies) helps only machines with two disks, and a warning helps nobody.
Three things had to stay true: a new cluster is encrypted with no flag, a node needs only its folder and the binary, and a cluster comes back from a full stop without an operator.

## The options

| Option | Outcome |
| --- | --- |
| Refuse a key on the file system of the data, unless a flag allows it | Every script for machines with one disk would stop, and would then give the flag. |
| Have `coordinator found` put the key in memory only | A power cut would need an operator. |
| Shares, of which any two make the key | Two disks that go back to a vendor over the years would do. |
| **Shares, of which a majority makes the key** | Built. No coordinator leads without a majority anyway. |

## How it is kept small

- The sharing is Shamir's, from Cloudflare's CIRCL, over the scalars of P-384. Its coefficients come from cSHAKE256 of the key. So a share follows from the key and its holder's name, and a replacement or an interrupted command needs no record of an earlier split. A test pins one share, so that no update of the library changes them.
- A share is one more kind of line in the same file. So every source and command takes shares, a whole key may still be put in their place, and joining files recovers the key.
- Calls between nodes do not say who is calling, and no storage node may learn the key. So each share carries a key that is derived from the master key, under which answers are sealed with AES-GCM.
- A coordinator that has the whole key answers with that. So one running coordinator is enough for another to start, and folders with shares can be mixed with those of 0.9.0.
- The key is gathered when a coordinator catches up, and not when it takes over, so a failover waits for nothing.

## What it costs

- One coordinator's folder is no longer a copy of the key. If `DIR/master.key` and most coordinators' folders are lost together, the data is lost, where one folder used to be enough.
- A coordinator that gets too few shares within 5 s tries again after 10 s.
- A replacement has the share of its predecessor, so stolen shares add up until the key is replaced.
- Whoever has one folder and can reach the running coordinators can get the key. That folder's certificate already gave them the cluster.

## Tests

`internal/stream/keyring` tries every subset of three and of five shares, every damaged byte, and gathering in virtual time. `TestAnyMajorityOfTheCoordinatorsHasTheMasterKeyAndNoFolderDoes` founds a cluster with three of five, and recovers it from one survivor and two replacements. `TestSharesAreReplacedThoughEveryNodeStopsAtEachStep` stops every node between the steps of a rotation.
