# starved-by-deletes: a stream of deletes made writes to other containers fail

## How it showed

`TestAccess` failed once in 50 runs under load, when a write got 503 with "names are being deleted faster than they can be looked up". On 0.8.0, one client that created and deleted a container in a loop made 1 of 1,358 uploads to another container fail. The answer could be retried, and nothing was lost.

## Cause

All of an account's containers in a range [share one minimum version](../deleting-names.md), and each delete raises it. A request that is turned away looks its container up, and comes again with the catalog's present version.
If its way to the commit takes longer than the time between two deletes, it loses every round. The same held for a request that was admitted by a container's access rules, which have the same scope.

## Fix

A delete, or a change of one name's rules, now says which name it is for. The owner remembers up to 256 such rises, and lets a request pass that only they would have turned away, unless it is for one of those names or for the catalog itself.
The stored minimum is still the shared one. After a takeover, or when the list is full, it applies to all names again, and each front-end looks each name up once.

So deleting one table also no longer makes every front-end look up every other. Nothing new is stored or sent.

## Options

| option | why not |
| --- | --- |
| More attempts, or attempts until the deadline | A write that is slower than the deletes still loses them all. |
| A stored minimum for each name | It could never be dropped. |
| Minimums for some hundreds of hashes of names | A container whose hash is that of the one being deleted would starve as before. |
| A starving writer has the catalog put off deletes | It needs a new row and a new command, and slows the deletes. |

## Tests

`TestAStreamOfDeletesStarvesNoOtherTable` deletes another table between each look-up and its write, and failed before the fix. `TestARiseForOneResourceSparesOnlyTheOthers` compares the owner with a model that forgets nothing. A mutation spares the deleted name too.

## A hole that a second reading found

The owner went by the name in a request's key. On the same day [a restore's batches began to span names](restore-pays-for-each-name.md), under their first key. So once a link had discarded a staged name, a stalled batch that began in another could still write its rows there. Each change was sound alone, and the objects' test store spares nothing.

Now a write that goes beyond its own partition key is held to the shared minimum as it commits. The owner knew that of each write already, so no command has to say so. `TestAWriteIsNotSparedBeyondItsOwnKey` failed before, and a mutation undoes the fix. No release had the hole.

## What is left

Such writes, as in the rename or the delete of a directory, can starve as they did in 0.8.0.
A write starves if over 256 different names of its range are deleted during each of its 16 attempts. At a second site, the range that holds the catalog still applies each followed change to all names.
