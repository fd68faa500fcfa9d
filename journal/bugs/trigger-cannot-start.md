# trigger-cannot-start: a blob trigger of Azure Functions could not start

## How it showed

It was found by reading the trigger's source, and the host was not run. Unless its account is the emulator's, a polling trigger first turns on the logging of writes. Strake answered 400 `FeatureNotSupported`, which the trigger does not catch.

## Cause

Strake writes no `$logs`, and refuses a setting that nothing would act on. The trigger survives only two refusals, `AuthorizationPermissionMismatch` and `InsufficientAccountPermissions`. After those it scans the container instead.

## Fix

The Blob service's logging is refused with 403 `InsufficientAccountPermissions`, and with the same explanation as before. The other code would send an operator looking for a missing role.

Accepting the setting would claim a log that does not exist, and the trigger would then fail to list `$logs`. Writing such a log is a feature of its own, which Azure itself offers only as best effort.

Other settings and services keep their 400, since no client is known to need otherwise.

## Tests

`TestAPI/Trigger` in `test/blob`.

## Cost

One missing feature has another code than the rest.
