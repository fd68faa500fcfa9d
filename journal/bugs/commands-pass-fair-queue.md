# commands-pass-fair-queue: one account's costly queries made another's write time out

## How it showed

Overload is promised to shed the heaviest account first. `TestAnOverloadIsBorneByWhoeverCausesIt` once gave the light account a 500, at a load average of 65 to 70.
With the test and its cluster confined to one processor, it did so in three runs of four. A profile showed the owner busy with the heavy account's queries all the while.

## Cause

The admission controller hands out a round of work once the loops have run the last, so that any backlog stays in its fair queue. It learned of that by a marker in the stage of new requests.
But commands have a stage of their own, and a pass that runs long takes only eight of them. A round admits 25 of one key. So commands that cost far more than their estimate piled up on the loops, in order of arrival.

## Fix

The controller waits for a marker in each of the two stages. The confined test then passed five runs of five.

## Tests

`TestNoRoundIsHandedOutWhileTheLoopsHaveABacklogOfCommands`, in `internal/admission`, failed before.

## Cost

Each round takes one more task. An owner that has a backlog of commands refuses some that it used to serve late. Neither was timed.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes confined an owner to one processor. One account then sent it filtered scans of a table, listings of blobs, and scans of single partition keys, from 600 connections for 15 s each.
The first two were mostly refused with 503. In the one run all 676 writes of another account at that owner succeeded, the slowest in 0.17 s.
