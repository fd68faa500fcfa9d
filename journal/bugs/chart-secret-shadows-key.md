# chart-secret-shadows-key: a user's Secret replaced the first account's keys

## How it showed

It was found by an independent reading of the chart against the rules of Kubernetes. A Secret in `apply.secrets` had the keys of one account as `key1` and `key2`. After a restore, those keys opened the cluster's first account, and its own did not.

## Cause

The chart projected the user's Secrets into one folder with the cluster's own, and of two files with one name Kubernetes keeps the later. So the operator's `cluster.json` recorded the wrong keys, which a restore sets. `tls.httpsSecret` could replace any file in the same way, and a declared account could name the first account's key by mistake.

## Fix

The declared file and its Secrets have a volume of their own, which only the container that applies it mounts. `tls.httpsSecret` gives only `tls.crt` and `tls.key`.
A `cluster.json` that is wrong already cannot be told from one whose keys were rotated. Any rotation of the first account now records both keys from the cluster, and the changelog asks for one.

## Tests

`TestNoSecretOfAUserCanReplaceAFileOfTheCluster` in `internal/local` reads the template, since CI has no Helm. `make test-kubernetes` gives its account a key called `key1`.

## What it cost

The operator's pod no longer has the files of `apply.secrets`. `operator.volumes` mounts any that it needs.
