# repair-insists-on-hard-disks: extents stayed at two copies beside an empty SSD

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. One of a node's five full hard disks was lost. Repair filled the other four, and after 90 s the last extents still had two copies, in two runs of two. With the same room on one disk it ended within 10 s.

## Cause

The manager adds up the room of a node's hard disks, but a copy must fit on one. The node's refusal teaches it nothing.

## A possible fix

Judge by the roomiest single disk, or fall back to an SSD once a hard disk has answered that it is full.

## Test

[Its script](../../test/known/scripts/capacity/repair-insists-on-hard-disks.py) is expected to fail.
