# stalled-renewal-drops-policy: a paused renewal took away public access that had been set afterwards

## How it showed

An independent test of recovery paused `account reopen NAME --renew-access` among 3,000 public containers, finished with a second command, and made the last container public again. The first command was resumed, and made it private, in 4 runs of 4.

## Cause

A renewal asked once whether it was due, and then dropped each resource's rules with no condition. Tables, queues, a promotion and a secondary that follows a renewal all did the same. So did the leader, when `account reopen NAME --keep-access` opened an account that it was renewing.

## Fix

A renewal reads a page of rules, then asks whether it is still due, and sends each drop with two conditions for the owner to check.

- The rules must not have been set since they were read. That protects whatever a client has been told is stored.
- The drop is guarded by the version of the accounts' rows, in the scope of the account's keys. Another renewal raises that as it replaces the keys, and keeping access now raises it too. That protects the earlier rules of an account that has been kept.

Either alone was tried in the test, and leaves a window. The guard cannot come before a kept account opens, since that takes no write and must work without a range that is lost. The time alone lets the drops that were on their way take kept rules.

The guard was first sent as a credential, but a site that takes no writes refuses those.

## Tests

`TestAStalledRenewalLeavesAnOpenAccountAlone` pauses the renewal before each of its commands.

## Cost

Keeping access writes once to each range of the account, after that is open, and waits up to 5 s for one that does not answer. In such a range a paused renewal may still take rules from before the loss.
A renewal now reads each queue, and writes only to those with a policy.
