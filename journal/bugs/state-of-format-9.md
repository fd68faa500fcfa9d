# state-of-format-9: changes after 0.9.0 took format 9 for unreleased

## How it showed

A comparison with 78625918, once that had become 0.9.0.

## Cause

Format 9 was still open when those changes were made. They rewrote its sample, removed `network.link_rate`, and described themselves as part of 0.9.0.

## Fix

The released sample is back, and the changelog has a step for the setting. The pinned CBOR differs only by fields that 0.9.0 ignores.
Two harmful changes have files of their own: [doubted blocks](short-block.md), and [the meaning of `state_dir`](state-dir-hides-data.md). [Format 10](../format-10.md) says how the upgrade works.

## Tests

`test/upgrade` runs the released 0.9.0 wherever it runs 0.8.0.
