# failover-to-forgetful-site: a planned failover lost most of the blobs

## How it showed

An independent test of the operator's tools killed `site failover` while the primary was `stopped`. The secondary was then recovered from a coordinator that was behind. Run again, the failover succeeded, and 38 to 69 of 70 blobs got 404.
The status then advised `link --discard`, which would have deleted their only copy. A failover within 2 s of such a recovery lost blobs with no interruption.

## Cause

A failover never asked whether the secondary had had a loss. It noticed only because a later change stuck in the primary's outbox, and a stopped primary makes none. A promotion asked only in the states in which it begins.

## Fix

The one function that changes a link refuses each step that rests on the site's data if that site has [accepted a loss](../one-record-of-losses.md) since the link was made.
A failover also looks at both sites first, and again before the primary gives way. It is called off if the secondary has had a loss. If the primary has, it is refused, and the secondary can be promoted.

## Tests

`TestNoFailoverEndsAtASiteThatHasAcceptedALoss`, `TestAPromotionAsksAboutEveryLossThatComesBeforeItsEnd` and `TestNoLinkIsMadeAcrossALoss` put a loss before each request of each command, at either site.
`TestASecondaryThatHasLostDataDoesNotTakeOver` makes three kinds of loss in whole clusters.

## Cost

A failover reads each site's accounts a few times more, once while the primary is stopped.
