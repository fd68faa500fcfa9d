# outage-fills-account: an outage gave a nearly empty account 403 for its writes

## How it showed

A run for [deputy-misjudges-room](deputy-misjudges-room.md) once gave 403 to an account that held 116 bytes. A script on real processes then showed it at will. Of four racks, one had a full disk and one was paused, and no coordinator led. An account with no quota and a few messages got `403 InsufficientAccountPermissions`, which no SDK retries.

## Cause

An account without a quota may hold nine times the free space. The deputy found no room in three racks, took that as one byte, and so marked every account of over nine bytes as full. Front-ends answered that mark as they answer a quota.

## Fix

- **Mark nothing when no room is measured,** as the leader does. That was not built. Any small estimate gives the same answer to a slightly larger account, so it only moves the fault.
- **Answer the default share with 503,** by the error of a full cluster. This was chosen. Only a quota that an operator has set gives 403, and that does not depend on the room.

One more way to a 403 was left: an account that was marked by its share, and was then given a large quota, counted as over that quota until the next review. The change that sets the quota now clears such a mark.

## Tests

`TestNoEstimateOfRoomCausesA4xx`, in `internal/frontend`, has a deputy measure no room, and then sets a large quota and a small one. `TestTheLastOfTheSpaceIsKeptFromTheHeaviestAccount` now expects 503, and that the status names only that account.

## Cost

A client of an account that has really filled the cluster retries until it gives up, where it used to fail at once. `strake status` names the account.

## Attempts to break it

An independent run of the script that had shown it got 201 for 29 messages during the outage and 503 for 31, and no 4xx then or afterwards.
