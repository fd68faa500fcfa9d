# import-locks-policy: an import locked a policy that was unlocked at the source

## How it showed

An import keeps immutability policies, and a final pass succeeds only if it finds no difference (`docs/operations/import.md`).

In an independent test of imports, a blob was copied with a locked policy. That ended, and the source gave the blob an unlocked one for a year. The final pass succeeded. The policy could then be deleted at the source, but was locked here. It showed in 2 runs of 2 at 2b0e7ce8. In the control the first policy is unlocked, and that passed its one run.

## Cause

`relabel`, in `internal/tools/importer/blobs.go`, sets `locked || has.Locked`, even if the policy here has ended. `protectedBeyond` then overlooks the difference.

## Fix

An import sets a policy only as the source has it. It also locked a longer policy here when the source had shortened and then locked its own. It now names that blob, and leaves the policy unlocked.

## Tests

`TestImportFromThisBuild/unlocked`.

## Cost

None.

## Attempts to break it

**Held:** At 7120567e and 60ea8d72 an independent test on real processes gave the source's blobs policies that were then shortened, locked, extended, or replaced after they had ended. A pass named the two that had been shortened, and locked neither. Once those had been deleted here, both sides had the same dates and modes. The script that showed it passed at 7120567e.
