# lagging-owner-ends-timeout: a hidden message was delivered again early

## How it showed

A node restarted behind a link that was slow one way: its calls to the coordinators took 0.1 s, and their answers up to 0.5 s. It was given a queue, a message was received there with a timeout of 6 s, and the link was mended.
At 82e5cbd1 the message was delivered again up to 0.21 s early, in 6 tries of 16. The manual called that accuracy: "250 ms plus the round trip of a heartbeat". But a message is promised to stay hidden.

## Cause

`Follower.Hear` took the leader's reading to be from the middle of the round trip. That is a guess, and the server's time stepped forward under its timers when a prompt answer corrected it. Leases, lifetimes and retention use the same clock.

Reading the code for the same kind of guess found four more. None of them had been seen in a run.

- A new leader takes the least time that a majority's heartbeats prove, and steps forward when they become prompt. A server that had just started believed the low time.
- A merge was allowed with a range that was up to 250 ms ahead, which ended its neighbour's timers early by as much.
- A secondary may be 250 ms ahead of its primary, and a promotion kept that lead.
- A command read its run time first and the possible lag later. A heartbeat between the two could clear the lag of a pause.

## Options

| option | why not, or why |
| --- | --- |
| Add a fixed margin to every timer | It must cover the slowest link, so every timer on a sound one would be seconds late. |
| Start no timer until a prompt answer has come | A server behind a slow link could then serve no queue. |
| Both bounds from the last answer alone | It is right, but each late answer would set the server's time back. Its ranges would then seem ahead, and merges and planned failovers would be refused on any busy machine. |
| **Both bounds, and the earliest is remembered** | A prompt answer stays useful, less 200 parts in a million for drift. It is dropped when the leader's time may have been set back: in a new term, with a new date of the boot, or after a heartbeat that brought no time. |

Our first plan was to return the distance between the bounds as a lag, which a timer adds to its command's run time. That has the fourth fault above at every heartbeat, since the two come from different readings. So the follower gives the latest time itself.

## Fix

Timers start from the latest possible time and end by the earliest (`internal/partition/clustertime/follower.go`). The leader sends its own doubt as `Slack`. The earliest bound can now follow any fall at once, so the rules that chose between a slow and a prompt fall, and that held the offset back meanwhile, are gone.

A merge waits out a small lead. A promotion sets the account's run time back by the lead that the link tolerates. An entity has only its timestamp, so rules for expiry wait `MaxLag` longer.

Every timer now starts a little late, so a message's `ExpirationTime` would sometimes have been a second more than its `InsertionTime` plus its lifetime. Clients compare those, so the lengths are shown to the nearest second.

## Tests

- `TestASlowLinkEndsNoTimerEarly` and `TestAMergeWaitsForARangeThatIsALittleAhead`, in `internal/partition/server`.
- `TestTheBoundsEncloseTheLeadersTimeOnAnyLink` and `TestRunTimeStepsForwardOnlyWithinItsSlack`, in `internal/partition/clustertime`.
- `TestNoFailoverLeavesTheAccountAheadOfItsOldPrimary`, in `internal/object/site`, and `TestARowThatALaggingOwnerHasDatedLivesItsWholeAge`, in `internal/object/account`.

## Cost

A request reads no more clocks than before, and takes no more locks. A blob's row has two or three more bytes, since its age now starts a little after its timestamp. Timers end late by about a heartbeat's round trip.
A leader of 0.8.0 sends no slack, and a server of 0.8.0 ignores it, so the promise holds once all nodes have been upgraded. It does not wait for format 9.

## Attempts to break it

**Held.** An independent test in virtual time delayed the servers' heartbeats by up to 0.7 s in either direction, while it restarted leaders and servers, and moved, split and merged six queues' ranges. In six seeds, 2,649 messages with a timeout of 4 s were delivered. The soonest came back after 4.007 s, and the median after 4.2 to 4.5 s.
With the middle of the round trip put back, the first seed gave 3.92 s. A shorter form is now `TestNoMessageComesBackEarlyAmidSlowLinksElectionsAndMoves`, in `test/harness`.

The package's own tests noticed each of the three mutations of the bounds. A second reader found the replaced tests of the follower no weaker: they now give exact bounds, and the falls that three of them tried are among the random ones of `TestTheBoundsEncloseTheLeadersTimeOnAnyLink`.
