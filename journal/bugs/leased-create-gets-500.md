# leased-create-gets-500: a create that a lease refused left directories

## How it showed

An independent test of 0.9.0 put a block to `a/b/file`, and leased that name. A Data Lake create of the path got 500 in place of 412, and left the directories `a` and `a/b`. Reading showed that a lease on the blocks of `a/b` did the same.

## Cause

A create marks the directories above its path first. Before that it asked about a lease only if the request named one, since a name without a blob could once have none.

## Fix

A create now asks about every name that it will write after the first.

## Tests

`TestACreateThatALeaseRefusesMarksNoDirectory`.

## Cost

A create reads once more for each directory that it makes. One in a directory that exists pays nothing.
