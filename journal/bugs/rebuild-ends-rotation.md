# rebuild-ends-rotation: after a rebuild, coordinators refused each other their shares

## How it showed

It was found by an independent test of the shares, half an hour after they were added. After any rebuild, a rotation failed with "only 1 of the 2 shares". Once two coordinators had led, the third could not get the key after a restart.

## Cause

Nodes refuse calls from another branch of the cluster's history, and a coordinator follows a recovery's branch only once it has led. The call for [a share](../key-shares.md) was not among those that cross branches. The tests of rebuilds had passed because all the coordinators gathered the key before any of them led.

## Fix

That call crosses branches, since it changes nothing and names no extent or epoch. A coordinator that gets too few shares now also gives each other's last error, which would have named the cause.

## Tests

`TestSharesAreReplacedThoughEveryNodeStopsAtEachStep`, in `test/operations`, now begins with a rebuild.

## What it cost

Nothing.
