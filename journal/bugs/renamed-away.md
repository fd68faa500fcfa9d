# renamed-away: a file that was renamed during a backup was in it under neither name

## How it showed

With no fault. The backup took the new name's range, the file was renamed, and the backup took the old name's range. It reported success, and a restore lacked a file that had existed throughout.
The same came of a rename into a container that was too new for the backup, or out of one that was deleted before the backup had read the names again.

## Cause

Each range is taken at an instant of its own, and a rename is a copy in one range and a delete in another.

## Fix

A rename's delete notes its time in its range, for its account. That is kept as a floor, so it outlasts failovers, splits and merges. A backup reads these times before its first snapshot, and each snapshot comes with its own.
If one has changed, and the account's blobs are in several ranges or its containers or their catalog's version have changed, the backup takes that account's blobs and containers again.

For that it has those ranges pause renames: none begins to move a blob from a range until that has been taken, or for 3 s. Only progress depends on the pause. The times are compared again afterwards.

If renames cross all six attempts, the manifest names the accounts. `create`, `list` and `verify` say so, and `prune --keep` does not count that backup.
A restore of those accounts' containers takes it only by `--id`, and ends with the same warning as an error.

## Tests

`TestABackupHasAFileThatIsRenamedBetweenItsSnapshots`, `TestABackupHasAFileThatIsRenamedIntoANewContainerOrOutOfADeletedOne`, `TestABackupHasAFileThatPassesThroughAShortLivedContainer` and `TestABackupEndsUnderASteadyStreamOfRenames`, in `test/backup`.

## Cost

Each blob that is renamed raises a floor, and a directory's rename makes one more read. A backup asks each range once more, and reads each account's catalog twice more.
While it takes snapshots again, renames from those ranges wait for up to 3 s, whichever account they are of, and so do writers of the files that they have claimed. Those snapshots are not spread out.

## Tried and failed

Rejected on paper: holding renames for all of a backup's snapshots, which take ten seconds or more. And taking snapshots again with no pause, which never ends under a stream of renames.
And leaving a backup that renames have crossed unfinished: one account could then keep all the others from having any.

## Left

Renames may cross all six attempts, if they never stop and an account's snapshots take longer than the pause, or its containers change each time, or another backup runs, since any snapshot ends a range's pause. The backup is then written, since it has all else, and `create` fails and names the accounts.
Such backups pile up until sound ones follow, or `prune --id` removes them. `TestABackupHasAFileThatIsRenamedWheneverItTakesSnapshots` shows it.
A longer pause would fail the renames of directories halfway. Fixing every range's instant within the pause, and flushing afterwards, would mend it, but a tree cannot yet write out an earlier state. That was not tried.

## Attempts to break it

- Eight clients renamed six files and two directories of 300 among a dozen ranges, one of them as Hadoop does. Meanwhile ranges were split and merged, or nodes were killed.
  39 backups succeeded, and each was restored and had every file. No rename failed but when a node was killed, and none took over 4.1 s.
  Of 21 that were made one at a time none failed. Of 23 that were made two at a time, 5 were crossed six times, and said so.
- **Broke:** if an account's blobs were in one range, a file was lost that went into a new container before the snapshot and came back after it, and that container was then deleted. The catalog's version now shows that.
- **Broke:** a prune removed the last sound backup in favour of one that renames had crossed, and `list`, `verify` and `restore` said nothing.
- By reading alone: both lists of containers are read anew around each retake, so none is let in half restored, and none that was left alone is dropped. A pause ends by the owner's uptime, whatever becomes of the backup.
- Four backups that share a file were pruned with each choice of them crossed. None went before enough sound ones had followed it: `TestABackupThatRenamesCrossedTakesNoOthersPlace`. By reading, a backup takes only files from earlier ones, and never that mark.
