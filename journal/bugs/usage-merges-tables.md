# usage-merges-tables: `strake usage` charged one table for the large rows of dozens

## How it showed

It was [a lead of the independent checks](../checks-at-format-10.md#the-leads), where the list once had one of 36 tables of 300 kB. A test of the tree with those sizes shows the same.

## Cause

A flush may leave long values in the log. They were charged to the key by which the index names their block, and one block points to hundreds.

## Fix

To tell resources apart, an owner now reads the keys of such a table, unless they all belong to one. Quotas go by the index as before.

## Test

`TestResourcesWeighTheirOwnValuesInTheLog`.
