# crowd-overflows-accept-queue: requests waited for 30 s in the kernel

## How it showed

An independent test of 0.9.0 found it. Nine thousand clients wrote tiny rows through a front-end of 256 MiB. Hundreds of attempts had no answer for over 10 s, and the longest waited 26 to 34 s, in four runs of four. Five thousand waited at most 3 s.

## Cause

That front-end has room for 2,048 connections, and stops accepting when it is full. The kernel queues 4,096 more, and drops the packets of the rest, whose TCP then backs off.

## Fix

A front-end [goes on accepting](../the-door.md#connections), and the connections that find no room wait as bare descriptors, oldest first. In the same case the kernel dropped nothing, and the longest wait was 2.1 s.

## Test

`TestACrowdThatFindsNoRoomWaitsOldestFirstAndNotInTheKernel`, in `internal/frontend/httpd`.

## Cost

A waiting connection takes under 1 KiB, and all of them at most a sixteenth of the budget. Clients beyond half of a node's limit of open files still wait in the kernel.
