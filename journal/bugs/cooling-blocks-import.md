# cooling-blocks-import: a rule kept an import from catching up

## How it showed

300 blobs were imported, and a rule cooled them. No client wrote. The next pass copied nothing, skipped every blob with "a client has changed it here", and failed.

An independent test of clients and connectors showed it in 3 runs of 3.

## Cause

A rule's commands were a client's, so each took its key from the import, and after 256 keys the whole container. Its deletes of blobs and rows did the same.

## Fix

A job has a catalog of its own kind, which takes no key. It passes over those that an import still has, and the status says `rules-stalled`. The rule reaches them after the final pass.

Letting the rule write without taking the key was rejected. The next pass would copy again what it had deleted, and a final pass could no longer trust what it had compared.

## Tests

`TestARuleLeavesToAnImportWhatThatHasNotFinished`.

## Cost

If an import never gets its final pass, rules leave its data alone for good, and the status keeps saying so.
