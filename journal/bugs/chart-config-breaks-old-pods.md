# chart-config-breaks-old-pods: after an upgrade of the chart, an old pod could not restart its container

## How it showed

An independent test of the chart set `tls.httpsSecret` by an upgrade, and killed the container of a storage pod that had not been replaced. It exited for want of `tls.crt`.

## Cause

The kubelet updates a mounted ConfigMap under a running pod. So the old pod got the new configuration, and neither the new Secret nor the new image.

## Fix

A node's configuration is an annotation of its pod, which the downward API mounts over the ConfigMap's copy. The operator's pod and other releases still read that copy.

A ConfigMap that is named by its hash was the other option. Helm deletes the earlier one while old pods still need it, and one that it is told to keep is never cleaned up.

## Tests

`make test-kubernetes` changes a setting, and demands that old pods lack it and new ones have it. Its kubelet is a stand-in, so no real one has mounted the annotation.

## Cost

None. Pods that the chart of 0.9.0 made still follow the ConfigMap, so change no value until they have been replaced.
