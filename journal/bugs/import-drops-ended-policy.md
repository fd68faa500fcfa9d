# import-drops-ended-policy: an import left out an immutability policy that had ended

## How it showed

An import is promised to keep immutability policies, and one that has ended still forbids changes in place. An independent test of features in pairs suspected it. In the test, a final pass succeeded, and the copy's metadata could then be changed.

## Cause

No request may set a policy that ends in the past, so `relabel` passed such a one over.

## Fix

An import may set one, where no policy is running.

## Tests

`TestImportFromThisBuild/ended`.

## Cost

None.
