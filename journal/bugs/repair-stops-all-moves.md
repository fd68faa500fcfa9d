# repair-stops-all-moves: replacing one hard disk filled the SSDs

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. One node's simulated hard disk of 900 MiB was replaced while a client wrote 12 MiB/s. The other nodes' SSDs of 200 MiB filled, and no write succeeded for 9 to 17 s, in three runs of three.

## Cause

The manager starts moves only while no repair of any urgency is both queued and running, and passes over any node that serves a copy.

## A possible fix

Let moves from SSDs that are half full go on beside repair, and ahead of copies that only empty a disk.

## Test

[Its script](../../test/known/scripts/capacity/repair-stops-all-moves.py) is expected to fail.
