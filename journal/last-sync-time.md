# What the Last Sync Time means

## The problem

It was a reading of the primary's calendar, and the promise was that the secondary has all that was *acknowledged* before it. That is a statement about the true time, which a cluster cannot know.
Three bugs came of it, each with both sites' clocks ahead and then mended: [sync-time-stays-ahead](bugs/sync-time-stays-ahead.md), [reboot-revives-sync-time](bugs/reboot-revives-sync-time.md) and [partial-reboot-revives-sync-time](bugs/partial-reboot-revives-sync-time.md).
Each fix added evidence that a calendar had been set back: the run time at which a time was accepted, a stored finding, and a name for every gap in run time. A case was still left, in which the primary's clocks are mended in a reboot.

## Options

| option | why not, or why |
| --- | --- |
| More evidence | A site whose machines have all rebooted cannot tell a short outage from a long one in which its clocks were set back. |
| The least timestamp of the ranges, and nothing else | It is always true. But after a step back every range is ahead, so it would lie in the future for as long, and mislead the usual program, which compares it with its own clock. |
| Ranges that are behind raise their clocks to the leader's reading | It needs no minimum, but lets one wrong reading misdate all of an account's writes for good. |
| A closed timestamp that is stored some minutes ahead, so that idle ranges write less | The next owner must start from it, so every failover would date writes in the future. |
| **The least of the ranges' closed timestamps and of the calendar** | It is true by the writes' dates whatever the clocks do, and true by a right clock whenever the primary's calendar is right. |

So the promise has changed. If both calendars were ahead, a program that goes by its own clock can be misled, in cases that 0.8.0 would have hidden. One that goes by the date that its write was given cannot be, in any case.
A time that is in the future is still not shown. That takes no stored state, and nothing rests on it.

## Our wrong guess

We first took the definition to hold already, since each watermark logs a record, and a range's timestamps never go back across owners. But a write takes its timestamp when its command runs, and its outbox entry gets a later stamp when it commits.
A watermark between the two saw an empty outbox. That is [sync-time-passes-write](bugs/sync-time-passes-write.md), and it is why a closed timestamp must also shut out the writes that are running.

## Splits, merges, failovers and upgrades

The closed timestamp is the time of a record in the range's log, so it needs no state of its own. A next owner replays it, both halves of a split inherit it with the checkpoint, and a merge keeps the later of two.
A forced recovery that forgets a range's log forgets its closed timestamps too. [The date bound](#after-an-accepted-loss) stands in for those.

Closed timestamps store nothing new, so they did not wait for format 9. An owner of 0.8.0 ignores the request for a closed timestamp, and is as it was. A secondary of 0.8.0 finds no `AcceptedAt` in the progress, and then hides only a time that is in the future.

## After an accepted loss

A write after a loss at the primary can be dated before a Last Sync Time that has been published. An independent test showed it on real processes. Both sites' calendars were ten minutes ahead, and the primary's was set back while the secondary was down.
The primary was then recovered from a coordinator's old disk, which lost its logs. Its next write was dated 9 min 39 s before the time that the secondary showed. It takes both faults, since a range that has lost its log dates its writes by the calendar.

0.9.0 narrowed the promise, for the reasons below. The last option has been built since.

| option | why not |
| --- | --- |
| The primary asks the secondary for the time, and passes it before it reopens the account | In that run the recovery had forgotten the link itself, so the primary had nobody to ask. Where it remembers, it would serve nothing until the other site answers. |
| The secondary withdraws its time when it hears of the loss | It may never hear, and a client may have read the time already. It would also hide the number by which an operator chooses whether to promote. |
| Every storage node keeps the highest calendar that it has seen, and ranges start from that after a loss | It is the only one that could nearly work. It needs a new stored field and steady writes on every node, and still fails once those nodes are written off. It would date every account's writes in the future after one wrong step. |

### The date bound

Before the leader publishes a time, it has every storage node that is up store a bound above it, and waits for three racks. A range whose checkpoint is from before the latest loss asks the leader for the highest bound of all the nodes that answer, and dates its writes after that.
Each of the three objections turned out smaller than we had thought.

| objection | what became of it |
| --- | --- |
| Steady writes on every node | Only a primary makes them, once for each published time. The bound is raised a second further than needed, so many accounts share a write. A lead of minutes would have saved more, and dated writes that far ahead after every loss. |
| One wrong step misdates every account | The bound is the published time, and not the highest calendar. The secondary accepts no time that is in its own future, so both sites must be wrong. It is used only after a loss that may have taken rows back, which [we first got wrong](bugs/rebuild-misdates-writes.md). |
| It fails once the nodes are written off | It does, but one disk is enough. That is [date-bound-lost](bugs/date-bound-lost.md). |

The bound could have ridden on the nodes' heartbeats, with no new call. But an old leader may raise it until its owners are fenced, so a range needs an answer from after its own takeover.
The mirror of the metadata would have done for a rebuild, but a forced recovery does not read that.

### Why every sound rule hides the time in an outage

A second look asked whether any rule could end the case. Take a secondary that shows the time T and then hears nothing more, and compare three histories.

1. The primary is dead.
2. The primary has accepted a loss that took the link and the ranges' clocks with it, and its calendar is now before T.
3. A cluster that never had a link has accepted a loss, and its calendar has always been right.

The primary cannot tell 2 from 3, since a loss may take any record that it has made. It has to serve in 3, and has only its calendar to go by, so in 2 it dates a write before T.
The secondary cannot tell 1 from 2, since it hears nothing in either. It must not show T in 2, so it cannot show T in 1.

So a sound rule does exist, and we know two. The secondary could show the time only while it holds a lease from the primary, which would then wait that out after every accepted loss. Or it could ask the primary to confirm the link before each answer, which needs no clock and no stored state.
Both take the time away from clients in every outage of the primary, which is when they read from the secondary and need it. Neither was built. With the date bound, history 2 needs the loss of every storage disk as well, and that case stays open.

## The cost

Each range of a linked account logs one record every 3 s, or three if the account has events. That is what it did before, since the closed timestamps ride on the watermarks' records. The leader makes two reads fewer in each round.
A write compares its time with one more number. One that is running at the instant of a closed timestamp is sent again by the router. A seed asks for a watermark every 50 ms, which would starve slow writes, so it asks for no closed timestamp.
