# One account against another

"No account can starve another" did not hold in four places. Figures are from `test/hostile` and `test/faults`, with four nodes of 256 MiB, on a
machine that was busy with other work. The victim uses Microsoft's Go SDK without retries.

## Connections

A front-end cannot know whose a connection is until it has read a request. So whoever filled it with stalled uploads kept newcomers in the kernel's
queue until transfers were cut, after 15 s. Cutting them sooner does not help: a request that waits inside the server keeps its memory though its socket is closed.
A limit on each account's *connections* would refuse a client whose pool is merely idle. So the limit is on requests in hand, by the rule that
bodies already had: an account may hold three times what it leaves free. A request beyond that gets a 503 at once, and its body is not waited for.
A cluster with one account skips the count, and its clients take turns as before.

When a front-end was full, every response ended its connection, which sent the victim to the back of the hog's queue. Now only the busiest account yields.

| 3,000 connections, against room for 819 | the victim's 1 MiB upload: median, longest | on a new connection each time |
| --- | --- | --- |
| uploads that stall | 9 ms, 30 ms | 10 ms, 20 ms |
| left idle, and replaced when closed | 8 ms, 17 ms | 443 ms, 537 ms |

The admin and etcd ports had a plain limit of 256. They now share the front-ends' `lobby`. With a second's grace for each stranger, a queue of 4,096 takes
eight seconds to pass through 512 places, so the grace falls to a quarter once somebody has outstayed it. Beside 1,500 slow connections, a new one was answered in 0.26 s, and 1.2 s at worst.
The rpc port at first kept its 1,024 places and 3 s. Its honest callers come by the thousand when a large cluster is short of CPU, and closing them early would feed that.
But 4,500 silent connections then kept every new caller out. It now has a lobby of 2,048, which all three lanes of 600 nodes do not fill, and a TLS handshake may take only 16 KiB.

## An owner's processors and memory

The line at an owner is fair, but it orders jobs only until they start. Six hundred scans of 5,000 rows each had all started, and every step of the victim's
requests shared the processors with them. A read that passes 256 rows now waits for one of its tenant's slots, of which there are three for each four processors.
Our first guess, one for each, left the victim's requests waiting for a processor.

| 600 connections of the hog's, to the victim's range | a row write, a row read and a 100 KiB upload: median |
| --- | --- |
| none | 4 ms |
| cheap reads | 6 to 15 ms |
| costly scans, before | 614 ms |
| costly scans, a slot for each processor | 61 ms, 80 ms, and once 3 s |
| costly scans, as now | 8 to 11 ms; the longest call took 1.3 s |
| uploads of 60 kB | 75 to 108 ms |

Uploads still slow a neighbour, since the two share a range's extents and the disks. That is a delay, and the balancer, which was off, would part them.

By reading, we found that one tenant's requests of 64 KiB could take all of an owner's memory for requests. A share for each would have cut a lone account's
room, so instead a tenant that holds little may overdraw it by a quarter. Twenty such tenants, each with an upload of 4 MiB, then used
the overdraft up and shut every small request out. Large requests now leave it to small ones (`TestUploadsOfManyTenantsLeaveRoomForSmallRequests`).

## The disks

Counting each write against a quota would put one row for each account on the path of all its requests. Keeping every range within one account would make
the reported sizes exact, at a range or two for each of up to 10,000 accounts. We built neither. The leading coordinator adds up the sizes that ranges report anyway,
and asks only those that span accounts for a breakdown, which comes from tables' indexes and the collector's census. It marks an account in its row,
and front-ends read those every 3 s already. A write pays for one look at an empty map. The price is that a quota is soft, by what can be written in 10 to 20 s.

A default of a fixed size or an equal share would refuse writes on a cluster that is nearly empty. So again the limit follows what is free: nine times that.
An account that takes all it can stops at nine tenths, and smaller ones go on. A lone account has no default limit.

Azure has no error for a quota. We use the one that it documents for an account that may not write, `403 InsufficientAccountPermissions`, which the SDKs do not retry.

## Not done: callers that hold a node's certificate

One can exhaust a node's memory over rpc with unfinished frames, with replies that it does not read, with calls that wait, with CBOR that expands, or with
mere connections, of which honest peers have thousands. A budget for the first two would not change that, and whoever can do any of them can also delete every extent.
