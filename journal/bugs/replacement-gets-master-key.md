# replacement-gets-master-key: a replaced coordinator was given a key that it did not read

## How it showed

It was found by an independent test of keys and typed files. A cluster had been made with `--master-key`, and the operator kept a copy as `DIR/master.key`. `strake coordinator replace` wrote that into the new coordinator's folder. So did the first step of a rotation.

## Cause

The function that hands the key out never looked at where a coordinator gets it.

## Fix

It reads the coordinator's `node.toml`, and writes the key only to the file that the coordinator would read. If the template names no source, a replacement keeps that of the folder which it replaces.

## Tests

`TestAReplacementGetsNoMasterKeyThatItWouldNotRead`, in `internal/local`.

## What it cost

Nothing.
