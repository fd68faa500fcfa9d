# Eight open bugs that are limits

**Eight of the open bugs are now [stated as limits](../docs/guarantees.md#where-the-promises-end). None of them was fixed, and each keeps its test.**

Strake must survive a hot range, a stalled owner and the loss of one rack in twenty. All three leave a majority of the coordinators, and three racks. The guarantees did not say that they depended on those, so every symptom of their absence was listed as a bug that awaited a fix.

| bug | what it needs | what a fix would take, and why we did not build it |
| --- | --- | --- |
| [no-leader](bugs/no-leader.md), [full-disk-stops-leaderless-writes](bugs/full-disk-stops-leaderless-writes.md), and the copies of [small-hangs](bugs/small-hangs.md) | no leader, for long | Owners would have to allocate and link extents, and agree on room, by themselves. That is a second consensus protocol. |
| [small-quorum](bugs/small-quorum.md), [patient-leader](bugs/patient-leader.md) | a majority only through faulty links | No other coordinator can lead any better. Shorter timeouts would move the lead without end. |
| [three-racks](bugs/three-racks.md) | only two racks | A write that may be on one disk can be neither shown nor hidden until it has three copies. |
| [kept-garbage](bugs/kept-garbage.md), and the download of small-hangs | nothing unusual | They are the two sides of one grace period. A shorter one breaks more downloads, and a longer one keeps more garbage. |
| [first-lookup-refused](bugs/first-lookup-refused.md) | millions of deleted files | An index of live names would cost every write. The refusal is retryable, and each retry makes progress. |

[flood-passes-budget](bugs/flood-passes-budget.md) stays a bug. It could become a limit by promising a larger least budget, but nobody has measured which budget holds.
