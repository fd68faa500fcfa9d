# Format 10

**A node serves at formats 8, 9 and 10, and one `upgrade finalize` raises a cluster from either earlier format.**

## The problem

0.9.0 was released with format 9, and some fixes must store or send something new. A node served at exactly two formats, and its gate was one bit.

## Options

| option | what it needs | verdict |
| --- | --- | --- |
| Serve at 9 and 10, and raise format 8 with all nodes stopped, as 6 and 7 are. | The steps of format 9 as a migration. They ask every front-end for its configured keys, so they need a running cluster. A cluster that runs 0.9.0 unfinalized must still open. | It would delete about 470 lines, and put a new migration under access keys. Not built. |
| Serve at all three. | A gate with three states. | Chosen. The steps of format 9 run as before, whichever format the cluster ends at. |

## What the old command would have done

The `finalize` of 0.9.0 raises a cluster to the newest format that all nodes report, even one that it does not know. It would have raised the cluster to 10 and then been refused halfway.
So nodes go on reporting 9 in the field that it reads, and 10 in a new one. From now on a command stops at its own newest format, and the next release needs no such field.

## The chart

Its files must name format 9, since a higher one would finalize every upgrade as the first pod restarted. A new installation would then have lacked the fixes of format 10.
Helm's `Release.IsInstall` cannot decide it, because tools that only render the chart always see an installation. The job's `coordinator found --finalize` raises only a cluster that it has just founded.

## Tests

The trials under load run once from 0.9.0 and once from 0.8.0, as separate tests, so that the queue gives each its cores. In their first run 33 tests of 34 passed.
`TestFinalizeThatSomeNodesMissFromFormat8` failed `answer-time` alone, at a load average of 95 on shared cores. Its slow requests reached their sockets 3 to 7 s after they were begun, so the test's own process was starved.
