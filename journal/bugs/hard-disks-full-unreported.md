# hard-disks-full-unreported: the alert never fired in a larger cluster

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Three racks had two nodes each, with hard disks of 126 MiB. Of 400 MiB of old blobs, 160 moved, and a minute later the verdict was still healthy, in two runs of two. With one node in each rack the alert fired at once.

## Cause

The alert needs the whole cluster's room to be under 16 MiB. But each node stops when the next extent does not fit, and those leftovers are added up.

## A possible fix

Raise the alert when extents that are due find no target.

## Test

[Its script](../../test/known/scripts/capacity/hard-disks-full-unreported.py) is expected to fail.
