# hung-label-looks-down: `strake coordinator list` called a working coordinator down

## How it showed

In an independent test of the fix for [hung-label-keeps-old-keys](hung-label-keeps-old-keys.md), a coordinator's label hung while a node was removed. The list called it down, and `strake status` said that the cluster was healthy.

## Cause

The list's call also spreads the membership, and is answered only once that has been stored. The coordinator went on voting meanwhile.

## Fix

The list asks one that has not answered again, with no membership. It shows the true state, with a note on the disk. Commands that count who has stored a change still wait.

## Tests

`TestACoordinatorWhoseLabelHangsIsNotListedAsDown`, in `test/operations`.

The test once failed on a busy machine. A follower records the founding in its label in the next probe of its disk, up to a second after the cluster is healthy, and in 17 runs of 50 the test made the label hang before that.
The probe then hung too, and after 3 s the list rightly said that the disk did not answer. The test now waits for the founding first, and requires what it did before.

## Cost

The list takes up to a second longer if a coordinator is silent.

## Attempts to break it

**Held:** In one run of an independent test on real processes at 41ea7073, the labels of the leader and of one other coordinator hung. `strake node remove` failed after about 33 s, saying that too few coordinators had heard of the change. The list showed the two as leading and voting, with the note.
It called a coordinator down only while that was paused or dead, whether or not its label hung. It showed the new leader once the old one had been killed, and the last survivor as waiting. No list took over 2.2 s.
