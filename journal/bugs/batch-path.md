# batch-path: in a container with its account's name, a batch deleted another blob

## How it showed

At a path-style address, Python's `delete_blobs("media/logo.png", "old.png")` in the container `media` of the account `media` deleted `logo.png`, and left both that it named.

## Cause

Some SDKs start a part's path with the account, and Python's does not. Each part's first segment was taken for the account if it matched.

## Fix

A batch for one container is read in one way throughout. If any part lies in the container only without an account, none has one. If a part lies there both ways and no other
settles it, the whole batch gets 400, and nothing is deleted.

## Tests

`TestAPI/BatchPaths` in `test/blob`.

## Cost

In such a container, at a path-style address, SDKs that do send the account can no longer use a container's batch: `/media/media/x` is what Python sends for another blob.
They can name the account in the host, or send the batch to the service.

## Tried and failed

Nothing.

## Left

A batch that is sent to the service has no container to go by. A path there that starts with the account's name is taken to start with the account, as that of a request by itself is.
