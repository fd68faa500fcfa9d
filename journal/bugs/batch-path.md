# batch-path: in a container with its account's name, a batch deleted another blob

## How it showed

At a path-style address, Python's `delete_blobs("media/logo.png", "old.png")` in the container `media` of the account `media` deleted `logo.png`, and left both that it named.

## Cause

Some SDKs start a part's path with the account, and Python's does not. Each part's first segment was taken for the account if it matched.

## Fix

A batch for one container is read in one way throughout. If any part lies in the container only without an account, none has one. If a part lies there both ways and no other
settles it, the whole batch gets 400, and nothing is deleted.

## Tests

`TestAPI/BatchPaths` and `TestAPI/ServiceBatchPaths` in `test/blob`.

## Cost

In such a container, at a path-style address, SDKs that do send the account can no longer use a container's batch: `/media/media/x` is what Python sends for another blob.
Nor can they send a batch to the service while that container exists. They can name the account in the host. At a path-style address, a batch for the service costs one more look-up.

## Tried and failed

Nothing.

## Attempts to break it

It broke for a batch that is sent to the service: `/media/photos/x` deleted `x` in `photos`, though it may have meant `photos/x` in `media`. Such a batch now gets 400 if the account has a container
of its own name, or of its secondary one, or if only some of the paths start with the account. Otherwise a path is read as that of a request by itself is.
