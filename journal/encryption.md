# Encryption at rest

## The problem

A trial of 0.8.0 planted a blob, a row and a message, and found all three, with the account's key, in the clear on every node. A firm's security review stops there.

The design had to hold five things at once: no plaintext on any data disk, a master key that can be replaced under load, a wrong key that harms nothing, backups that need no more than before, and at most 3% of the main job's CPU.

## Where to encrypt

| Option | For | Against |
| --- | --- | --- |
| Below the extent node, as a layer of `disk.FS` | Nothing above changes. A cluster is converted disk by disk. | Each byte is encrypted three times, and again when the journal spills. Segments are overwritten in place, which needs XTS: the standard library has none, and that of `x/crypto` was measured at 18 µs for 4 KiB. Every node needs the master key. |
| In the stream client, with GCM | It notices deliberate changes. | A tag changes the 4,088 bytes of a block, from which spans, the collector and restores compute offsets. |
| **In the stream client, with CTR** | Lengths stay. Checksums cover the ciphertext, so repair, scrubbing and coding need no key. | It does not notice tampering. An offset must never have two contents, which the stream layer already promised. |

Only the last was built.

## Who has which key

The first plan gave the master key to every front-end and partition server. Each writer would draw an extent's key, wrap it, and send it to the manager. Reading the code showed three costs.

- `strake import` and `strake backup` read extents themselves, so the commands would need the key too.
- Turning encryption on, or rotating, would need a round in which 600 nodes all confirm, and a rule for those that are down.
- A node's folder usually shares a disk with its data, so a stolen server would have carried the master key.

A second idea put the wrapped data keys in the membership, which every label has, and marked blocks with a key's number. It needed no record at all. But its counter would be the extent's ID, and a copied or rolled-back cluster uses IDs again: two disks would then share a keystream. A block's header has only 18 spare bits for a salt.

What was built gives the master key to the coordinators alone. Nobody can read or write an extent without its description, and that always comes from the stream manager, so the description carries the key. The key is two AES blocks of the data key over the extent's ID and its random stamp, which the record had already. So an extent's record grows by three bytes, and a rotation rewrites one record.

| It follows that | Because |
| --- | --- |
| no writer can forget | The manager chooses when it allocates, and `Key.Place` is also what gives a block its checksum. |
| no reader gets garbage | Encrypted blocks have their own format, and a reader without the key gets an error. |
| a wrong key harms nothing | Such a coordinator never leads. It still votes, and tries again every 10 s, so putting the file right needs no restart. |
| a rebuild works | The wrapped keys are a record like any other, and so are in the mirror before any extent that needs them. |
| storage nodes, `node add` and the commands need nothing new | They have no key but those of extents. |

The price is that extents' keys cross the network, in the clear under `--no-tls`, where the data and the accounts' keys do too.

## Where the key lies

The key was to lie on no data disk. But a node must run from its folder and the binary alone, and then has its data in that folder. At first the manual only [said so](bugs/key-beside-data.md).

| Option | Why not |
| --- | --- |
| Have `init` write an absolute `data_dir` | Scripts for 0.8.0 expect the data in the folder, and two clusters on one machine would share a directory. |
| Refuse a key on the file system of the data | It stops every machine with one disk, and every cluster that is tried on one machine. |
| Give each coordinator only a share of the key, of which a majority makes the whole | This alone would protect a machine with one disk and no key service. But no coordinator could lead before it had asked the others, and a rotation, a replacement and a rebuild would each need a rule for shares. The folder's other secrets would stay on the disk. It was [built later](key-shares.md), when the rest had proved too little. |
| Move only the key, as a systemd credential | That is a copy made at the start, so a rotation would need a restart. The first account's keys would stay among the data. |
| Have the unit give `--data-dir` | It would silently override an operator's own `data_dir`, and the node would write its access log in `/etc`. |
| Start a relative `data_dir` from `--state-dir` | Built, and undone: it [hid the data](bugs/state-dir-hides-data.md) of nodes that had that setting. |
| **Put the folder in `/etc/strake`, and give `--work-dir`** | Built. `/var/lib/strake/NODE` has the same files as before, less the secrets, so an existing node moves by moving those. |

The price is that `strake certs renew` no longer replaces a packaged coordinator's `issuer.pem`, which has a key and lasts ten years. The chart needed no change, since its key is in a Secret. `strake up` keeps the key in DIR, outside every data directory: it has one directory and is for development.

## Backups

The plan copied ciphertext, and so made a restore need the master key. A firm that loses a site often loses that with it. `ReadStored` now decrypts, and gives the blocks that a plain cluster would hold. The backups' format did not change, and a backup without `--key-file` is in the clear, as it was.

## What it costs

`BenchmarkBlocks`, on a shared core of an AMD EPYC, with the copy and the checksum:

