# full-windows: a node refuses the logs of many busy servers, and some then stop for over 10 s

## How it showed

Only in virtual time. There were three racks, and one of them had a single node up. Eight servers with four ranges each wrote rows of 4 MiB for 15 s, while that node took a second over each sync.
The logs left 178 sound extents, and 14 of the 32 ranges took no write for 14 to 20 s. With syncs of 0.5 s the longest gap was 16 s. No write is lost by this.

With the node's limit lifted, and syncs of a second, no extent was left and no gap was over about 4 s. So it is the refusals that stop a range, and not the load.
One hiccup of 0.1 or 1 s also made logs leave their extents, but held up no write for much longer than it lasted. Each of these is one run.

## Cause

A server's logs share [a window of 16 MiB](../bugs-found.md#a-backlog-made-the-log-flee-from-sound-extents). A disk refuses appends once 64 MiB wait for its journal, so more than four servers can overfill it.
A log takes that refusal for a failed replica. It leaves the extent, shuns the node and sends its backlog again. If the third rack has no other node, it comes back to the same one, and nothing gives it a turn.

## Fix

None yet. A log could wait and send again from the refused offset, or a node could stop reading from a sender until it has room. Either changes the path of every append. Neither was tried.
Lifting the limit would leave a node's memory without a bound.

## Tests

`TestManyServersWithFullWindowsShunNoSoundNode` is expected to fail, and did in twelve runs of thirteen. It shows the extents that are left. The long gaps take gigabytes to show, and have no lasting test.
