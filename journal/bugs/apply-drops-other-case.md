# apply-drops-other-case: a key in another case began a list afresh

## How it showed

It was found by an independent test of keys and typed files. A file declared three accounts, and its last header was `[[Accounts]]`. `strake apply` made only the last, and succeeded. `node.toml` was read in the same way.

## Cause

The decoder matches a key to a field in any case, but tells by the exact spelling whether it has seen that key.

## Fix

Both files are read by `internal/tomlfile`, which refuses a key that is not in lower case, with its line. It also names a pasted character, such as a no-break space, of which the decoder described only the first byte.

## Tests

`TestAKeyInAnotherCaseIsRefusedWithItsLine` and `TestAPastedCharacterIsNamed` in `internal/tomlfile`, and `TestApplyNamesTheLineOfAMistakeAndChangesNothing` in `test/operations`.

## What it cost

A file with a capital in a key, which used to work, must be corrected.