| | Plain | Encrypted |
| --- | --- | --- |
| write 1 KiB | 77 ns | 722 ns |
| read 1 KiB | 116 ns | 644 ns |
| write 64 KiB | 3.8 µs | 17.0 µs |
| read 64 KiB | 4.0 µs | 15.9 µs |

That is about 0.4 µs for each operation, for the key schedule and 1 KiB of garbage, and 0.2 µs for each KiB.

A switch cannot turn encryption off, since an extent keeps its key. So the switch `cipher-thrice` added two more passes that undo each other, each with its own key schedule, and half of its effect is the cost. It ran under `depots` with 512 clients, on three nodes of three cores each, for 70 s.

| Run | CPU a request | With the switch | Placebo | So encryption costs |
| --- | --- | --- | --- | --- |
| 1 | 110 µs | +0.1% ±1.5 | -0.1% ±1.3 | 0.05% |
| 2 | 125 µs | +2.9% ±1.4 | -0.6% ±1.4 | 1.45% |
| on 32 cores, with 2,048 clients, for 45 s | 175 µs | +0.6% ±1.5 | -1.0% | 0.3% |
| the same again | 159 µs | +1.2% ±1.5 | 0.0% | 0.6% |

Their mean is 0.6%, and the figures above predict 1.2 µs, or about 1%. The switch does not see the collection of the garbage. A log could keep its keystream from one batch to the next, and save the key schedule. That would gain about 0.2%, and was left out.

`MoveBlocks` used to give blocks a position without reading them, under the writer's lock. Encrypting must read them, and 4 MiB take a millisecond. So a blob writer now orders its appends by a lock of its own, which its counters do not share.

## Rotation and rewriting

Wrapping the same data keys again would protect nothing: the old wrapping stays in etcd's log and on old disks. So each rotation also adds a data key. `strake encryption rewrite` then moves what lacks the newest, which is also how a plain cluster is encrypted.

A rewrite has to reach extents that nothing would otherwise end: a log's and a blob writer's unused spares, and tables that a compaction keeps as they are.

One more kind was found by seed 9 of the simulation, and by one run in 13 of a test that restarts the leader: an extent whose allocation was never answered. Its owner does not know of it, so it stayed until the range moved, and a rewrite never ended. Now a rewrite has the owner compare its list with the manager's, while none of its allocations or links is under way.

A rebuild with the wrong master key installed the state, and then waited five minutes for a leader. Now it asks the coordinators for their keys first.

A wrong guess: the command first accepted a coordinator that had the new key anywhere in its file. One with the lines in the other order would later have offered the former key as new, and a second rotation would have gone back to it. Now the key must be first everywhere.

## Checks

- Every simulated cluster is encrypted, but for those that begin at format 8. A quarter of the seeds rotate and rewrite amid the faults. Each searches its disks, and the plain ones show that the search finds what it looks for.
- `strake chaos` rotates every 15 s. With seven racks and erasure coding it passed after 10 rotations, and with two sites after 18.
- `test/operations` plants markers, and searches after a removal, a rebuild, and a restore under another key.
- Nine mutations break the cipher, the keys and the rule that a missing key is not damage. Two needed new tests, of a reader's reports and of a manager's lead. Eight were seen to fail their package's tests. The ninth, a backup of ciphertext, is left to the tests of backups, and has not been run against those.

## Attempts to break it

An independent test used Python's SDKs on real processes, once for each row. It stored block, append and page blobs of 20 bytes to 5 MiB, with a snapshot, a copy and an uncommitted block, and rows and a message. It read them back after the steps, and searched every file for a marker. No byte was wrong.

| what was done | what happened |
| --- | --- |
| A cluster of 0.8.0 was upgraded, and encrypted under load while a node was killed. Its backup was continued, and restored elsewhere. | All was read back. The marker stayed only in journals, until the disks were replaced one by one. |
| Two sites rotated and rewrote during the seed, and the primary again with a backlog. They failed over and back. | All was read back at both, and neither had the marker. |
| Coded blobs were rewritten with two of seven nodes down. One came back empty, another was removed, and coding was turned off. | The same. |
| The coordinators were rebuilt while they had only the key from before a rotation. | None led, and the status named the key that was needed. With that key nothing was lost. The command itself was still waiting after 130 s. |
| A forced recovery went back to before a rotation, which was then made again. | A second data key with the number 2 was drawn. The range showed a prefix of its writes, and later ones outlived a rebuild. |
| The directory's key file was missing, another cluster's, or out of date. Three rotations ran at once. | The first two refused a rotation, and the others succeeded. No coordinator lost a key, and the cluster started again each time. |
| Every key file was missing. | `strake up` made no new key, and logged which file each coordinator lacked. |

## Left as it is

The keys at which ranges and tables begin stay in the managers' state. Encrypting the roots would hide those of tables, and not those of ranges.
After an existing cluster has been encrypted, journals keep old bytes in their unused parts, as the file system does in free sectors. Zeroing the first would not mend the second.
