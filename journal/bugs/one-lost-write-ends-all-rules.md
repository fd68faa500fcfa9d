# one-lost-write-ends-all-rules: a recovery that lost one write made 1,250 containers private

## How it showed

A range may lose all an account's rules only if it "goes back past changes to the rules of over 1,000" of its resources (`docs/reference/recovery.md`).

An independent test on real processes created 1,250 public containers, stopped one coordinator, and created one more. A recovery from that coordinator gave up only the last. The other 1,250 were there, but all were private. That was so in 2 runs of 2 that set the case up, at 2b0e7ce8. The control has 1,200 containers, which stayed public in 2 runs of 2. In one more run, on a busy machine, 467 were private after 20 s.
With an earlier form of the script, one run also lost 490 containers, and in two others reads kept getting 503 after the recovery. One of those two was a control, and their cause was not examined.
A later independent test made four such recoveries on real processes, each with a forced seal, and met both effects within what `docs/reference/recovery.md` allows for data that "has since been compacted or collected". Two runs lost 679 and 1,089 containers, and one lost none. What remained was a prefix of the writes, all of it public, and the verdict said `writes-forgotten`. The fourth waited 45 s before the recovery. Its requests still got 503 two minutes after that, with `extents-lost` for the ranges' tables. The runbook's advice for that verdict is to bring back nodes that are down, though none was.

## Cause

The fix of [rules-come-back](rules-come-back.md) at 222d57c1 caused it. `keepHorizon`, in `internal/object/withdrawal/horizon.go`, logs the horizon when the notes are cut back, which may be long after the changes that it stands for. A range that loses just that record looks as if it had lost all those changes, and `mendAll` removes its rules for good. By the code, that also holds for a range of the account that has lost no change to any rules.

## Fix

The ranges log a mark after every 250 notes, and notes are dropped up to a mark only once 1,000 more have followed it. So a range that lacks the horizon has gone back past that many changes.
A mark that a range has lost is logged again. The first draft did that only as the notes were dropped, and its test failed after two losses.
A change ranks above the marks that its range had before it, so a range cannot keep the mark that stands for a change and lose the change.

Two more ways to hide a loss were closed by reading, and have no test. No mark is made while a front-end has yet to answer the roll call, since it may know of a later horizon. Rules that are waiting to be compared with a note are mended before that is dropped.

## Tests

`TestALossOfFewChangesEndsNoOtherRules` and `TestAChangeOutranksTheMarksThatCameBeforeIt`, in `internal/object/withdrawal`. Each failed with its part of the fix taken out. The script that first showed the bug passed its one run.

## Cost

Marks are notes of format 8, and `withdrawal.read-range` also gives the range's role. An account's ranges log two small records for every 250 changes of rules, where they logged one. After a burst, more than 1,250 notes are kept. While a front-end is awaited after a recovery, an account with 4,000 notes takes no change of rules.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. Two linked sites that had been upgraded from 4ec3250f took 1,600 new public containers, a planned failover, 600 more and a failover back. All stayed public. That run had no recovery, and two losses in a row were not tried.
