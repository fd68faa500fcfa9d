# crowd-overflows-accept-queue: requests waited for 30 s in the kernel

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Nine thousand clients wrote tiny rows through a front-end of 256 MiB. Hundreds of attempts had no answer for over 10 s, and the longest waited 26 to 34 s, in four runs of four. Five thousand waited at most 3 s.

## Cause

That front-end has room for 2,048 connections, and stops accepting when it is full. The kernel queues 4,096 more, and drops the packets of the rest, whose TCP then backs off.

## A possible fix

Go on accepting, and queue the excess as bare descriptors, with a 503 before 10 s.

## Test

[Its script](../../test/known/scripts/capacity/crowd-overflows-accept-queue.py) is expected to fail.
