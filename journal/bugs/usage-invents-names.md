# usage-invents-names: `strake usage` listed containers that never existed

## How it showed

An independent test of the operator's tools moved a range with six containers, from `customs` to `waybills`. The list then also had `i`, `m`, `p`, `s` and `w`.

## Cause

Flushed rows are weighed by the index of their table. It names each block by the shortest key that sets it apart from the one before, and that may end within a name.

## Fix

A key that ends within the name counts for nobody. That leaves out at most one block of each container, table or queue in each table, whose sizes were estimates already.

## Tests

`TestUsageNamesOnlyWhatExists` listed the same five names before.
