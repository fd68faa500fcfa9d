# reused-ids: message IDs repeated after a command that accepts a loss

## How it showed

[reused-message-id](reused-message-id.md#limits) admitted it. A queue that had gone back gave new messages the IDs of forgotten ones, which a consumer may have seen, and would drop as repeats.

## Cause

An ID is the queue's incarnation and a counter, which went back with its range.

## Fix

Once a cluster's least version has risen, each queue moves its counters up to the present time before it gives out a number. Names' generations already go on from that version, and ETags are times.

A cluster whose disks are all put back from snapshots has no trace of its later life, so its counters still repeat. That is a loss of every rack, which no promise covers.

## Tests

`TestAQueueThatHasGoneBackRepeatsNoID` in `internal/object/queue`.

## Cost

After any rebuild, forced recovery or forced seal, a queue's header is up to 20 bytes longer, and a receive scans for its messages where it used to look them up. That has not been measured.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f made two forced recoveries in a row, and restarted every node during the first. Each lost a queue's creation, a clear, and puts with and without a delay. No ID repeated in its queue among 540 puts, and every forgotten message's receipt got 404. Each later message was received once, and those without a delay came in order. That was one run, with no step of the calendar.
