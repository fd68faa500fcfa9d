# rewrite-wants-four-copies: encryption was refused in spite of the documented room

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. A plain cluster had one range of 250 MiB, and room for over three more copies. Four runs of the commands failed alike, in two clusters of two. A range of 100 MiB was encrypted.

## Cause

The collector chooses up to 2 GiB of extents whatever the room, and then refuses if that is over a quarter of the SSDs' room.

## A possible fix

Choose as many extents as the room allows, and wait while others are making room.

## Test

[Its script](../../test/known/scripts/capacity/rewrite-wants-four-copies.py) is expected to fail.
