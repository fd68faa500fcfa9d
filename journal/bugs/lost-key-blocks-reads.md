# lost-key-blocks-reads: one unknown key in a file stopped all reads after a recovery

## How it showed

An independent test of recovery rotated a key, put it in the nodes' files, and had a forced recovery forget the rotation while one rack of three was down. The command said that the accounts were open. Every read got 503 until the third rack returned, in 6 runs of 6.

## Cause

A front-end [notes such a key as a former one](forgotten-key-stops-nodes.md), so that it stops no node later. It loaded no account until that write had succeeded, and a cluster with two racks takes no write. A front-end that was running already, and one whose account's row had been lost altogether, waited in the same way.

## Fix

The front-end accepts its file in memory, and stores the note in the background. It remembers that it found the account closed, so it does not stop if the account is opened first. Only the seeding of an open account still comes before it serves.

## Tests

`TestAKeyThatALossHasTakenStopsNoRead`.

## Cost

None. The leader still lets the front-ends store their notes before it opens an account, for up to 2 s. A node that first starts with such a key after the opening, and before any other has stored it, refuses its file as it did before.
