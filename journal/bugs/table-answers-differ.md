# table-answers-differ: tables answered three requests otherwise than Azure

## How it showed

The live tests of WindowsAzure.Storage 9.3.2 were run against 82e5cbd1.

| request | those tests expect | Strake gave |
| --- | --- | --- |
| a filter such as `PartitionKey and RowKey ge '1'` | 400 `InvalidInput` | 200 with no rows, which hides the mistake |
| an entity with one value of 1 MiB | `EntityTooLarge` | `PropertyValueTooLarge` |
| a read of one entity outside a signature's range of keys | 404 | 403 |

## Cause

The filter's parser read any bare property as a test that it is true. The decoder stopped at the first value that was too large. The read shared its check with the writes.

## Fix

A bare `PartitionKey`, `RowKey` or `Timestamp` is refused wherever it stands, since none can be a Boolean. Other bare properties still are tests, as Azure's SDKs send them.

The decoder notes a value that is too large, goes on, and checks the whole entity first. The read answers 404 without looking, so it tells nothing of whether the entity exists.

## Tests

`TestParseRefuses`, and the refusals and signatures in `test/table/refusals_test.go`.

## Cost

None.

## Attempts to break it

**Held** with Python's SDK, in one run. A bare key got 400 under `not`, in brackets and after `and` or `or`. A Boolean property, one called `partitionkey`, and `not PartitionKey eq 'x'` still worked. A string or bytes of 1 MiB got `EntityTooLarge`, and 40,000 characters got `PropertyValueTooLarge`.
