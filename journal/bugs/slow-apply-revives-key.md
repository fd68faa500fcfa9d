# slow-apply-revives-key: a slow run of `strake apply` set a key that had been replaced meanwhile

## How it showed

It was found by an independent test of the operator's commands. One run waited for the command that fetches a key. Meanwhile a second run set the new keys, and `strake account rotate` replaced one of them. The first run then set that key again, and succeeded.

## Cause

The command asked whether the account had had the key when it made its plan, and the change of the row did not ask again. `strake account rotate --key-file` never asked.
The same mistake was in `cluster.json`: a command recorded the key that it had set, however long ago. A restore sets the keys of that file.

## Fix

`SetKey` refuses a former key, and the account's other key, inside the change of the row. Only `ReuseKey` does not, which serves `strake up --emulator-key` and the new flag `--reuse`. That flag is there because 0.9.0 could undo a mistaken rotation, and because a loss marks the keys in `node.toml` as former ones.
A command reads `cluster.json`, then reads the account's keys from the cluster, and stores those only if the file's keys are still the same.

## Tests

`TestAReplacedKeyComesBackOnlyWhenThatIsAskedFor` in `internal/object/account`, `TestASlowRotationDescribesNoReplacedKey` in `internal/cli`, and the end of `TestOnlyACommandChangesAKey` in `test/operations`.

## What it cost

A script that puts an old key back must now give `--reuse`. A rotation of the first account reads the accounts once more. An account remembers 256 former keys, the first and the latest, as before.
