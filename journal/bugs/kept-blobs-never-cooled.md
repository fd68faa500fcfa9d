# kept-blobs-never-cooled: a blob that a rule could not delete was never cooled either

## How it showed

One blob had a snapshot, and another was under a retention of seven years. Both were older than both ages of a rule. Neither could be deleted, and both stayed Hot, and so on SSDs.

An independent test of disks showed it in 2 runs of 2.

## Cause

A rule cooled only what was not due for deletion, and passed over a delete that was refused. Its cooling also heeded leases, as a client's Set Blob Tier does.

## Fix

A blob whose delete is refused is cooled if it is due for that. A lease no longer keeps a rule from cooling.

## Tests

`TestARuleCoolsWhatItMayNotDelete`.

## Cost

Such a blob takes one more command, once.
