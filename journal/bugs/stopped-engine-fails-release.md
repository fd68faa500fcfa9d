# stopped-engine-fails-release: `make release` failed if a container engine was installed and stopped

## How it showed

A review of the release found it. A machine with only Docker's client has no archive unless it passes `ENGINE=none`.

## Cause

The Makefile took an engine for usable if its program was on the path.

## Fix

It asks each engine for `info`, and only when a release is being made.

## Tests

`TestAReleaseHasAnImageOnlyIfAnEngineRuns` uses stand-ins for both engines.
