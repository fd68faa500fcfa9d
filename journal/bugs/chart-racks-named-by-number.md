# chart-racks-named-by-number: the chart refused racks that are named as Azure's zones

## How it showed

An independent check of users' reports named the racks `"1"`, `"2"` and `"3"`. Kubernetes refused their labels, which had become numbers.

## Cause

The templates did not quote what came from the values or from the release's name.

## Fix

They quote every such value that stands alone.

## Tests

`make test-kubernetes` renders the chart with such racks.
