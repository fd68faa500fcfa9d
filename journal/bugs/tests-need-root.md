# tests-need-root: `make test` failed without root

## How it showed

In a fresh clone, as an ordinary user on Linux 7.3, three tests of `internal/frontend/httpd` failed with "operation not permitted". The program was not at fault.

## Cause

They have the kernel drop chosen packets, by a filter on a TCP socket. That kernel lets only root attach one.

## Fix

The three have the build tag `root`, and are otherwise as they were. `make test-root` runs them, and CI calls it.

## Tests

`make test`, as an ordinary user.

## Cost

`make test` alone no longer checks that a write which comes late needs its client to be there.

## Tried and failed

Only on paper. A user namespace would do, but many systems forbid those. A least time to live needs no root, but cannot drop a FIN and let the data pass.
