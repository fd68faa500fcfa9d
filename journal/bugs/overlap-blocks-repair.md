# overlap-blocks-repair: repair and coding each waited for the other after a rack was lost

## How it showed

An independent test of erasure coding killed one of seven racks while all extents had both replicas and fragments. Three minutes later nothing had been repaired, though the data filled only half of the cluster.

## Cause

Replicas were deleted only when every fragment was secure, and the lost rack had one of each extent. Copies that stand in for an absent node need headroom, which the overlaps had taken.

## Fix

When repair lacks space, every overlap ends at once, and the form that is whole stays. Where neither is whole, the missing fragment may use the headroom, though not the reserve, since it lets the replicas go.

## Tests

`TestOverlapsYieldToRepair`.

The case as first shown can no longer be set up, since coding leaves fewer overlaps. With the rack killed once the overlap had stopped growing, at 109 MiB, repair took 20 s. At 4ec3250f the same steps reached 591 MiB, and left 66 extents unrepaired after 180 s. That is one run of each.

A second reader checked that changed script. Its verdict and its limit of 180 s are the original's. It kills the rack once the overlap has not grown for 6 s, where the original waited until nine tenths of the blobs had both forms, and its control may take 600 s to code them, not 240 s.
At 4ec3250f it showed the bug again, in one run: 591 MiB had both forms, the disks were 78 to 93% full, and 70 extents still lacked a copy after 180 s.

At 2b0e7ce8 it passed in one run, with repair done in 21 s. Only 39 MiB had both forms at the kill, and 146 MiB afterwards. The disks were 33 to 53% full at the kill, and at most 63% afterwards. So that run shows that these steps no longer lead to the bug. It does not show that overlaps yield when repair lacks space, for which there is only `TestOverlapsYieldToRepair`.

## Cost

Extents whose fragments were dropped are coded again later.

## Attempts to break it

At 4aa87e34, on real processes, an independent test killed and removed one of eight racks while 145 MiB had both forms, and then removed another. Each took about 3 s, and no write failed or was lost, in that one run.
