# withdrawn-webhook-served: a withdrawn webhook got the events of a closed account

## How it showed

With `--renew-access` an account loses its webhooks' URLs, and is closed until then. A subscription with 20 waiting events was removed. A forced recovery forgot that, and was interrupted. The webhook got all 20 before `strake account reopen --renew-access` ran.

A review of the code suspected it, and an independent test of recoveries showed it in 4 runs of 4.

## Cause

The delivery read an account's subscriptions without asking whether it was closed. A renewal drops the URLs last, so an uninterrupted one had a window too. So had `site promote --renew-access`, which turns the copies of waiting events into entries before it renews.

## Fix

Subscriptions come from [the jobs' gate](../background-jobs.md), which fails while the account is closed or is being promoted. The events wait. No request is made meanwhile, so that time does not count towards the ten minutes for which a webhook must have failed before an event is given up.

## Tests

`TestEventsWaitUntilALossHasBeenAnswered`, and on whole clusters `TestAPromotionThatRenewsAccessCallsNoWebhook`.

## Cost

The events of a closed account, and its change feed, are late for as long as it is closed.
