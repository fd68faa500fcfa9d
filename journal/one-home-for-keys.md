# Keys have one home

## The problem

An account's keys had two sources: its row, and the `node.toml` of every front-end. An edit of the file was meant to replace a key, and a start with an old file was meant to bring none back. The two look the same to the node that starts. Sixteen bugs came of that, and each fix added evidence to the guess: a history of edits, a list of five holders for each key, a time of succession, a watcher for the second site, and a file of what each front-end had last seen. [The last](bugs/unlisted-holder-admits-old-key.md) needed only a sixth front-end.

## The rule

The row has the keys. A front-end seeds the row from its file if the name has neither a row nor a tombstone. After that only `strake account rotate` changes a key, and `--key-file` lets it set a chosen one.

A file may go on naming replaced keys, since a rotation cannot edit 600 files. So the row keeps their fingerprints. A file with any other key stops its node. So does one that has lost a seeded key which still works. Either is an edit whose author believes that a key has ended, and ignoring such an edit was [a bug](bugs/ignored-key-edit.md) already.

| Option | Why not |
| --- | --- |
| List every holder | It moves the bug: a holder can be removed, or lose its disk. |
| Number the keys in the file | Operators must then edit two things, and a restore still meets old files. |
| Ignore the file once it has seeded | An edit would silently do nothing. |
| Stop only the front-end's role, and keep the node | The node would look alive, and answer 503 until somebody read its log. An exit shows at once, on the first node of a rolling restart. |
| Take keys out of the file | A new cluster must serve without a further command, and tools write these files. |

## What else had to know

- **A restore** into emptied machines meets rows that the old files have just seeded. "The row's key prevails" would have brought back [a replaced key](bugs/restored-key.md). So the row says which keys are still as seeded, and a restore replaces those.
- **A deleted account** keeps its former keys, so its files neither revive it nor stop their nodes. A tombstone from before format 9 has none, and that is how it is told apart: at format 8 a configured account was served in spite of one.
- **`strake up`** changed the emulator's key by writing other files. It now [leaves their keys alone](bugs/forgotten-key-stops-nodes.md), and rotates once it serves. Meanwhile the emulator's key works on loopback only.
- **The default quota** applied once any account had a row of its own. Now the first has one too, so it applies from the second.
- **A primary with one key** gets a random second one as it is seeded. Its secondary may still have a key there that an edit has since removed.

## The step from format 8

The first design had each upgraded front-end seed the row at once, with no transitional code at all. It failed on paper three times. A rotation by 0.8.0 leaves no fingerprint, so every cluster that had ever rotated would have refused its own files. 0.8.0 drops a field that it does not know. And the first node to be upgraded may be the one with the old file.

The second had `finalize` store the keys. But the command of 0.8.0 can finalize too, since it takes the format from the nodes. So nothing that is needed for safety may live in the command.

What was built:

1. At format 8 a front-end admits by its file where the row has no key, as before. It follows no edit. It stops if its file differs from what 0.8.0 last noted in `access.json`, or has a key that 0.8.0's history shows as replaced. So no edit is ignored, and no old file admits.
2. `finalize` only checks that all front-ends answer and agree.
3. Each front-end seeds the row as it hears of format 9. It keeps the keys that the row has, and notes its own as former ones. One that is already running never stops: it has not been edited.

A directory that is migrated from an older format arrives at format 8, and goes the same way. It has no `access.json`, and its release followed no edits either.

If the old command finalizes a cluster whose files differ, the first front-end to hear prevails, unless the history shows its key as replaced.

## A wrong guess

The first check stopped any file that lacked a seeded key. A test of an old file, from before an edit under 0.8.0, then stopped its node: that file has the former key in the same place. Only a file with fewer keys than the row counts as having lost one.

## Cost

A new cluster makes one more write before its front-ends are ready. A row grows by 9 bytes with each rotation, up to 256 of them. The first and the latest 128 are kept.
