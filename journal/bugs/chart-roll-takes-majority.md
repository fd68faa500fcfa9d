# chart-roll-takes-majority: an upgrade of the chart stopped a second coordinator of three

## How it showed

An independent check on a real control plane changed the image while one coordinator of three was not ready. Kubernetes deleted another.

## Cause

The coordinators must start in parallel, since none is ready without a majority. Under that policy a rolling update waits only for the pods of higher ordinals.

## Fix

The coordinators are restarted by the operator, like the storage pods, with a wait for a healthy cluster after each. `maxUnavailable` would count all pods, but needs a feature gate.

## Tests

`make test-kubernetes` demands that an upgrade stops no coordinator.

## Cost

A release of the 0.9.0 chart needs one `kubectl patch` first. Without it Helm 4's upgrade is refused, since the API server has filled in `rollingUpdate`. Setting that to null in the chart did not help.
