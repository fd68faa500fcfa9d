# shedding-starves-larger-requests: larger requests were refused for as long as a crowd lasted

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Five thousand clients used tiny rows, and one more put a blob of 200 kB. Its tries got 503 for 32 to 38 s on end, in four runs of four. With 500 clients no put was refused.

## Cause

A backlog of 1,024 requests starts shedding, though it is a fraction of a second's work. Cheaper requests overtake a larger one, so that is always the oldest, which is taken for the heaviest. Its retry starts afresh.

## A possible fix

Shed by what a flow has lately been served, and do not shed a backlog that would drain sooner than its refusals.

## Test

[Its script](../../test/known/scripts/capacity/shedding-starves-larger-requests.py) is expected to fail.
