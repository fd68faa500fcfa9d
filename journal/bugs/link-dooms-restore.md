# link-dooms-restore: a whole restore could never end once an account with only queues had been linked

## How it showed

An independent test of restores found it. The reference says that an interrupted restore resumes, unless a link has wiped its account.

A whole restore was killed after it had staged its names. One of its accounts, which had a queue and no container or table, was then linked to a second site as the primary, so nothing was wiped. The restore refused to resume, also after an unlink, and advised removing its state file. After that it refused to begin, since the cluster was not empty. Every account's containers stayed hidden, and the queue answered 503. That happened in two runs of two. The restore resumed in the control, where that account has a container too, and also at 4ec3250f.

## Cause

The fix of [link-wipes-restore](link-wipes-restore.md) brought it. When an account's term has changed, `checkNotWiped` in `internal/backup/links.go` looks for one of its names that is still staged. An account without containers and tables has none, and so counts as wiped.

## Fix

A link records the term in which it last wiped the account at this site, and that outlasts the link. A restore compares it with the term that it had noted. So it also goes on if all of an account's names had already been published.

A cluster of format 7 cannot store that, so a restore that began there still needs a staged name as its evidence. A new cluster has format 8.

## Tests

`TestARestoreGoesOnOnceAnAccountWithOnlyQueuesHasASecondary`. `TestARestoreThatALinkHasWipedWritesNothingMore` still passes.

## Cost

A link and a restore's state file each have one more field.

## Attempts to break it

**Held:** At 32f2cb33, in one run of an independent test on real processes, a whole restore was killed once it had staged its names. An account with only a queue, an empty one and one with a container were each linked, and failed over and back. The restore then resumed, its blobs were right, and the queue's message was at the other site after another failover.
