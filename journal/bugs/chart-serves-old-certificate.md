# chart-serves-old-certificate: a node's new names reached its clients only after an hour

## How it showed

The chart's Secrets were made again with another host name, which pods are promised to take up without a restart. Two minutes later every pod still showed a certificate without it.

An independent test of the chart showed it.

## Cause

Clients are shown a short-lived certificate that is made from the node's own. Only the hourly renewal replaced it.

## Fix

The node has it renewed within 5 s of any change of its own certificate.

## Tests

`TestClientsAreShownANodesNewNamesWithoutARestart`.

## Cost

None.
