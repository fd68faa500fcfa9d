# Soft delete and versions

**Decision.** What is kept of a blob stays among that blob's own rows, so keeping it is part of the one command that deletes or overwrites it.
The account's setting travels with each command. With the setting off, a command reads and writes the same rows as before, and is 3 bytes longer.

Three copies faithfully replicate a wrong delete. These choices were made on paper, since they differ in what can go wrong and not in anything that we could time.

## Where the setting lives

| option | why not |
| --- | --- |
| the owner looks it up | It is in another range, so every write would wait for a second server, or owners would need a cache of their own. |
| with the service's properties, where Azure's API puts it | Front-ends read those only for CORS. Every blob write would gain a lookup that can miss, and stop when that range does. |
| **in the account's row** | chosen: every front-end has those at hand, and refuses to serve if they are stale |

The price is that [a change must shut out the old copies](bugs/late-protection.md), and a hazard that we nearly missed. Clients can set soft delete, and the accounts' rows share one version. So the
holder of a leaked key could keep overtaking the operator's attempts to replace it. An account's protection now changes at most once a second.

## Where a deleted blob lies

We first meant to move it to a row of its own, which would hide it from all the existing code. But then every Put of a new name would have to look for that row, even with soft delete
off, since it may have been on before. So it stays in the blob's head, marked, and the one function that finds heads passes over it. The mark is the row's first field, so a listing
tests one byte. The row expires like an abandoned upload, so the collector needed no change, and quotas count it because they count rows and spans.

A previous version is the old head under another key, and takes its segments with it. Only Set Metadata and Snapshot copy the list of pieces, since there the content stays.

A blob that is overwritten every second for a week has more soft-deleted snapshots than one command may write. Undelete therefore restores the blob first, and the rest in as many commands as it takes.

## Containers

A container's delete already raised a guard in every range and then discarded the rows. A soft delete skips the discarding, and a restore gives the name its old generation back.
That broke an assumption: the last step of a delete checked the generation, to know that it was ending its own delete. After a restore and a second delete, a late copy of that step
would have ended the second before any range had been told, and stale front-ends would have gone on writing to a container that was reported missing. It now checks the catalog's version at the
delete's start (`TestALateStepOfOneDeleteDoesNotEndTheNext`).

## Expiry rules

The collector visits every row, and could apply rules there for nothing. But it would need the accounts' settings at every owner, and would be a second way to delete a blob, with
its own handling of leases and snapshots. So the leading coordinator lists and deletes as a client does, with an ETag. It makes eight deletes at once, which will be too few for some account; we have not measured it at size.

Azure counts a version's age from its creation. A blob that was written last year and overwritten by mistake today would then lose its good version at the next pass. We count from when it was replaced.
