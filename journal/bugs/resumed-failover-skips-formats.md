# resumed-failover-skips-formats: a resumed failover skipped its checks

## How it showed

An independent test killed `site failover` while the primary was `stopped`, finalized the secondary's upgrade, and ran the failover again. It succeeded, and the new primary's writes stayed at one site until the other was finalized too.

## Cause

The formats and the configured keys were checked only in the state `primary`.

## Fix

They are checked in every state before the primary gives way, and the formats again just before that step. If they differ, the failover is called off.
Once the primary has given way the failover is finished whatever the formats, since a refusal would leave no primary.

## Tests

`TestAResumedFailoverComparesTheFormats`.

## Cost

None of its own.
