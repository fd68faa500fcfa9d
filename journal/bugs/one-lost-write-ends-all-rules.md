# one-lost-write-ends-all-rules: a recovery that lost one write made 1,250 containers private

## How it showed

A range may lose all an account's rules only if it "goes back past changes to the rules of over 1,000" of its resources (`docs/reference/recovery.md`).

An independent test on real processes created 1,250 public containers, stopped one coordinator, and created one more. A recovery from that coordinator gave up only the last. The other 1,250 were there, but all were private. That was so in 2 runs of 2 that set the case up, at 2b0e7ce8. The control has 1,200 containers, which stayed public in 2 runs of 2. In one more run, on a busy machine, 467 were private after 20 s.
With an earlier form of the script, one run also lost 490 containers, and in two others reads kept getting 503 after the recovery. One of those two was a control, and their cause was not examined.

## Cause

The fix of [rules-come-back](rules-come-back.md) at 222d57c1 caused it. `keepHorizon`, in `internal/object/withdrawal/horizon.go`, logs the horizon when the notes are cut back, which may be long after the changes that it stands for. A range that loses just that record looks as if it had lost all those changes, and `mendAll` removes its rules for good. By the code, that also holds for a range of the account that has lost no change to any rules.

## Fix

It is open.

## Tests

`test/known/scripts/access/one-lost-write-ends-all-rules.py`.

## Cost

Nothing has been changed.
