# pasted-space-misnamed: an error named a character that was not in the file

## How it showed

An independent check of typed files pasted a no-break space into one. The error named another character.

## Cause

The parser's message showed the first byte of that character as if it were all of it.

## Fix

All TOML files are now read by `internal/tomlfile`, as [the fix for settings in another case](apply-drops-other-case.md) describes.

## Tests

That package's tests, and the find's script.
