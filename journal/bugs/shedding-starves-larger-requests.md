# shedding-starves-larger-requests: larger requests were refused for as long as a crowd lasted

## How it showed

An independent test of 0.9.0 found it. Five thousand clients used tiny rows, and one more put a blob of 200 kB. Its tries got 503 for 32 to 38 s on end, in four runs of four. With 500 clients no put was refused.

## Cause

A backlog of 1,024 requests starts shedding, though it is a fraction of a second's work. Cheaper requests overtake a larger one, so that is always the oldest, which is taken for the heaviest. Its retry starts afresh.

## Fix

[The shedder is gone](../the-door.md). A request is refused only once it has waited for 2 s, and a third of an account's turns go to its oldest request, whatever that costs. A connection that was refused counts as the older for it.
In the same case no put was then refused, and the longest took 0.4 s. The crowd was served 19,100 requests a second, where it had been 13,000 to 17,000.

## Test

`TestALargerRequestIsNotStarvedByACrowdOfSmallOnes`, `TestABacklogDoesNotGatherOnTheBusiestKeys` and `TestABacklogThatCanBeServedInTimeIsNotShed`, in `internal/admission`.

## Cost

Under a crowd, an attempt that is served waits longer, since the wait no longer lies in refused attempts. While an account has a backlog, its light keys may have two thirds of its turns, and no longer all.
