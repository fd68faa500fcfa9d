# interrupted-rebuild-breaks-links: a rebuild that was interrupted at its end stopped replication for good

## How it showed

A rebuild raises the cluster's least version, which a link takes for a loss. If nothing was lost, the command's last step told the links so. If it was interrupted before that, it could not be run again, since a coordinator led by then. The account had to be seeded afresh.

## Cause

Only the command knew that it had read every node.

## Fix

The rebuild installs that knowledge with the coordinators' state, as the record `sites/lossless`. The leader tells the links, and then deletes it. A second rebuild meanwhile widens the record. The command still tells the links too, since the leader may run 0.8.0.

It is a record of its own, and no field of the decision about access. A later decision replaces that, and a leader of 0.8.0 ignores an unknown key at any format.

## Tests

`TestALinkOutlivesAnInterruptedRebuildAtEitherSite`, in `test/sites`. `TestALosslessRebuildMendsNoLinkThatHadDivergedBefore` shows that an earlier loss still counts.
