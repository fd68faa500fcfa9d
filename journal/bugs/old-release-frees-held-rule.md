# old-release-frees-held-rule: a command of 0.9.0 put a held rule in force again

## How it showed

Every node had been upgraded, and the cluster had not been finalized. A forced recovery held a rule. The command of 0.9.0 then rotated a key, and the rule deleted a blob. A leader that stepped back to 0.9.0 did the same, while the rule was still shown as held.

An independent test of upgrades showed it in 2 runs of 2, in the first fix of [removed-rule-returns](removed-rule-returns.md).

## Cause

The hold was a new field of the rule. The earlier release ignores it, and drops it whenever it writes the account's row.

## Fix

The hold is now [part of the rule's ages](../background-jobs.md#how-the-hold-is-stored), which every release keeps and obeys.

## Tests

`TestAHeldRuleIsSafeWithAReleaseThatKnowsNoHolds` and `TestEveryAgeComesBackFromAHold`.

## Cost

The commands of 0.9.0 show a held rule with an age of over 200 years.
