# Disks that lie, hang, vanish and fill

**Decision.** A block's checksum covers its extent and offset, and a journal batch's covers its segment and offset. A replica is
replaced only for a fault that it shows by itself, never by a vote. Each disk is probed even while idle. Coordinators hold space back,
and an extent node checks free space before each write to a file.

## Pages in the wrong place

One page of a blob's file, copied over a page of another, was served with 200: blocks are 4 KiB, so the stray page was a whole block
with a good checksum. The scrub passed it, repair copied it, and `verify` then outvoted the last good replica.

| option | cost |
| --- | --- |
| Store the extent and offset in each block's header | 16 bytes a block, and a batch that moves to another extent is encoded again |
| Seed the CRC with the position | no bytes, but the payload must be read again at each move, under the lock that assigns offsets |
| **Combine the CRC with a mask of the position** | no bytes, and a move is one exclusive or for each 4 KiB |

The mask is a hash of the extent plus the offset. Within the first 4 GiB of an extent no two positions share one; between extents the
odds are 1 in 2^32, as for any other damage.

The journal had the same hole in a form that nobody had reported: a batch carried its segment's stamp but not its offset, so a copy of
it elsewhere in that segment was replayed out of order. Writes that are *lost* needed nothing new. They leave zeros or stale bytes, which fail their
checksums, or a gap in the batches' numbers. Only the loss of the very last batches cannot be seen, and that is an old disk, which the seal rule allows for.

## Dead disks

- **Errors.** We had listed the errors that mean loss (`EIO`, `EBADMSG`), and so missed `EUCLEAN`. The list is now of the few that pass.
- **Hangs.** Every call to a disk is counted in one of two generations, and a watcher starts a new one only when the older has drained. That is two
  atomic additions a call, and no clock. It counts its own turns, so a process that was paused does not blame its disk.
- **Removed files.** Writes to an unlinked file succeed. We first thought of a marker file whose contents are checked, but then one flipped bit would fail a
  whole disk. The probe looks up the journal's current segment instead, whose name is new at each start.
- **Idle disks.** The journal writes an empty batch every 3 s, or a disk that had turned read-only would be called healthy.

## Full disks

Three storage nodes and three coordinators shared a file system of 700 MiB in memory, with six writers. One run of each, for 24 s:

| filled by | before | after |
| --- | --- | --- |
| the writers | all coordinators exited, and nothing was served after a restart | 17 MiB stayed free; reads and deletes went on, after a restart too |
| another program, once | the same | the coordinators gave up their ballast; reads and deletes went on, after a restart too |
| another program, which took whatever was freed | the same | coordinators and reads went on, but nothing starts until room is made |

Free space had been looked up twice a second, which three nodes at 300 MB/s outran. Two more things showed only once the coordinators survived.
Each range retried its flush at once, recording and deleting an extent each time, until etcd's next snapshot found no room; a node now refuses to *create*
what it could not write. And a coordinator's start copied its database's 16 MiB of unused length, three times over.

Storage nodes have no ballast. The journal's next segment is written ahead, which is all that a takeover needs.
