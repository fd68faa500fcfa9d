# key-command-with-agent: a key command that had succeeded stopped the coordinator

## How it showed

An independent check of users' reports fetched the master key with a command that leaves an agent running, as password managers do.

## Cause

The agent kept the command's output open, and the wait for its end counted as a failure.

## Fix

A command that has ended well is believed, [with the other changes to secrets](mistyped-secret-is-token.md).

## Tests

The tests of `internal/secret`, and the find's script.
