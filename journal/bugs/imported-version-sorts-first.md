# imported-version-sorts-first: the previous version of an imported blob sorted before older ones

## How it showed

It was [a lead of the independent checks](../checks-at-format-10.md#the-leads), from reading. It takes a blob that has versions, an import while versioning is off, and a write once it is on again. A client that restores the latest previous version then gets an older state.

## Cause

A blob without a version ID gets its time of modification for one, and an import gives it that of its original.

## Fix

If a version with a later ID exists, it gets the time of the write that replaces it, less a tick.

## Test

`TestAnImportedBlobsVersionComesAfterThoseOfEarlierStates`.
